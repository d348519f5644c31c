package hosts_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

func (s *site) requireChangedRows(against *site, want int) {
	s.t.Helper()
	diff, err := s.cluster.Client.Diff(s.t.Context(), api.DiffRequest{Branch: s.Name, Against: against.Name})
	require.NoError(s.t, err)
	require.Equal(s.t, want, diff.Counts[branch.Rows])
}

func TestADiffLeavesOutWhatABranchTookFromAParentThatHasMoved(t *testing.T) {
	parent := newSite(t, shared, notes).fork("host1")
	child := parent.fork("host1")
	child.exec(`UPDATE notes SET v = 'child' WHERE k = 1`)
	for _, key := range []string{"2", "3"} {
		parent.leave()
		parent.exec(`UPDATE notes SET v = 'parent' WHERE k = ` + key)
		child.requireChangedRows(parent, 1)
		parent.land(child)
		parent.exec(`INSERT INTO notes VALUES (1` + key + `, 'later')`)
		child.requireChangedRows(parent, 1)
		child.fork("host2").requireChangedRows(parent, 1)
	}
}

func TestADiffFindsTheBaseThatABranchTookBeforeItMoved(t *testing.T) {
	parent := newSite(t, shared, notes).fork("host1")
	child := parent.fork("host1")
	parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 1`)
	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: parent.Name, Into: child.Name, KeepSeconds: new(0.0)})
	require.NoError(t, err)
	child.exec(`UPDATE notes SET v = 'main' WHERE k = 1`)
	child.leave()
	child.requireChangedRows(parent, 1)
}

func TestAParentThatHasMovedStillOverrulesItsChild(t *testing.T) {
	parent := newSite(t, shared, notes+`; CREATE TABLE bare (v text)`).fork("host1")
	child := parent.fork("host1")
	child.exec(`UPDATE notes SET v = 'child' WHERE k = 1; INSERT INTO bare VALUES ('child')`)
	parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 2`)
	parent.leave()
	merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, KeepSeconds: new(3600.0)})
	require.NoError(t, err)
	_, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
	require.NoError(t, err)
	parent.land(child)
	child.requireRows("notes", "(1,main) (2,parent) (3,main)")
	child.requireRows("bare", "")
}

