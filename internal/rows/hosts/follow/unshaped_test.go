package follow

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// The holder has the locks of a merge into a branch, which no change of the schema ends.
func TestColumnsThatWaitForAMergeHoldUpOnlyTheirTable(t *testing.T) {
	for name, steps := range map[string][]string{
		"added":    {`ALTER TABLE big ADD more int DEFAULT 7`, `INSERT INTO big VALUES (2, 2, 8)`},
		"twice":    {`ALTER TABLE big ADD more int DEFAULT 7`, `UPDATE big SET more = 8`, `ALTER TABLE big DROP n`, `INSERT INTO big VALUES (2, 9)`},
		"volatile": {`ALTER TABLE big ADD more float8 DEFAULT random()`, `CREATE UNIQUE INDEX ON big (more)`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int); INSERT INTO big VALUES (1, 1); CREATE TABLE small (id serial PRIMARY KEY)`)
			early := w.fork().Cut.Rows
			w.reach(early)
			big, holder := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'big'::regclass`), dial(t, w.hostURL)
			_, err := holder.Exec(t.Context(), fmt.Sprintf(`BEGIN; TABLE tine_rows.l%[1]d; TABLE tine_rows.h%[1]d; DELETE FROM tine_rows.v%[1]d`, big))
			require.NoError(t, err)
			isBig, others := func(id int64) bool { return id == big }, func(id int64) bool { return id != big }
			var late branch.RowCut
			for _, step := range steps {
				w.sql(step, `INSERT INTO small DEFAULT VALUES`)
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				late = w.fork().Cut.Rows
				require.NoError(t, w.ReachIn(ctx, late, others))
				require.True(t, w.Shaped(late, others))
				require.True(t, w.Shaped(early, isBig))
				require.False(t, w.Shaped(late, isBig))
			}
			over, cancel := context.WithCancel(t.Context())
			cancel()
			require.ErrorIs(t, w.Pass(over, late), branch.ErrBusy)
			require.NoError(t, holder.Close(t.Context()))
			w.check()
			require.True(t, w.Shaped(late, isBig))
			require.NoError(t, w.Pass(over, late))
		})
	}
}
