package rewrite

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnIndexThatABranchAddsServesItsQueries(t *testing.T) {
	w := newWorld(t, `CREATE EXTENSION pg_trgm;
		CREATE TABLE t (id int PRIMARY KEY, email text, meta jsonb, n int);
		INSERT INTO t SELECT n, 'User' || n, jsonb_build_object('rank', n), n FROM generate_series(1, 6000) n; ANALYZE t`, Options{LargeTable: 100})
	earlier := w.open(w.fork(w.root))
	w.main.script(`UPDATE t SET email = 'User7', meta = '{"rank": 7}', n = 7 WHERE id = 8`)
	s := w.open(w.fork(w.root))
	queries := []string{
		`SELECT id FROM t WHERE n = $1 ORDER BY id`, `SELECT id FROM t WHERE n BETWEEN $1 AND 7 ORDER BY id`,
		`SELECT id FROM t WHERE lower(email) = 'user' || $1 ORDER BY id`, `SELECT id FROM t WHERE (meta ->> 'rank')::int = $1 ORDER BY id`,
		`SELECT id FROM t WHERE email LIKE '%ser7' AND n = n + $1 - 7 ORDER BY id`,
	}
	for _, branch := range []*session{s, earlier} {
		for _, index := range []string{`(n)`, `(lower(email))`, `(((meta ->> 'rank')::int))`, `USING gin (email gin_trgm_ops)`} {
			branch.must(`CREATE INDEX ON t ` + index)
		}
	}
	s.must(`INSERT INTO t VALUES (0, 'User7', '{"rank": 7}', 7)`)
	w.main.script(`DELETE FROM t WHERE id = 7; UPDATE t SET email = 'User7', meta = '{"rank": 7}', n = 7 WHERE id = 9`)
	for _, sql := range queries {
		require.Equal(t, "7", earlier.must(sql, "7"), sql)
		require.Equal(t, "0; 7; 8", s.must(sql, "7"), sql)
		statement, err := s.branch.Rewrite(t.Context(), sql, s.scope)
		require.NoError(t, err)
		require.Regexp(t, `Index Scan (on|using) side_index`, s.plan(statement, "7"), sql)
	}
	require.Equal(t, "5999", s.must(`SELECT count(*) FROM t WHERE n > $1`, "2"), "too many to look up")

	require.Equal(t, "f", w.main.must(`SELECT bool_or(rolsuper OR rolcanlogin) FROM pg_class c JOIN pg_roles r ON r.oid = relowner
		WHERE relname ^@ 'side_index' AND relkind = 'i'`), "whose rights built them, and will analyze them")

	// A crash empties it, and a row that the cut cannot see may keep it from being filled.
	statement, err := s.branch.Rewrite(t.Context(), queries[3], s.scope)
	require.NoError(t, err)
	name := slices.Collect(maps.Keys(statement.sideIndexes))[0]
	w.main.script(`TRUNCATE ` + name + `_entries, ` + name + `_covered; INSERT INTO t VALUES (-1, '', '{"rank": "later"}')`)
	w.rewriter.fills.InvalidateAll()
	require.Equal(t, "0; 7; 8", s.must(queries[3], "7"))

	// Entries that were made before the cut are not trusted.
	w.main.script(`DELETE FROM ` + name + `_covered; INSERT INTO ` + name + `_covered VALUES ('3:3:')`)
	require.Equal(t, "0; 7; 8", s.must(queries[3], "7"))
}