func TestAMergeIsRevertedAfterItsTargetHasMoved(t *testing.T) {
	ctx, parent := t.Context(), newSite(t, shared, notes+`; CREATE TABLE bare (v text)`).fork("host1")
	files := func(s *site) *client.Files { return client.OpenFiles(s.Doors, s.Credentials) }
	require.NoError(t, files(parent).WriteFile(ctx, parent.schema, []byte("parent"), 0o644))
	take := func(sql, contents string) uint64 {
		child := parent.fork("host2")
		defer child.discard()
		child.exec(sql)
		if contents != "" {
			require.NoError(t, files(child).WriteFile(ctx, parent.schema, []byte(contents), 0o644))
		}
		merged, err := shared.Client.Merge(ctx, api.MergeRequest{Branch: child.Name, KeepSeconds: new(3600.0)})
		require.NoError(t, err)
		return merged.ID
	}
	revert := func(id uint64) api.MergeReply {
		reply, err := shared.Client.Revert(ctx, api.RevertRequest{Merge: id, KeepSeconds: new(3600.0)})
		require.NoError(t, err)
		return reply
	}
	overwritten := take(`UPDATE notes SET v = 'child' WHERE k = 3`, "")
	rows := take(`UPDATE notes SET k = 4 WHERE k = 1; DELETE FROM notes WHERE k = 2; INSERT INTO bare VALUES ('child')`, "child")
	parent.leave()
	parent.exec(`UPDATE notes SET v = 'later' WHERE k = 3; INSERT INTO bare VALUES ('later')`)
	migration := take(`ALTER TABLE notes ADD n int DEFAULT 7; CREATE TABLE own AS SELECT 1`, "")
	parent.leave()
	shared.AwaitPruning(t)

	require.True(t, revert(migration).Landed)
	require.Len(t, revert(overwritten).Conflicts, 1)
	undone := revert(rows)
	parent.requireRows("notes", "(1,main) (2,main) (3,later)")
	parent.requireRows("bare", "(later)")
	contents, err := files(parent).ReadFile(ctx, parent.schema)
	require.NoError(t, err)
	require.Equal(t, "parent", string(contents))
	parent.leave()
	require.True(t, revert(undone.ID).Landed)
	parent.requireRows("notes", "(3,later) (4,main)")
	parent.requireRows("bare", "(child) (later)")

	// A reset steps over the merges into every one of its former selves.
	_, err = shared.Client.Reset(ctx, api.ResetRequest{Branch: parent.Name, To: shared.Snapshot(t, parent.Name).Name})
	require.NoError(t, err)
	_, err = shared.Client.Revert(ctx, api.RevertRequest{Merge: overwritten})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestARebasedBranchsDiffStartsWhereItLastTookItsParent(t *testing.T) {
	parent := newSite(t, shared, notes).fork("host1")
	child := parent.fork("host1")
	child.exec(`UPDATE notes SET v = 'child' WHERE k = 1`)
	_, err := shared.Client.Rebase(t.Context(), api.RebaseRequest{Branch: child.Name})
	require.NoError(t, err)
	earlier := child.fork("")
	for _, key := range []string{"2", "3"} {
		parent.exec(`UPDATE notes SET v = 'parent' WHERE k = ` + key)
		child.requireChangedRows(parent, 1)
		parent.land(child)
		earlier.requireChangedRows(parent, 1)
		parent.leave()
		child.requireChangedRows(parent, 1)
	}
}

func TestBranchesThatHaveLeftAHostOutliveIt(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 3, Flags: quick})
	main := newSite(t, c, notes)
	c.Tine(t, "host", "drain", "host3")
	parent, stayed := main.fork("host1"), main.fork("host1")
	parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 1; CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE own (id serial PRIMARY KEY, m mood)`)
	parent.exec(`INSERT INTO own (m) VALUES ('glad')`)
	taken, err := c.Client.Branches(t.Context(), api.ForkRequest{From: parent.Name, Snapshot: true, Host: "host1"})
	require.NoError(t, err)
	snapshot := parent.adopt(taken[0])
	parent.exec(`INSERT INTO own (m) VALUES ('glad'); DELETE FROM notes WHERE k = 2`)
	unopened := parent.fork("host2")
	parent.exec(`INSERT INTO own (m) VALUES ('glad'); UPDATE notes SET v = 'again' WHERE k = 1`)
	parent.leave()
	snapshot.leave()
	parent.exec(`TABLE notes`) // after which its session has left too

	c.Down(t, "host1")
	c.Down(t, "host2")
	refuses(t, c, "does not answer, and may have", "host", "remove", "host1", "--lost", "--discard")
	c.Up(t, "host2")
	refuses(t, c, "--discard", "host", "remove", "host1", "--lost")
	require.Eventually(t, func() bool {
		return c.Command(t, "host", "remove", "host1", "--lost", "--discard").Run() == nil
	}, 2*time.Minute, 100*time.Millisecond, "the node never heard from host2 again")
	_, err = c.Client.Branch(t.Context(), stayed.Name)
	require.ErrorIs(t, err, branch.ErrNotFound)
	c.Tine(t, "host", "resume", "host3")
	c.AwaitPruning(t)
	for from, want := range map[*site][2]string{
		snapshot: {"(1,parent) (2,main) (3,main)", "2"}, unopened: {"(1,parent) (3,main)", "3"}, parent: {"(1,again) (3,main)", "4"},
	} {
		from.requireRows("notes", want[0])
		far := from.fork("host3")
		far.requireRows("notes", want[0])
		require.Equal(t, want[1], far.exec(`INSERT INTO own (m) VALUES ('glad'); SELECT count(*) FROM own`))
	}
	parent.land(main)
	main.requireRows("notes", "(1,again) (3,main)")
	require.Equal(t, "4", main.exec(`INSERT INTO own (m) VALUES ('glad'); SELECT count(*) FROM own`))
}

func TestAMovedParentShowsAnAgentNothingThatWasHiddenOnTheWay(t *testing.T) {
	parent := newSite(t, shared, notes).fork("host1")
	untouched, merged := parent.fork(""), parent.fork("")
	parent.leave()
	parent.exec(`INSERT INTO notes VALUES (4, 'secret')`)
	hider := parent.fork("")
	hider.exec(`UPDATE notes SET v = 'hidden' WHERE k = 4`)
	parent.leave()
	hider.land(merged)
	for b, want := range map[*site]error{untouched: nil, merged: client.ErrDenied} {
		token, err := shared.Client.CreateToken(t.Context(), api.TokenRequest{Can: api.Rights(), Under: b.Name})
		require.NoError(t, err)
		agent, err := client.New(client.Config{URL: shared.Plan.URL(), Token: token.Secret})
		require.NoError(t, err)
		_, err = agent.Diff(t.Context(), api.DiffRequest{Branch: b.Name})
		require.ErrorIs(t, err, want)
	}
}

// Neither can be archived: a managed main keeps no mirror, and a parent that has stayed is still live.
func TestARemovalDiscardsNoBranchThatHasLeft(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"managed": append([]string{"--managed"}, quick...), "stayed": quick} {
		t.Run(name, func(t *testing.T) {
			c := cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 2, Flags: flags})
			main := newSite(t, c, notes)
			parent := main.fork("host1")
			parent.exec(`UPDATE notes SET v = 'parent' WHERE k = 1`)
			moved := parent.fork("host1")
			moved.exec(`UPDATE notes SET v = 'moved' WHERE k = 2`)
			if name == "managed" {
				parent.discard()
			}
			moved.leave()
			const want = "(1,parent) (2,moved) (3,main)"
			moved.requireRows("notes", want)

			refuses(t, c, "may have been moved off", "host", "remove", "host1", "--discard")
			c.Down(t, "host1")
			refuses(t, c, "may have been moved off", "host", "remove", "host1", "--lost", "--discard")
			moved.requireRows("notes", want)
			c.Tine(t, "rebase", moved.Name)
			c.Tine(t, "host", "remove", "host1", "--lost", "--discard")
			moved.requireRows("notes", want)
			moved.land(main)
			main.requireRows("notes", want)
		})
	}
}
