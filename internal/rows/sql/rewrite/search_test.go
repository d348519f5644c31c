package rewrite

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchesUseMainsIndexesWhileItHasThem(t *testing.T) {
	w := newWorld(t, `CREATE EXTENSION pg_trgm;
		CREATE TABLE t (id int PRIMARY KEY, body varchar(40), meta jsonb, other jsonb, x numeric);
		INSERT INTO t SELECT n, md5(n::text), jsonb_build_object('rank', n), '{}', n FROM generate_series(1, 3000) n;
		CREATE INDEX rank ON t (((meta ->> 'rank')::int));
		CREATE INDEX words ON t USING gin (to_tsvector('english', body));
		CREATE INDEX trigrams ON t USING gin (body gin_trgm_ops);
		CREATE INDEX amounts ON t (x);
		ANALYZE t`, Options{})
	s, sibling := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	const seven = "8f14e45fceea167a5a36dedd4bea2543"
	sibling.must(`ALTER TABLE t ADD more int`)
	sibling.must(`DROP INDEX rank`)
	sibling.must(`INSERT INTO t VALUES (-1, '', '{"rank": "sibling"}')`)
	s.must(`INSERT INTO t VALUES (0, $1, '{"rank": 7}', '{}', 7)`, seven)
	w.main.script(`UPDATE t SET meta = '{"rank": 7}' WHERE id = 8; DELETE FROM t WHERE id = 7`)

	const byRank = `SELECT id FROM t WHERE (meta ->> 'rank')::int = $1 ORDER BY id`
	for _, c := range []struct{ index, sql, argument string }{
		{"rank", byRank, "7"},
		{"words", `SELECT id FROM t WHERE to_tsvector('english', body) @@ plainto_tsquery('english', $1) ORDER BY id`, seven},
		{"trigrams", `SELECT id FROM t WHERE body ILIKE '%' || $1 || '%' ORDER BY id`, seven[3:20]},
		{"trigrams", `SELECT id FROM t WHERE body ~ '14e45fceea' AND $1 ORDER BY id`, "true"},
		{"amounts", `SELECT t.id FROM t JOIN t k ON k.x = t.x WHERE k.id = $1 ORDER BY 1`, "7"},
	} {
		require.Equal(t, "0; 7", s.must(c.sql, c.argument), c.sql)
		statement, err := s.branch.Rewrite(t.Context(), c.sql, s.scope)
		require.NoError(t, err)
		require.Regexp(t, `Index Scan (on|using) `+c.index, s.plan(statement, c.argument), c.sql)
	}
	require.Equal(t, "0", s.must(`SELECT count(*) FROM t WHERE body LIKE $1`, `z\`))
	require.Equal(t, "3000", s.must(`SELECT max((meta ->> 'rank')::int) FROM t`))

	// An index that only looks the same proves nothing.
	w.main.script(`DROP INDEX rank; ALTER TABLE t RENAME meta TO was; ALTER TABLE t RENAME other TO meta; CREATE INDEX rank ON t (((meta ->> 'rank')::int))`)
	w.main.script(`INSERT INTO t VALUES (-2, '', '{"rank": "later"}')`)
	require.Equal(t, "0; 7", s.must(byRank, "7"))
}
