package rowstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestACutNotesOnlyTheSequencesThatHaveMoved(t *testing.T) {
	var setup string
	for n := range 40 {
		setup += fmt.Sprintf("CREATE SEQUENCE s%d; SELECT nextval('s%[1]d');", n)
	}
	w := newWorld(t, setup)
	wanted := map[*branch.View]string{}
	for _, step := range []struct {
		sql   string
		noted int
	}{
		{``, 40}, {``, 0}, {`SELECT nextval('s1')`, 1}, {`SELECT setval('s2', 1, false)`, 2}, {`ALTER SEQUENCE s3 RESTART; SELECT nextval('s3')`, 3},
		{`SELECT setval('s1', 1)`, 2}, {`DROP SEQUENCE s2`, 39}, {``, 0}, {`BEGIN; ALTER SEQUENCE s4 RENAME TO locked`, 39}, {`COMMIT`, 0},
	} {
		w.sql(step.sql)
		fork := w.fork(main)
		require.Len(t, w.query(`SELECT jsonb_object_keys(readings) FROM tine.draws WHERE marker = $1`, fork.Cut.Rows.Marker), step.noted, step.sql)
		var all string
		require.NoError(t, w.admin.QueryRow(t.Context(), `SELECT tine.live_readings('{1}')::text`).Scan(&all))
		wanted[fork] = all
	}
	for len(w.live) > 0 {
		w.reclaim()
		for _, fork := range w.live {
			readings, err := w.Readings(t.Context(), fork.Cut.Rows)
			require.NoError(t, err)
			require.JSONEq(t, wanted[fork], string(readings[0]))
			require.Empty(t, w.query(`SELECT key FROM jsonb_each($1::text::jsonb) WHERE value IS DISTINCT FROM tine.reading($2, key::oid)
				OR (value ->> 0)::int8 IS DISTINCT FROM (tine.state_in(key::oid, '{}', ARRAY[$2])).last_value`, wanted[fork], fork.Cut.Rows.Marker))
		}
		w.discard(w.live[0])
	}
	w.reclaim()
	require.Len(t, w.query(`SELECT id::text FROM tine.tallies`), 1)
}
