package rewrite

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// reading runs statements in one transaction, and returns how many rows and index entries it has read of the relations with some names.
func (s *session) reading(names string, statements ...string) int {
	s.t.Helper()
	count := func() int {
		n, err := strconv.Atoi(s.scope.Ask(`SELECT sum(pg_stat_get_xact_tuples_returned(oid)) FROM pg_class WHERE relname ~ $1`, names)[0][0])
		require.NoError(s.t, err)
		return n
	}
	s.script("BEGIN")
	defer s.script("COMMIT")
	before := count()
	for _, sql := range statements {
		s.must(sql)
	}
	return count() - before
}

func TestSearchesKeepToTheirIndexesOnceTheVersionsHaveEmptied(t *testing.T) {
	w := newWorld(t, `CREATE TABLE p (id int PRIMARY KEY, ref text UNIQUE, n int);
		CREATE TABLE c (k int, p int REFERENCES p ON DELETE CASCADE, PRIMARY KEY (k, p)); CREATE INDEX ON c (p)`, Options{Singly: -1})
	load := []string{`INSERT INTO p SELECT n, 'r' || n FROM generate_series(1, 600) n`, `INSERT INTO c SELECT n, n FROM generate_series(1, 600) n`}
	w.open(w.fork(w.root)).reading(`^v\d`, load...)
	for _, versions := range []string{"tine_rows.v1", "tine_rows.v2"} { // which leaves the indexes their pages
		w.main.script("DELETE FROM " + versions)
		w.main.script("VACUUM " + versions)
		w.main.script("REINDEX INDEX " + versions + "_key")
	}
	s := w.open(w.fork(w.root))
	lookups := []string{`SELECT * FROM p WHERE ref = 'r5'`, `UPDATE p SET n = 1 WHERE ref = 'r5'`, `SELECT * FROM c WHERE p = 5`}
	s.reading(`^v\d`, lookups...)
	require.Less(t, s.reading(`^v\d`, load...), 5000)
	require.Less(t, s.reading(`^v\d`, lookups...), 50)
	require.Less(t, s.reading(`^v\d`, `INSERT INTO p SELECT -id, ref FROM p ON CONFLICT DO NOTHING`, `DELETE FROM p`), 30_000)
}

func TestAnalyzeTellsThePlannerOfABranchsRows(t *testing.T) {
	w := newWorld(t, `CREATE TABLE o (id int PRIMARY KEY, depot int, state text); CREATE TABLE d (id int PRIMARY KEY, code int, state text);
		INSERT INTO o VALUES (0, 0, 'new'); INSERT INTO d VALUES (0, 0, 'new'); ANALYZE o, d`, Options{})
	s := w.open(w.fork(w.root))
	s.script("BEGIN")
	s.must(`INSERT INTO o SELECT n, 1 + n % 100, 'paid' FROM generate_series(1, 3000) n`)
	s.must(`INSERT INTO d SELECT n, n, 'open' FROM generate_series(1, 3000) n`)
	s.must(`ANALYZE o`)
	s.must(`ANALYZE`)
	statement, err := s.branch.Rewrite(t.Context(), `SELECT count(*) FROM o JOIN d ON d.code = o.depot WHERE o.state = 'paid' AND d.state = 'open'`, s.scope)
	require.NoError(t, err)
	require.Regexp(t, `(Hash|Merge) Join`, s.plan(statement))
	require.Equal(t, "2", w.main.must(`SELECT sum(analyze_count) FROM pg_stat_all_tables WHERE schemaname = 'tine_rows'`))
}

func TestABranchsUniqueIndexIsCheckedWithoutAScan(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, ref text, mail text, live bool);
		INSERT INTO t SELECT n, 'r' || n, 'M' || n, n <> 6 FROM generate_series(1, 3000) n; ANALYZE t`, Options{LargeTable: -1})
	s := w.open(w.fork(w.root))
	w.main.script(`UPDATE t SET ref = 'later', mail = 'later' WHERE id = 1; DELETE FROM t WHERE id = 2`)
	s.must(`CREATE UNIQUE INDEX ON t (ref)`)
	s.must(`CREATE UNIQUE INDEX ON t (lower(mail)) WHERE live`)
	require.Less(t, s.reading(`^t(_pkey)?$`,
		`INSERT INTO t VALUES (-1, 'later', 'later', true)`,
		`UPDATE t SET ref = 'moved', mail = 'moved' WHERE id = 4`,
		`INSERT INTO t VALUES (-2, 'r4', 'm6', true)`,
		`INSERT INTO t VALUES (-3, 'r7') ON CONFLICT (ref) DO UPDATE SET mail = 'seen'`,
	), 100)
	w.main.script(`UPDATE t SET ref = 'last', mail = 'last' WHERE id = 3`)
	for _, values := range []string{`'r1', ''`, `'r2', ''`, `'r3', ''`, `'r4', ''`, `'r5', ''`, `'moved', ''`, `'', 'm1'`, `'', 'm3'`, `'', 'm5'`, `'', 'M6'`, `'', 'SEEN'`} {
		require.Equal(t, "23505", s.outcome(`INSERT INTO t VALUES (-9, `+values+`, true)`), values)
	}
	s.must(`INSERT INTO t VALUES (-9, 'last', 'm7', true)`)
}
