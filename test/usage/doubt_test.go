package usage_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/test/cluster"
)

func TestAClientThatIsCutOffOrTurnedAwayLeavesNoCleanBranch(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience)
	defer cancel()
	b, bystander := c.Fork(t, "main"), c.Fork(t, "main")
	await := func(name, what string, wanted func(api.BranchUsage) bool) {
		t.Helper()
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			used, err := c.Client.Usage(ctx, api.UsageRequest{Branch: name})
			assert.True(attempt, err == nil && !used.Clean && wanted(used), "%+v, %v", used, err)
		}, patience, pause, what)
	}

	nodes, local := c.Plan.Nodes, relay.New(ctx)
	connect := func(doors ...string) *pgx.Conn {
		relayed, err := local.Open(relay.Route{Kind: relay.SQL, Doors: doors})
		require.NoError(t, err)
		b.Doors.SQL = []string{relayed}
		return cluster.SQL(t, b)
	}
	conn := connect(nodes[0].SQL) // which is there however slowly that node answers
	require.NoError(t, connect(nodes[0].SQL, nodes[1].SQL, nodes[2].SQL).Close(ctx))
	resume := c.Pause(t, "node1")
	_, err := conn.WaitForNotification(ctx)
	require.Error(t, err)
	resume()
	await(b.Name, "the node to count the connection that the relay cut", func(u api.BranchUsage) bool {
		return slices.ContainsFunc(u.Refusals, func(r api.Refusal) bool { return r.Kind == api.RefusalDoubtful && r.Code == "08006" })
	})

	second, third := c.Pause(t, "node2"), c.Pause(t, "node3")
	bystander.Doors.SQL, bystander.Credentials.Secret = []string{nodes[0].SQL}, "so that no login is counted"
	require.Eventually(t, func() bool {
		_, err := pgx.Connect(ctx, bystander.DatabaseURL())
		return !strings.Contains(err.Error(), "password authentication failed")
	}, patience, pause, "a node that is alone never hung up")
	second()
	third()
	await(bystander.Name, "the gap", func(u api.BranchUsage) bool {
		return slices.Contains(u.Gaps, api.UsageGap{Node: "node1", Reason: "it has turned clients away before it knew their branches"})
	})
}
