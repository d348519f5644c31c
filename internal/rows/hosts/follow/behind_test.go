package follow

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// A lock on one of the host's rows holds the haul up.
func TestATableThatIsBehindHoldsUpNoOther(t *testing.T) {
	for name, then := range map[string]func(*world){
		"and is hauled":      func(*world) {},
		"beside two nodes":   func(w *world) { w.Follower = w.node() },
		"and its node stops": func(w *world) { w.unwatched(func() { w.prune(false) }) },
		"and is altered":     func(w *world) { w.sql(`ALTER TABLE big ADD more int DEFAULT 7`) },
		"and is rewritten":   func(w *world) { w.sql(`ALTER TABLE big ALTER n TYPE bigint`) },
		"and is truncated":   func(w *world) { w.sql(`TRUNCATE big`) },
		"and is dropped":     func(w *world) { w.sql(`DROP TABLE big`) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int); CREATE TABLE small (id serial PRIMARY KEY); CREATE TABLE log (n int);
				INSERT INTO big SELECT generate_series(1, 100), 0`)
			w.reach(w.fork().Cut.Rows)
			big := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'big'::regclass`)
			holder := dial(t, w.hostURL)
			_, err := holder.Exec(t.Context(), ask[string](w, w.onHost, `SELECT format('BEGIN; SELECT FROM tine_main.t%s FOR UPDATE', $1::int8)`, big))
			require.NoError(t, err)

			var last *branch.View
			for range 3 {
				w.sql(`UPDATE big SET n = n + 1; INSERT INTO small DEFAULT VALUES; DELETE FROM log WHERE n > 10; INSERT INTO log SELECT generate_series(1, 30)`)
				last = w.fork()
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				require.NoError(t, w.ReachIn(ctx, last.Cut.Rows, func(id int64) bool { return id != big }))
			}
			require.False(t, w.Holds(last.Cut.Rows))
			require.False(t, w.Shows(last.Cut.Rows, func(id int64) bool { return id == big }))
			require.Equal(t, w.contents(w.main, w.forks[0]), w.contents(w.host, w.forks[0]))
			require.NoError(t, w.raiseFloor(t.Context(), w.onHost))

			then(w)
			require.NoError(t, holder.Close(t.Context()))
			w.reach(w.fork().Cut.Rows)
			for _, fork := range w.forks {
				require.Equal(t, w.contents(w.main, fork), w.contents(w.host, fork))
			}
		})
	}
}
