package rowstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// A snapshot lists every transaction that is running but its own.
func TestCutsThatShareARoundTripShareNoTransaction(t *testing.T) {
	w := newWorld(t, "")
	cuts, err := w.CutsOf(t.Context(), slices.Repeat([][]branch.ID{{7}}, 3))
	require.NoError(t, err)
	for i, cut := range cuts {
		var xid uint64
		require.NoError(t, w.admin.QueryRow(t.Context(), `SELECT xmin::text::int8 FROM tine.markers WHERE id = $1`, cut.Marker).Scan(&xid))
		for j, other := range cuts {
			require.Equal(t, j > i, other.Snapshot.Sees(xid))
		}
	}
}
