package hosts_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func TestMergesCrossHostsInAnyDirection(t *testing.T) {
	main := newSite(t, shared, notes)
	winner := main.fork("host1")
	winner.exec(`UPDATE notes SET v = 'won' WHERE k = 1; INSERT INTO log VALUES ('won')`)
	main.exec(`DELETE FROM notes WHERE k = 2; INSERT INTO log VALUES ('main')`)
	trial := main.fork("host2")
	diff, err := shared.Client.Diff(t.Context(), api.DiffRequest{Branch: trial.Name, Against: winner.Name})
	require.NoError(t, err)
	require.Equal(t, 4, diff.Counts[branch.Rows])
	winner.land(trial)
	trial.land(main)

	main.exec(`ALTER TABLE notes ADD n int DEFAULT 7; CREATE TABLE tags (id serial PRIMARY KEY); INSERT INTO tags DEFAULT VALUES`)
	main.land(winner)
	for _, s := range []*site{main, winner, winner.fork("host2")} {
		s.requireRows("notes", "(1,won,7) (3,main,7)")
		s.requireRows("log", "(main) (won) (x) (x)")
		s.requireRows("tags", "(1)")
	}

	child := winner.fork("host2")
	child.exec(`UPDATE notes SET v = 'child'; INSERT INTO tags DEFAULT VALUES`)
	merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, KeepSeconds: new(60.0)})
	require.NoError(t, err)
	undone, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
	require.NoError(t, err)
	require.True(t, undone.Landed, "%s", undone.Conflicts)
	winner.requireRows("notes", "(1,won,7) (3,main,7)")
}

func TestAHostKnowsWhereMainsRowsCameFrom(t *testing.T) {
	main := newSite(t, shared, notes)
	winner := main.fork("host1")
	winner.exec(`UPDATE notes SET v = 'won' WHERE k = 1`)
	winner.land(main)
	winner.exec(`UPDATE notes SET v = 'won again' WHERE k = 1`)
	main.land(winner)
	winner.requireRows("notes", "(1,\"won again\") (2,main) (3,main)")

	// A deletion of a row that main never had leaves an origin and no history.
	author := main.fork("host1")
	author.exec(`INSERT INTO notes VALUES (9, 'new')`)
	eraser := author.fork("host2")
	eraser.exec(`DELETE FROM notes WHERE k = 9`)
	eraser.land(main)
	main.land(author)
	author.requireRows("notes", "(1,won) (2,main) (3,main)")
}

// Where main keeps its row, a choice leaves an origin and no history.
func TestAHostKnowsMainsChoices(t *testing.T) {
	main := newSite(t, shared, notes)
	prepared := main.fork("host1")
	prepared.exec(`UPDATE notes SET v = 'prepared' WHERE k = 1`)
	child := prepared.fork("host2")
	main.exec(`UPDATE notes SET v = 'kept' WHERE k = 1`)
	bystander := main.fork("host1")
	conflicts := func(source, target *site, choices ...api.Choice) []api.Conflict {
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name, Into: target.Name, Choices: choices})
		require.NoError(t, err)
		return reply.Conflicts
	}
	for _, pair := range [][2]*site{{main, child}, {prepared, main}} {
		require.Empty(t, conflicts(pair[0], pair[1], api.Choice{Conflict: conflicts(pair[0], pair[1])[0].ID, Take: "theirs"}))
	}
	require.Len(t, conflicts(main, child), 1)
	require.Len(t, conflicts(child, main), 1)

	bystander.exec(`UPDATE notes SET v = 'edited' WHERE k = 1`)
	main.land(bystander)
	bystander.land(main)
	main.requireRows("notes", "(1,edited) (2,main) (3,main)")
}

func TestAWinnersSchemaIsTriedOnAnyHost(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"host1", "host2"} {
		main := newSite(t, shared, notes)
		trial, winner := main.fork(host), main.fork("host1")
		winner.exec(`CREATE TYPE mood AS ENUM ('ok'); CREATE TABLE own (id serial PRIMARY KEY, m mood); INSERT INTO own (m) VALUES ('ok'); ALTER TABLE notes ADD n int DEFAULT 7`)
		winner.land(trial)
		require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{winner.Name}}))
		trial.exec(`INSERT INTO own (m) VALUES ('ok')`)
		first := trial.fork("host1")
		first.exec(`INSERT INTO own (m) VALUES ('ok')`)
		second := first.fork("host2")
		shared.AwaitPruning(t)
		second.exec(`INSERT INTO own (m) VALUES ('ok')`)
		second.land(trial)
		trial.land(main)
		main.exec(`INSERT INTO own (m) VALUES ('ok')`)
		trial.requireRows("(SELECT count(DISTINCT id), min(m) FROM own)", "(4,ok)")
		main.requireRows("(SELECT count(DISTINCT id), min(m) FROM own)", "(5,ok)")
		main.requireRows("notes", "(1,main,7) (2,main,7) (3,main,7)")
	}
}

func TestColumnsJoinAcrossHosts(t *testing.T) {
	t.Parallel()
	main := newSite(t, shared, `CREATE TABLE t (k int PRIMARY KEY, a int, b int, c int); INSERT INTO t VALUES (1, 0, 0, 0)`)
	first, second := main.fork("host1"), main.fork("host2")
	combine := func(source, target *site) {
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name, Into: target.Name, Combine: true})
		require.NoError(t, err)
		require.Len(t, reply.Joined, 1, "%s", reply.Conflicts)
	}
	first.exec(`UPDATE t SET a = 1`)
	second.exec(`UPDATE t SET b = 2`)
	main.exec(`UPDATE t SET c = 3`)
	combine(first, second)
	combine(second, main)
	first.exec(`UPDATE t SET a = 4`)
	combine(main, first)
	main.requireRows("t", "(1,1,2,3)")
	first.requireRows("t", "(1,4,2,3)")
}
