package follow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeTablesAreCopiedInRanges(t *testing.T) {
	defer func(pages int64) { rangePages = pages }(rangePages)
	rangePages = 16
	w := newWorld(t, `
		CREATE TABLE items (id int PRIMARY KEY, n int, note text); CREATE INDEX ON items (n);
		INSERT INTO items SELECT n, n % 7, md5(n::text) FROM generate_series(1, 25000) n;
		CREATE TABLE log (n int, note text) PARTITION BY RANGE (n);
		CREATE TABLE early PARTITION OF log FOR VALUES FROM (0) TO (1000); CREATE TABLE late PARTITION OF log DEFAULT;
		INSERT INTO log SELECT id % 9000, 'entry' FROM items`)
	w.check()
	require.Contains(t, ask[string](w, w.onMain, `EXPLAIN (FORMAT yaml) SELECT * FROM tine_rows.l1 WHERE tine_ctid >= '(16,0)' AND tine_ctid < '(32,0)'`), "Tid Range Scan")
	for _, statement := range []string{
		`UPDATE items SET n = -1 WHERE id % 100 = 0; DELETE FROM log WHERE n % 100 = 0`,
		`ALTER TABLE items ALTER n TYPE int8; UPDATE items SET n = -2 WHERE id % 300 = 0`,
		`UPDATE items SET n = -3 WHERE id % 700 = 0; TRUNCATE items; INSERT INTO items VALUES (1, 1)`,
	} {
		w.sql(statement)
		w.fork()
	}
	w.check()
	require.Equal(t, 0, ask[int](w, w.onHost, `SELECT count(*) FROM pg_namespace WHERE nspname ^@ 'tine_stage'`))
	require.Equal(t, 0, ask[int](w, w.onHost, `SELECT count(*) FROM tine.copies, jsonb_object_keys(layout -> 'indexes') name WHERE to_regclass(name) IS NULL`))
	require.Positive(t, ask[int](w, w.onHost, `SELECT count(*) FROM tine.copies JOIN pg_class ON oid = ('tine_main.t' || id)::regclass WHERE oid > ('tine_rows.h' || id)::regclass`),
		"no table came from a stage")
}

func TestATableThatComesWithItsLoadIsWrittenOnce(t *testing.T) {
	w := newWorld(t, `CREATE TABLE other (id int PRIMARY KEY)`)
	w.check()
	w.sql(`CREATE TABLE items (id int PRIMARY KEY, note text); INSERT INTO items SELECT n, md5(n::text) FROM generate_series(1, 20000) n`)
	w.fork()
	w.check()
	const pages = `SELECT max((tine_ctid::text::point)[0])::int FROM tine_rows.l2`
	onMain := ask[int](w, w.onMain, pages)
	require.Greater(t, onMain, 100)
	require.Less(t, ask[int](w, w.onHost, pages), onMain*3/2)
}
