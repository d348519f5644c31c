package branching_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

func agentOf(b *site) *client.Client {
	agent, _ := bearing(b.t, api.TokenRequest{Can: api.Rights(), Under: b.Name})
	return agent
}

// mayDiff requires that a diff is allowed, and shows nothing that was hidden.
func mayDiff(t *testing.T, agent *client.Client, name, against string) api.DiffReply {
	t.Helper()
	diff, err := agent.Diff(t.Context(), api.DiffRequest{Branch: name, Against: against, Patch: true})
	require.NoError(t, err)
	shown, err := json.Marshal(diff)
	require.NoError(t, err)
	require.NotContains(t, string(shown), "secret")
	return diff
}

func mayNotDiff(t *testing.T, agent *client.Client, name, against string) {
	t.Helper()
	denied[api.DiffReply](t)(agent.Diff(t.Context(), api.DiffRequest{Branch: name, Against: against}))
}

func TestARebaseShowsAnAgentNothingThatItsParentRemoved(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	main.set("grader", "secret")
	prepared := main.fork()
	prepared.set("grader", "hidden")
	own := prepared.fork()
	own.set("own", "work")
	agent, child := agentOf(own), own.fork()
	prepared.set("later", "secret")
	for range 2 {
		require.True(t, own.rebase(api.RebaseRequest{}).Landed)
		diff := mayDiff(t, agent, own.Name, "")
		require.Equal(t, prepared.Name, diff.Against)
		require.Equal(t, 1, diff.Counts[branch.Rows])
		require.Equal(t, 1, diff.Counts[branch.Objects])
		mayNotDiff(t, agent, own.Name, "main")
		mayNotDiff(t, agent, own.fork().Name, "main")
	}
	log, err := agent.Log(ctx, api.LogRequest{Branch: own.Name})
	require.NoError(t, err)
	_, err = agent.Revert(ctx, api.RevertRequest{Merge: log.Merges[0].ID})
	require.ErrorIs(t, err, client.ErrNotFound)
	own.reset(own.checkpoint())
	mayDiff(t, agent, own.Name, "")
	mayNotDiff(t, agent, own.Name, "main")

	// A conflict shows its base, which is main's once both sides have been rebased.
	own.set("grader", "ours")
	child.set("grader", "theirs")
	probe := api.MergeRequest{Branch: child.Name, Into: own.Name, DryRun: true}
	refused, err := agent.Merge(ctx, probe)
	require.NoError(t, err)
	require.Len(t, refused.Conflicts, 3)
	shown, err := json.Marshal(refused)
	require.NoError(t, err)
	require.NotContains(t, string(shown), "secret")
	require.True(t, child.rebase(api.RebaseRequest{}).Landed)
	denied[api.MergeReply](t)(agent.Merge(ctx, probe))

	_, err = agentOf(prepared).Diff(ctx, api.DiffRequest{Branch: own.Name, Against: "main"})
	require.NoError(t, err)
}

func TestAMergeShowsAnAgentNothingThatItsSourceHid(t *testing.T) {
	main := newSite(t)
	merged, partly, refreshed, rebased, beside := main.fork(), main.fork(), main.fork(), main.fork(), main.fork()
	early := merged.fork()
	early.set("early", "work")
	require.True(t, early.merge(api.MergeRequest{Into: beside.Name}).Landed)
	main.set("grader", "secret")
	hider := main.fork()
	hider.set("grader", "hidden")

	require.True(t, hider.merge(api.MergeRequest{Into: merged.Name}).Landed)
	require.True(t, main.merge(api.MergeRequest{Into: partly.Name, Exclude: []api.Exclusion{{Store: branch.Files, Name: main.path("grader")}}}).Landed)
	for _, b := range []*site{merged, partly} {
		mayNotDiff(t, agentOf(b), b.Name, "")
		mayDiff(t, agentOf(b), b.Name, b.checkpoint().Name)
	}

	require.True(t, main.merge(api.MergeRequest{Into: refreshed.Name}).Landed)
	require.True(t, rebased.rebase(api.RebaseRequest{}).Landed)
	for _, b := range []*site{refreshed, rebased, beside} {
		mayDiff(t, agentOf(b), b.Name, "")
	}
}

func TestARebasedAgentKeepsItsDiffOnceItsParentHasLanded(t *testing.T) {
	main := newSite(t)
	prepared := main.fork()
	prepared.set("prepared", "v")
	own := prepared.fork()
	own.set("own", "work")
	own.mustLand(main)
	require.True(t, own.rebase(api.RebaseRequest{}).Landed)
	require.Equal(t, 1, mayDiff(t, agentOf(own), own.Name, "").Counts[branch.Rows])
}
