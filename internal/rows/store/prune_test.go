package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestALedgersEntriesCancelAcrossRounds(t *testing.T) {
	w := newWorld(t, `CREATE TABLE beat (id int, n int); INSERT INTO beat VALUES (1, 0), (2, 0)`)
	var forks [2]*branch.View
	for i := range forks {
		forks[i] = w.fork(main)
		for range 10 {
			w.sql(`UPDATE beat SET n = n + 1`)
			w.reclaim()
		}
	}
	require.LessOrEqual(t, w.versions(), 12)
	require.Equal(t, "(1,0) (2,0)", w.rows(forks[0], "beat"))
	require.Equal(t, "(1,10) (2,10)", w.rows(forks[1], "beat"))
}
