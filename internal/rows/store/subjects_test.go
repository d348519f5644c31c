package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestACutLooksAtEveryTableOnlyAfterAChange(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE ROLE cut_keeper; CREATE ROLE cut_viewer; CREATE ROLE cut_heir;
		CREATE TABLE notes (id int PRIMARY KEY); ALTER TABLE notes ENABLE ROW LEVEL SECURITY, OWNER TO cut_keeper;
		CREATE VIEW first AS SELECT 1; CREATE VIEW seen AS TABLE notes; ALTER VIEW first OWNER TO cut_keeper; ALTER VIEW seen OWNER TO cut_keeper`)
	boundOwner := func() string {
		rows, err := w.Cut(w.Context())
		require.NoError(t, err)
		catalog, err := w.Catalog(w.Context(), &branch.View{Branch: 2, Parent: main, Cut: &branch.Cut{Branch: branch.Main, Rows: rows}})
		require.NoError(t, err)
		return catalog.BoundOwner(&catalog.Views[1].Object)
	}
	lastLook := func() []string { // each look at every table writes this row anew
		writers := w.query(`SELECT writer::text FROM tine.subjects_checked WHERE stamp IS NOT NULL`)
		require.Len(t, writers, 1)
		return writers
	}

	for _, step := range []struct{ change, bound string }{
		{`SELECT`, ""},
		{`ALTER VIEW seen OWNER TO cut_viewer`, "cut_viewer"},
		{`GRANT cut_keeper TO cut_viewer`, ""},
		{`REASSIGN OWNED BY cut_viewer TO cut_heir`, "cut_heir"},
		{`ALTER ROLE cut_heir BYPASSRLS`, ""},
		{`ALTER VIEW seen OWNER TO cut_viewer`, ""},
		{`REVOKE cut_keeper FROM cut_viewer`, "cut_viewer"},
		{`REASSIGN OWNED BY cut_keeper TO cut_viewer`, ""},
		{`ALTER TABLE notes OWNER TO cut_keeper`, "cut_viewer"},
		{`ALTER TABLE notes DISABLE ROW LEVEL SECURITY`, ""},
		{`ALTER TABLE notes ENABLE ROW LEVEL SECURITY`, "cut_viewer"},
	} {
		w.sql(step.change)
		require.Equal(t, step.bound, boundOwner(), step.change)
		looked := lastLook()
		w.sql(`INSERT INTO notes SELECT count(*) FROM notes`)
		require.Equal(t, step.bound, boundOwner(), step.change)
		require.Equal(t, looked, lastLook(), step.change)
	}

	// A change that was under way at the last look.
	open, err := w.Pool().Begin(w.Context())
	require.NoError(t, err)
	defer func() { _ = open.Rollback(w.Context()) }()
	_, err = open.Exec(w.Context(), `ALTER VIEW public.seen OWNER TO cut_keeper`)
	require.NoError(t, err)
	w.sql(`CREATE TABLE other (id int PRIMARY KEY)`)
	require.Equal(t, "cut_viewer", boundOwner())
	require.NoError(t, open.Commit(w.Context()))
	require.Empty(t, boundOwner())
}
