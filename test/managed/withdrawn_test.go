package managed_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// withdrawn runs a command whose coordinator dies once it has its verdict, and waits for another node to withdraw that.
func withdrawn(t *testing.T, args ...string) {
	shared.Hold(t, coordinator)
	defer shared.Up(t, coordinator)
	reached := shared.Arm(t, "merge.decided", "kill")
	command := shared.Command(t, args...)
	command.Env = append(command.Env, "TINE_URL=http://"+shared.Plan.Nodes[0].Control)
	require.NoError(t, command.Start())
	require.Eventually(t, reached, patience, poll)
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	awaitNoMerges(t)
}

func TestAWithdrawnVerdictLeavesNothingBehind(t *testing.T) {
	a := newArea(t, `CREATE TABLE t (id int PRIMARY KEY, a text, b text); INSERT INTO t VALUES (1, 'a', 'b'), (2, 'a', 'b');
		CREATE TABLE big (id int PRIMARY KEY, n int, pad text); INSERT INTO big SELECT g, g, repeat('x', 1000) FROM generate_series(1, 5000) g`)
	a.main = elsewhere(a.main)
	m := prepareMerge(t)
	fork := elsewhere(shared.Branch(t, m.request.Branch))
	a.sql(fork, `UPDATE t SET a = 'fork'; CREATE INDEX by_n ON big (n)`)
	a.sql(a.main, `UPDATE t SET b = 'main' WHERE id = 1; UPDATE t SET a = 'main' WHERE id = 2`)
	const state = `SELECT t::text FROM t ORDER BY id; SELECT count(*) FROM pg_index WHERE indrelid = 'big'::regclass`
	requireState := func(rows, stores, log string) {
		t.Helper()
		require.Eventually(t, func() bool { got, _ := a.direct(state); return got == rows }, patience, 50*poll) // an index that was built ahead goes last
		m.requireEnded(stores)
		require.Equal(t, log, shared.Tine(t, "log", "--json"))
	}
	conflicts := func() []api.Conflict {
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, Combine: true, DryRun: true})
		require.NoError(t, err)
		return reply.Conflicts
	}
	// An earlier test's entry changes when reclaim lets go of what would have reverted it.
	require.Eventually(t, func() bool {
		reply, err := shared.Client.Log(t.Context(), api.LogRequest{})
		return err == nil && !slices.ContainsFunc(reply.Merges, func(e api.LogEntry) bool {
			return !e.RevertibleUntil.IsZero() && e.RevertibleUntil.Before(time.Now())
		})
	}, patience, 50*poll)
	found, log := conflicts(), shared.Tine(t, "log", "--json")
	require.Len(t, found, 1)

	merge := []string{"merge", fork.Name, "--combine", "--choose", found[0].ID + "=theirs", "--keep", "1h", "--request-id", rand.Text()}
	withdrawn(t, merge...)
	requireState("(1,a,main) (2,main,b) 1", before, log)
	require.Equal(t, found, conflicts(), "the choice is withdrawn too")
	shared.Tine(t, merge...)
	log = shared.Tine(t, "log", "--json")
	requireState("(1,fork,main) (2,main,b) 2", after, log)

	var landed api.MergeReply
	require.NoError(t, json.Unmarshal([]byte(shared.Tine(t, append(merge, "--json")...)), &landed))
	revert := []string{"revert", fmt.Sprint(landed.ID), "--keep", "1h", "--request-id", rand.Text()} // or its entry would change
	withdrawn(t, revert...)
	requireState("(1,fork,main) (2,main,b) 2", after, log)
	require.Empty(t, conflicts())
	shared.Tine(t, revert...)
	requireState("(1,a,main) (2,main,b) 1", before, shared.Tine(t, "log", "--json"))
}
