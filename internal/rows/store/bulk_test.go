package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// It is not parallel: a transaction that is open anywhere on the server makes every snapshot seem old.
func TestABulkLoadsHistoryGoesAtAStrokeOnceNobodyCanReadIt(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t SET (autovacuum_enabled = false)`)
	history := w.table(main, "t").History()
	w.sql(`ALTER TABLE ` + history + ` SET (autovacuum_enabled = false)`)
	file := func() []string { return w.query(`SELECT pg_relation_filenode($1::text)::text`, history) }
	first, empty := file(), w.fork(main)
	w.sql(`INSERT INTO t SELECT generate_series(1, 100000)`)
	w.reclaim()
	require.Empty(t, w.rows(empty, "t"))

	reader := connect(t, w.address)
	_, err := reader.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	require.NoError(t, err)
	w.discard(empty)
	w.reclaim()
	var seen int
	require.NoError(t, reader.QueryRow(t.Context(), `SELECT count(*) FROM `+history).Scan(&seen))
	require.Equal(t, 100000, seen, "a snapshot that lacks the fence keeps its history")
	require.Equal(t, first, file())
	require.NoError(t, reader.Close(t.Context()))

	w.sql(`INSERT INTO t SELECT generate_series(100001, 200000)`)
	w.reclaim()
	require.NotEqual(t, first, file())
	require.Zero(t, w.versions())
}
