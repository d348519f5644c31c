package branching_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func bearing(t *testing.T, request api.TokenRequest) (*client.Client, api.TokenReply) {
	token, err := shared.Client.CreateToken(t.Context(), request)
	require.NoError(t, err)
	c, err := client.New(client.Config{URL: shared.Plan.URL(), Token: token.Secret})
	require.NoError(t, err)
	return c, token
}

func denied[T any](t *testing.T) func(T, error) {
	return func(_ T, err error) {
		t.Helper()
		require.ErrorIs(t, err, client.ErrDenied)
	}
}

func TestATrainerForksAndCannotMerge(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	others := main.fork()
	trainer, _ := bearing(t, api.TokenRequest{Can: []string{"fork", "diff", "discard"}})

	forks, err := trainer.Branches(ctx, api.ForkRequest{})
	require.NoError(t, err)
	reopened, err := trainer.Branch(ctx, forks[0].Name)
	require.NoError(t, err)
	open(t, main.area, reopened).set("k", "v")
	diff, err := trainer.Diff(ctx, api.DiffRequest{Branch: reopened.Name})
	require.NoError(t, err)
	require.Len(t, diff.Changes, 3)

	denied[api.MergeReply](t)(trainer.Merge(ctx, api.MergeRequest{Branch: reopened.Name}))
	denied[client.Branch](t)(trainer.Branch(ctx, "main"))
	denied[client.Branch](t)(trainer.Branch(ctx, others.Name))
	denied[api.Status](t)(trainer.Status(ctx))
	denied[api.HostsReply](t)(trainer.Hosts(ctx))
	denied[api.TokenReply](t)(trainer.CreateToken(ctx, api.TokenRequest{Can: []string{"merge"}}))
	require.ErrorIs(t, trainer.Renew(ctx, api.RenewRequest{Branches: []string{others.Name}, TTLSeconds: 1}), client.ErrDenied)
	require.NoError(t, trainer.Discard(ctx, api.DiscardRequest{Branches: []string{reopened.Name}}))
	require.Empty(t, main.read())
}

func TestAnAgentReachesOnlyItsOwnBranches(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	own, sibling := main.fork(), main.fork()
	own.set("k", "own")
	agent, _ := bearing(t, api.TokenRequest{Can: api.Rights(), Under: own.Name})

	steps, err := agent.Branches(ctx, api.ForkRequest{From: own.Name})
	require.NoError(t, err)
	open(t, main.area, steps[0]).set("k", "step")
	merged, err := agent.Merge(ctx, api.MergeRequest{Branch: steps[0].Name})
	require.NoError(t, err)
	require.True(t, merged.Landed)
	_, err = agent.Diff(ctx, api.DiffRequest{Branch: own.Name})
	require.NoError(t, err)
	listed, err := agent.ListAll(ctx, nil)
	require.NoError(t, err)
	require.Len(t, listed, 2)

	for _, outside := range []string{"main", sibling.Name} {
		denied[api.ForkReply](t)(agent.Fork(ctx, api.ForkRequest{From: outside}))
		denied[client.Branch](t)(agent.Branch(ctx, outside))
		denied[api.MergeReply](t)(agent.Merge(ctx, api.MergeRequest{Branch: own.Name, Into: outside}))
		denied[api.MergeReply](t)(agent.Merge(ctx, api.MergeRequest{Branch: own.Name, Into: outside, DryRun: true}))
		denied[api.MergeReply](t)(agent.Merge(ctx, api.MergeRequest{Branch: outside, Into: own.Name}))
	}
	denied[api.MergeReply](t)(agent.Merge(ctx, api.MergeRequest{Branch: own.Name}))
	denied[api.DiffReply](t)(agent.Diff(ctx, api.DiffRequest{Branch: sibling.Name}))
	denied[api.DiffReply](t)(agent.Diff(ctx, api.DiffRequest{Branch: own.Name, Against: sibling.Name}))
	require.ErrorIs(t, agent.Discard(ctx, api.DiscardRequest{Branches: []string{steps[0].Name, sibling.Name}}), client.ErrDenied)
	require.Equal(t, everywhere("k", "step"), open(t, main.area, steps[0]).read(), "a refused discard takes nothing")
	require.Empty(t, main.read())
}

func TestAnAgentsDiffShowsNothingThatItsParentRemoved(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	main.set("grader", "secret")
	prepared := main.fork()
	prepared.set("grader", "hidden")
	own := prepared.fork()
	agent, _ := bearing(t, api.TokenRequest{Can: api.Rights(), Under: own.Name})
	for _, name := range []string{own.Name, own.fork().Name} {
		_, err := agent.Diff(ctx, api.DiffRequest{Branch: name, Against: prepared.Name})
		require.NoError(t, err)
		denied[api.DiffReply](t)(agent.Diff(ctx, api.DiffRequest{Branch: name, Against: "main"}))
	}
}

func TestATokenCannotRepeatAnothersCall(t *testing.T) {
	ctx, main := t.Context(), newSite(t)
	request := api.ForkRequest{RequestID: rand.Text()}
	_, err := shared.Client.Fork(ctx, request)
	require.NoError(t, err)
	agent, _ := bearing(t, api.TokenRequest{Can: []string{"fork"}, Under: main.fork().Name})
	denied[api.ForkReply](t)(agent.Fork(ctx, request))
}

func TestATokenEndsWhenRevokedOrWithItsBranches(t *testing.T) {
	ctx, own := t.Context(), newSite(t).fork()
	revoked, token := bearing(t, api.TokenRequest{Name: rand.Text(), Can: []string{"fork"}})
	scoped, _ := bearing(t, api.TokenRequest{Can: []string{"fork"}, Under: own.Name})
	for _, node := range shared.Plan.NodeNames() {
		shared.Kill(t, node)
		shared.Up(t, node)
	}
	tokens, err := shared.Client.Tokens(ctx)
	require.NoError(t, err)
	require.Contains(t, tokens.Tokens, token.Token)

	require.NoError(t, shared.Client.RevokeToken(ctx, api.TokenRequest{Name: token.Name}))
	own.discard()
	shared.AwaitReclaim(t)
	for range shared.Plan.Nodes {
		denied[api.ForkReply](t)(revoked.Fork(ctx, api.ForkRequest{}))
		denied[[]api.Branch](t)(scoped.ListAll(ctx, nil))
	}
}
