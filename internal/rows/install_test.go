package rows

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
