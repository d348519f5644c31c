package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

func TestInstallAdoptsWhatExistsAndWhatFollows(t *testing.T) {
	for _, installFirst := range []bool{false, true} {
		address := newDatabase(t)
		store, conn := open(t, address), connect(t, address)
		if installFirst {
			require.NoError(t, store.Install(t.Context()))
		}
		_, err := conn.Exec(t.Context(), awkwardSchema(t))
		require.NoError(t, err)
		var nodes errgroup.Group
		for range 3 {
			nodes.Go(func() error { return store.Install(t.Context()) })
		}
		require.NoError(t, nodes.Wait())
		_, err = store.Cut(t.Context())
		require.NoError(t, err)

		catalog, err := store.Catalog(t.Context(), &branch.View{Branch: branch.Main})
		require.NoError(t, err)
		require.Len(t, catalog.Tables, 5)
		require.Len(t, catalog.Types, 3)
		require.Equal(t, []string{"%s $$ '", "the key"}, catalog.Table(schema.Name{Schema: `Odd "one`, Name: "orders"}).Key)
		require.Len(t, catalog.Table(schema.Name{Schema: "public", Name: "events_late"}).Partitions, 2)
	}
}

// inventory lists everything in a database that a dump would.
const inventory = `
	SELECT pg_describe_object(classid, objid, 0) FROM pg_depend WHERE objid >= 16384
	UNION SELECT nspname FROM pg_namespace WHERE nspname !~ '^pg_' ORDER BY 1`

func TestUninstallLeavesNothing(t *testing.T) {
	t.Parallel()
	address := newDatabase(t)
	w := &world{TB: t, Store: open(t, address), conn: connect(t, address)}
	w.sql(awkwardSchema(t))
	before := w.query(inventory)
	additions, err := w.Additions(t.Context())
	require.NoError(t, err)
	require.Contains(t, additions, "Triggers tine_history and tine_truncate on public.events_late.")
	require.Equal(t, before, w.query(inventory))

	w = worldAt(t, address, "")
	additions, err = w.Additions(t.Context())
	require.NoError(t, err)
	require.Empty(t, additions)
	a := w.fork(main)
	w.put(a, "log", "1, '{}'")
	plan := w.plan(a, main)
	_, err = w.Stage(t.Context(), plan)
	require.NoError(t, err)
	require.ErrorIs(t, w.Uninstall(t.Context()), branch.ErrBusy)
	require.NoError(t, w.Commit(t.Context(), plan.ID))

	for range 2 {
		require.NoError(t, w.Uninstall(t.Context()))
	}
	require.Equal(t, before, w.query(inventory))
	require.Equal(t, []string{"1"}, w.query(`SELECT at::text FROM log`))
}

func TestCheckSaysWhatToChange(t *testing.T) {
	t.Parallel()
	address := newDatabase(t)
	_, err := connect(t, address).Exec(t.Context(), `CREATE ROLE plain LOGIN PASSWORD 'plain'; CREATE SCHEMA tine_mine`)
	require.NoError(t, err)
	err = open(t, address+"&user=plain&password=plain").Install(t.Context())
	require.ErrorIs(t, err, branch.ErrInvalid)
	require.ErrorContains(t, err, "plain may not create event triggers")
	require.ErrorContains(t, err, "are reserved")
}

func TestInstallLetsTheApplicationPass(t *testing.T) {
	t.Parallel()
	address := newDatabase(t)
	w := &world{TB: t, Store: open(t, address), address: address, conn: connect(t, address)}
	w.sql(shop)
	long := w.begin(`UPDATE orders SET qty = 6`)
	done := w.blocked(func() error { return w.Install(t.Context()) })
	w.sql(`INSERT INTO orders VALUES (2, 1, 1)`) // would queue behind Install, and so behind long, for ever
	_, err := w.Cut(t.Context())
	require.ErrorIs(t, err, branch.ErrBusy)
	w.end(long)
	require.NoError(t, <-done)
}
