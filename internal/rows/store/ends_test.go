package rowstore

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// endOf returns that of a table's first column for a fork of main, or -1.
func (w *world) endOf(view *branch.View, table string) int {
	end, err := strconv.Atoi(w.query(`SELECT coalesce(tine.end_for($1, 'c1', 'integer', $2::text::pg_snapshot), '-1')`, w.table(view, table).ID, view.Cut.Rows.Snapshot.String())[0])
	require.NoError(w, err)
	return end
}

func TestNoRowOfACutIsBeyondItsEnd(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) SELECT generate_series(1, 50)`)
	random, greatest, ended := rand.New(rand.NewPCG(1, 2)), map[*branch.View]int{}, 0
	slow := connect(t, w.address) // its inserts commit after later ones
	for step := range 200 {
		switch random.IntN(8) {
		case 0, 1:
			w.sql(`INSERT INTO t (n) SELECT generate_series(1, $1)`, random.IntN(12))
		case 2:
			w.sql(`DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id DESC LIMIT $1)`, random.IntN(6))
		case 3:
			w.sql(`UPDATE t SET n = 0, id = CASE WHEN id % 2 = 0 THEN id ELSE nextval('t_id_seq') END WHERE id IN (SELECT id FROM t ORDER BY id DESC LIMIT 3)`)
		case 4:
			_, err := slow.Exec(t.Context(), `COMMIT; BEGIN; INSERT INTO t (n) SELECT generate_series(1, 5)`)
			require.NoError(t, err)
		case 5:
			if len(w.live) > 4 {
				w.discard(w.live[random.IntN(len(w.live))])
			}
		default:
			greatest[w.fork(main)], _ = strconv.Atoi(w.query(`SELECT max(id)::text FROM t`)[0])
		}
		if step%20 != 19 {
			continue
		}
		w.endsPruned = time.Time{}
		w.reclaim()
		for _, fork := range w.live {
			if end := w.endOf(fork, "t"); end >= 0 {
				require.GreaterOrEqual(t, end, greatest[fork])
				ended++
			}
		}
	}
	require.Greater(t, ended, 50)
}

func TestEndsAreTightAndGoWithTheirCuts(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id serial PRIMARY KEY)`)
	forks, last := map[int]*branch.View{}, 0
	for _, rows := range []int{10, 10, 30_000, 10} { // one call does not get past the third
		w.sql(`INSERT INTO t SELECT FROM generate_series(1, $1)`, rows)
		last += rows
		forks[last] = w.fork(main)
	}
	for _, gone := range []int{20, 10, 30_020, 30_030} {
		w.endsPruned = time.Time{}
		w.reclaim()
		for want, fork := range forks {
			require.Equal(t, want, w.endOf(fork, "t"))
		}
		w.discard(forks[gone])
		delete(forks, gone)
	}
	w.endsPruned = time.Time{}
	w.reclaim()
	require.Empty(t, w.query(`SELECT value FROM tine.ends`))
}

func TestAnOldCutsEndIsSoughtOnce(t *testing.T) {
	const added = 5000
	w := newWorld(t, `CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES`)
	old := w.fork(main)
	w.sql(`INSERT INTO t SELECT FROM generate_series(1, $1)`, added)
	visit := func() (read int) {
		w.sql(`INSERT INTO t DEFAULT VALUES`)
		brief := w.fork(main)
		w.sql(`INSERT INTO t DEFAULT VALUES`)
		w.reclaim()
		w.discard(brief)
		conn, err := w.Store.reclaim.Acquire(t.Context())
		require.NoError(t, err)
		defer conn.Release()
		_, err = conn.Exec(t.Context(), `SELECT pg_stat_force_next_flush()`)
		require.NoError(t, err)
		_, err = w.Store.reclaim.Exec(t.Context(), `SELECT pg_stat_force_next_flush()`) // on the pool's other connection
		require.NoError(t, err)
		read, err = strconv.Atoi(w.query(`SELECT pg_stat_get_tuples_returned('t_pkey'::regclass)::text`)[0])
		require.NoError(t, err)
		return read
	}
	first := visit()
	require.GreaterOrEqual(t, first, added)
	require.Equal(t, 1, w.endOf(old, "t"))
	visit()
	require.Less(t, visit()-first, 100)
}
