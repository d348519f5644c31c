package follow

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The holder has the locks of a merge into a branch, which no change of the schema ends.
func TestAnIndexThatWaitsForAMergeHoldsUpOnlyItsTable(t *testing.T) {
	const drop, misfit = `DROP INDEX inverse`, `INSERT INTO big VALUES (2, 0)`
	for name, steps := range map[string][]string{
		"dropped":          {drop, misfit},
		"built":            {`CREATE UNIQUE INDEX ON big (n)`, `UPDATE big SET n = 2`},
		"replaced":         {drop, `CREATE UNIQUE INDEX ON big (n)`, misfit},
		"with a bulk load": {drop + `; INSERT INTO big SELECT generate_series(2, 100), 0`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, `CREATE TABLE big (id int PRIMARY KEY, n int); CREATE INDEX inverse ON big ((1 / n)); INSERT INTO big VALUES (1, 1);
				CREATE TABLE small (id serial PRIMARY KEY)`)
			w.reach(w.fork().Cut.Rows)
			big, holder := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 'big'::regclass`), dial(t, w.hostURL)
			_, err := holder.Exec(t.Context(), fmt.Sprintf(`BEGIN; TABLE tine_rows.l%[1]d; TABLE tine_rows.h%[1]d; DELETE FROM tine_rows.v%[1]d`, big))
			require.NoError(t, err)
			if name == "built" { // for which a merge's locks are not enough
				_, err = holder.Exec(t.Context(), fmt.Sprintf(`LOCK tine_rows.h%d IN ROW EXCLUSIVE MODE`, big))
				require.NoError(t, err)
			}
			for _, step := range append(steps, `SELECT`) {
				w.sql(step, `INSERT INTO small DEFAULT VALUES`)
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				require.NoError(t, w.ReachIn(ctx, w.fork().Cut.Rows, func(id int64) bool { return id != big }))
			}
			for range 5 { // the earlier forks' readers do not queue behind it
				_, err = w.onHost.Exec(t.Context(), fmt.Sprintf(`BEGIN; SET LOCAL lock_timeout = '10s'; TABLE tine_rows.l%d; SELECT pg_sleep(0.1); COMMIT`, big))
				require.NoError(t, err)
			}
			require.False(t, w.Holds(w.forks[len(w.forks)-1].Cut.Rows))
			require.NoError(t, holder.Close(t.Context()))
			w.check()
			require.Equal(t, ask[[]string](w, w.onHost, `SELECT array_agg(key ORDER BY key) FROM tine.copies, jsonb_each(layout -> 'indexes') WHERE id = $1`, big),
				ask[[]string](w, w.onHost, `SELECT array_agg(name ORDER BY name COLLATE "default") FROM pg_indexes, format('%s.%s', schemaname, indexname) name
					WHERE tablename ~ ('^[thvo]' || $1::int8 || '$')`, big))
		})
	}
}

func TestANewIndexDoesNotWaitForABranchThatIsWriting(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, wide text, n int)`)
	early := w.fork()
	w.reach(early.Cut.Rows)
	w.session(w.host, early).must(`INSERT INTO t SELECT 1, string_agg(md5(n::text), ''), 1 FROM generate_series(1, 500) n`)
	w.forks = nil // main lacks that row
	id, writer := ask[int64](w, w.onMain, `SELECT id FROM tine.tables WHERE relation = 't'::regclass`), dial(t, w.hostURL)
	_, err := writer.Exec(t.Context(), fmt.Sprintf(`BEGIN; DELETE FROM tine_rows.v%d WHERE false`, id))
	require.NoError(t, err)
	w.sql(`CREATE INDEX ON t (wide)`, `CREATE UNIQUE INDEX ON t (n)`)
	w.check()
	w.sql(`INSERT INTO t VALUES (2, '', 2)`)
	w.check()
	require.NoError(t, writer.Close(t.Context()))

	// The first cannot hold the early fork's row.
	const mirrors = `SELECT count(*) FROM pg_index WHERE indexrelid::regclass::text ~ '^tine_rows.v\d+_i' AND indisvalid`
	require.Eventually(t, func() bool {
		_ = w.buildIndexes(t.Context(), dial(t, w.hostURL))
		return ask[int](w, w.onHost, mirrors) == 1
	}, patience, time.Second)
	w.check()
}
