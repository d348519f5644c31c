package hosts_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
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

	child.exec(`CREATE TABLE own (n int)`)
	_, err = shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name, Into: trial.Name})
	require.ErrorIs(t, err, client.ErrUnsupported)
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
