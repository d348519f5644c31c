package rewrite

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const smallSchema = `
	CREATE TABLE a (id int PRIMARY KEY, b int, n int NOT NULL, label text NOT NULL);
	CREATE INDEX ON a (b);
	CREATE TABLE b (id int, part int, n int NOT NULL, PRIMARY KEY (id, part));
	CREATE TABLE log (n int, note json);
	INSERT INTO a SELECT n, n % 7, n % 5, n::text FROM generate_series(1, 40) n;
	INSERT INTO b SELECT n, part, n % 3 FROM generate_series(0, 8) n, generate_series(1, 2) part;
	INSERT INTO log SELECT n % 4, '{}' FROM generate_series(1, 10) n`

// In these, each ? is a small number.
var (
	randomWrites = []string{
		`UPDATE a SET n = n + 1, b = ? WHERE id % 9 = ?`,
		`UPDATE a SET id = id + 40 WHERE id = ?`,
		`UPDATE a SET label = label || n WHERE b = ? AND 1 / (n + 1) < 2 RETURNING a.n - n`,
		`DELETE FROM a WHERE id BETWEEN ? * 4 AND ? * 4 + 2`,
		`INSERT INTO a VALUES (? * 5 + ?, ?, ?, 'new') ON CONFLICT (id) DO UPDATE SET n = excluded.n`,
		`UPDATE a SET n = n + ? WHERE id = ? RETURNING n`,
		`DELETE FROM b WHERE id = ? AND part = 1`,
		`INSERT INTO b VALUES (?, ?, ?) ON CONFLICT DO NOTHING`,
		`UPDATE a SET b = nullif(b, ?) WHERE id IN (SELECT id FROM a WHERE n <> ? ORDER BY id DESC LIMIT 3 FOR UPDATE)`,
		`INSERT INTO log VALUES (?, '{}')`,
		`UPDATE log SET n = ? WHERE n = ?`,
		`DELETE FROM log WHERE n = ?`,
	}
	// Between them, these take every form of views.Read.
	randomReads = []string{
		`SELECT * FROM a WHERE id = ?`,
		`SELECT * FROM b WHERE id = ? AND part = 1`,
		`SELECT * FROM a WHERE b = ? ORDER BY id`,
		`SELECT * FROM a WHERE id >= ? ORDER BY id LIMIT ?`,
		`SELECT id, label FROM a WHERE n <> ? ORDER BY id DESC LIMIT ? OFFSET ?`,
		`SELECT * FROM a ORDER BY n, id DESC LIMIT ?`,
		`SELECT * FROM a WHERE label >= '?' ORDER BY label, id LIMIT ? OFFSET ?`,
		`SELECT * FROM a WHERE label < '?' ORDER BY label DESC, id LIMIT ?`,
		`SELECT -id AS id FROM a ORDER BY id LIMIT ?`,
		`SELECT * FROM a ORDER BY b, id LIMIT 50`,
		`SELECT * FROM a JOIN b ON b.id = a.b AND b.part = 2 WHERE a.id = ?`,
		`SELECT * FROM a JOIN b ON b.id = a.b AND b.part = 2 WHERE a.id > ? ORDER BY a.id LIMIT ?`,
		`SELECT * FROM b LEFT JOIN a ON a.id = b.n AND a.n > ? WHERE b.id = ? ORDER BY part`,
		`SELECT * FROM a x LEFT JOIN a y ON y.id = x.b WHERE x.b = ? AND y.id IS NULL ORDER BY x.id`,
		`SELECT a.id, b.id, part FROM a FULL JOIN b ON b.id = a.b AND part = 1 WHERE a.id = ? OR a.id IS NULL ORDER BY 1, 2, 3`,
		`SELECT count(*), sum(n), (SELECT max(n) FROM b) FROM a`,
		`SELECT * FROM a WHERE n > ? AND 10 / (n + 1) < 9 ORDER BY id`,
		`SELECT * FROM a WHERE (? IS NULL OR id = ?) AND (b = ? OR NULL IS NULL) ORDER BY id`,
		`SELECT id, b FROM a ORDER BY b DESC, id LIMIT ?`,
		`SELECT min(id), max(id) + 1, max(b) FROM a WHERE n <> ?`,
		`SELECT id FROM a WHERE id > (SELECT max(id) - ? FROM a) ORDER BY id`,
		`SELECT * FROM (SELECT * FROM a ORDER BY id DESC LIMIT ?) a LEFT JOIN b ON b.id = a.b ORDER BY a.id, part`,
		`SELECT a.id, last.* FROM a, LATERAL (SELECT * FROM b WHERE b.id = a.b ORDER BY part DESC LIMIT 1) last WHERE a.n = ? ORDER BY 1`,
		`SELECT * FROM b WHERE (id, part) = (SELECT id, part FROM b WHERE n <> ? ORDER BY id, part LIMIT 1)`,
		`SELECT b, count(*) FROM a GROUP BY b ORDER BY b LIMIT ?`,
		`SELECT n, count(*) FROM log GROUP BY n ORDER BY n`,
		`SELECT n FROM log ORDER BY n LIMIT ?`,
		`SELECT b.n, count(a.id), sum(part) FROM b LEFT JOIN a ON a.b = b.id AND a.n > ? GROUP BY 1 ORDER BY 1`,
		`WITH c AS (SELECT n FROM log UNION ALL SELECT n FROM b) SELECT id FROM a WHERE n IN (TABLE c) AND NOT EXISTS (SELECT FROM b WHERE b.id = a.b) ORDER BY 1`,
	}
)

func fill(random *rand.Rand, patterns []string) string {
	sql := patterns[random.IntN(len(patterns))]
	for strings.Contains(sql, "?") {
		sql = strings.Replace(sql, "?", fmt.Sprint(random.IntN(9)), 1)
	}
	return sql
}

// A chain of forks must read like one plain database that took the same writes,
// while main, each ancestor and a sibling go on changing.
func TestReadsAgreeWithPlainTables(t *testing.T) {
	for name, options := range map[string]Options{"small": {}, "large": {LargeTable: -1, FewChanges: 30}, "walked": {LargeTable: -1, LongRead: 1 << 30}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			readsAgree(t, options)
		})
	}
}

func readsAgree(t *testing.T, options Options) {
	w, plain := newWorld(t, smallSchema, options), newDatabase(t, smallSchema)
	random := rand.New(rand.NewPCG(1, 1))
	view, parent := w.root, w.main
	compare := func(s *session, rounds int) {
		for range rounds {
			sql := fill(random, randomReads)
			want := plain.must(sql)
			for _, s.scope.NoArgs = range []bool{true, false} {
				require.Equal(t, want, s.must(sql), "at depth %d: %s", view.Depth(), sql)
			}
		}
	}
	for range 7 {
		sibling := w.open(w.fork(view))
		view = w.fork(view)
		s := w.open(view)
		for range 15 {
			sql := fill(random, randomWrites)
			require.Equal(t, plain.outcome(sql), s.outcome(sql), sql)
			sibling.outcome(fill(random, randomWrites))
			parent.outcome(fill(random, randomWrites))
		}
		compare(s, 40)
		parent = s
	}

	for _, layers := range []int{3, 2} {
		for deadline := time.Now().Add(time.Minute); strings.Count(parent.branch.lineage.Branches, ",") >= layers; compare(parent, 1) {
			require.True(t, time.Now().Before(deadline), "no shortcut was built")
		}
		for range 15 {
			sql := fill(random, randomWrites)
			require.Equal(t, plain.outcome(sql), parent.outcome(sql), sql)
			compare(parent, 4)
		}
	}
}

func TestInvisibleRowsRaiseNothing(t *testing.T) {
	w := newWorld(t, `
		CREATE TABLE t (id int PRIMARY KEY, qty int, note text, doc json);
		CREATE TABLE u (id int PRIMARY KEY, n int);
		CREATE TABLE bag (qty int);
		INSERT INTO t VALUES (1, 1, '1', '{}'), (2, 0, 'deleted', '{"a": "\u0000"}'), (3, 1, '1', '{}');
		INSERT INTO u VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1);
		INSERT INTO bag VALUES (0), (1);
		CREATE VIEW ratios AS SELECT id, 1 / qty AS ratio FROM t;
		CREATE VIEW positive AS SELECT * FROM t WHERE 1 / qty > 0;
		CREATE FUNCTION ratios() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT 1 / qty FROM t'`, Options{})
	s, sibling := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	s.must(`DELETE FROM t WHERE id = 2`)
	s.must(`DELETE FROM bag WHERE qty = 0`)
	sibling.must(`INSERT INTO t VALUES (4, 0, 'sibling')`)
	w.main.script(`INSERT INTO t VALUES (5, 0, 'main'); UPDATE t SET qty = 0, note = 'main' WHERE id = 3; INSERT INTO bag VALUES (0)`)

	for _, sql := range []string{
		`SELECT count(*) FROM t WHERE 1 / qty > 0`,
		`SELECT count(*) FROM t WHERE note::int = 1`,
		`SELECT count(*) FROM t WHERE id < 9 AND doc ->> 'a' IS NULL`,
		`SELECT count(*) FROM t WHERE note NOT LIKE 'ma\'`,
		`SELECT count(*) FROM u JOIN t ON t.id = u.id AND u.n = 1 / t.qty`,
		`SELECT count(t.id) FROM u LEFT JOIN t ON t.id = u.id AND 1 / qty > 0`,
		`SELECT count(*) FROM t, u WHERE u.id = 1 / qty AND u.id = 1`,
		`SELECT count(*) FROM (SELECT 1 / qty AS r FROM t) s WHERE r > 0`,
		`SELECT count(*) FROM (SELECT (1 / qty)::numeric(3) AS r FROM t UNION ALL SELECT 0) s WHERE r > 0`,
		`SELECT count(*) FROM (SELECT DISTINCT id, 1 / qty AS r FROM t) s WHERE r > 0`,
		`SELECT count(*) FROM (SELECT id, 1 / qty AS r FROM t GROUP BY 1, 2) s WHERE r > 0`,
		`SELECT count(*) FROM (SELECT id FROM t GROUP BY id, qty HAVING 1 / qty > 0) s`,
		`SELECT count(*) FROM t, LATERAL (SELECT 1 / qty AS r) s WHERE r > 0`,
		`SELECT count(*) FROM t, LATERAL (VALUES (1 / qty)) s (r) WHERE r > 0`,
		`WITH s AS (SELECT 1 / qty AS r FROM t) SELECT count(*) FROM s WHERE r > 0`,
		`SELECT count(*) FROM t WHERE (SELECT n FROM u WHERE u.id = 1 OR qty = 0) = 1`,
		`SELECT count(*) FROM t WHERE id = 0 OR EXISTS (SELECT FROM u WHERE n / qty > 0)`,
		`SELECT count(*) FROM u WHERE id IN (SELECT id / qty FROM t)`,
		`SELECT count(*) FROM ratios WHERE ratio > 0`,
		`SELECT count(*) FROM ratios() r WHERE r > 0`,
		`SELECT count(*) * 2 FROM bag WHERE 1 / qty > 0`,
		`WITH w AS (UPDATE t SET qty = 1 WHERE 1 / qty > 0 RETURNING 1) SELECT count(*) FROM w`,
		`WITH w AS (UPDATE positive SET qty = 1 RETURNING 1) SELECT count(*) FROM w`,
		`SELECT count(*) FROM (SELECT FROM t WHERE 1 / qty > 0 FOR UPDATE) s`,
	} {
		for _, s.scope.NoArgs = range []bool{false, true} {
			require.Equal(t, "2", s.outcome(sql), sql)
		}
	}
}

func TestImplicitCastsSkipInvisibleRows(t *testing.T) {
	w := newWorld(t, `
		CREATE TABLE t (id int PRIMARY KEY, x numeric, f float8, day date);
		CREATE TABLE u (x float8 PRIMARY KEY);
		CREATE TABLE k (x numeric PRIMARY KEY);
		INSERT INTO t VALUES (1, 1, 1, '2020-01-01'), (2, 1e400, 1, '999999-01-01');
		INSERT INTO u VALUES (1);
		INSERT INTO k VALUES (1e400), (1);
		CREATE VIEW renamed AS SELECT id, x AS y FROM t`, Options{})
	s, sibling := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	s.must(`DELETE FROM t WHERE id = 2`)
	s.must(`DELETE FROM k WHERE x > 1`)
	sibling.must(`INSERT INTO t VALUES (3, 1e-400, 1)`)
	sibling.must(`INSERT INTO k VALUES (1e-400)`)

	for _, sql := range []string{
		`SELECT count(*) FROM t WHERE x > 0::float8`,
		`SELECT count(*) FROM t WHERE x = f`,
		`SELECT count(*) FROM t WHERE x BETWEEN 0::float4 AND 2`,
		`SELECT count(*) FROM t WHERE (x, id) = (f, 1)`,
		`SELECT count(*) FROM t WHERE coalesce(day, localtimestamp) IS NOT NULL`,
		`SELECT count(*) FROM t JOIN u USING (x) WHERE u.x = 1`,
		`SELECT count(*) FROM t NATURAL JOIN u WHERE u.x = 1`,
		`SELECT count(*) FROM t a (id, y) WHERE y = f`,
		`SELECT count(*) FROM (SELECT * FROM t) a (id, y) WHERE y = f`,
		`SELECT count(*) FROM renamed WHERE y > 0::float8`,
		`SELECT count(*) FROM u WHERE x = 1 AND x IN (SELECT * FROM k)`,
		`SELECT id FROM t WHERE x = f ORDER BY id LIMIT 5`,
		`WITH w AS (UPDATE t SET f = 1 WHERE x = f RETURNING 1) SELECT count(*) FROM w`,
		`WITH w AS (UPDATE renamed SET y = 1 WHERE y > 0::float8 RETURNING 1) SELECT count(*) FROM w`,
	} {
		for _, s.scope.NoArgs = range []bool{true, false} {
			require.Equal(t, "1", s.outcome(sql), sql)
		}
	}
	require.Equal(t, "1 1", s.outcome(`SELECT $1::float8, x FROM k WHERE x = $1`, "1"))
}

func TestComparisonsSkipInvisibleRows(t *testing.T) {
	w := newWorld(t, `
		CREATE TYPE grade AS ENUM ('good', 'bad');
		CREATE TABLE t (id bigint PRIMARY KEY, picture oid, shape circle, doc json, day date, grade grade);
		CREATE TABLE u (day timestamp PRIMARY KEY);
		INSERT INTO t VALUES (1, 1, '0,0,1', '{}', '2020-01-01', 'good'), (-1, 1, '0,0,1e300', '{"a": "\u0000"}', '999999-01-01', 'bad');
		INSERT INTO u VALUES ('2020-01-01');
		CREATE VIEW renamed AS SELECT id AS k, doc AS body FROM t;
		CREATE VIEW one AS SELECT 1::oid AS it;
		CREATE FUNCTION passes(grade, int) RETURNS bool LANGUAGE plpgsql COST 0.001 AS 'BEGIN ASSERT $1 = ''good''; RETURN true; END';
		CREATE OPERATOR @> (FUNCTION = passes, LEFTARG = grade, RIGHTARG = int);
		CREATE FUNCTION find(o oid) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t WHERE id = o); END';
		CREATE SEQUENCE calls`, Options{})
	s := w.open(w.fork(w.root))
	s.must(`DELETE FROM t WHERE id = -1`)

	for _, sql := range []string{
		`SELECT count(*) FROM t WHERE id = 1::oid`,
		`SELECT count(*) FROM t WHERE id = picture`,
		`SELECT count(*) FROM t JOIN pg_class ON id < pg_class.oid WHERE relname = 'pg_class'`,
		`SELECT count(*) FROM renamed, one WHERE k = it`,
		`SELECT find(1)`,
		`SELECT count(*) FROM t WHERE shape = '0,0,1'`,
		`SELECT count(*) FROM renamed WHERE body ->> 'a' IS NULL`,
		`SELECT count(*) FROM t LEFT JOIN u USING (day) WHERE day > '2000-01-01'`,
		`SELECT count(*) FROM t WHERE grade @> 1`,
	} {
		for _, s.scope.NoArgs = range []bool{true, false} {
			require.Equal(t, "1", s.outcome(sql), sql)
		}
	}
	s.must(`SELECT FROM t WHERE nextval('calls') > 0`)
	require.Equal(t, "2", s.must(`SELECT nextval('calls')`))
}

func TestFenceStopsEveryForm(t *testing.T) {
	w := newWorld(t, smallSchema, Options{})
	view := w.fork(w.root)
	s := w.open(view)
	require.NoError(t, w.store.Fence(t.Context(), []branch.ID{view.Branch}))
	for _, pattern := range append(randomReads[:len(randomReads):len(randomReads)], randomWrites...) {
		sql := strings.ReplaceAll(pattern, "?", "1")
		for _, s.scope.NoArgs = range []bool{false, true} {
			require.Equal(t, CodeDiscarded, s.outcome(sql), sql)
		}
	}
}

func TestDroppedObjectsAreMadeAgain(t *testing.T) {
	w := newWorld(t, smallSchema, Options{})
	s := w.open(w.fork(w.root))
	for _, want := range []string{"2", "3"} {
		require.Equal(t, want, s.must(`UPDATE a SET n = n + 1 WHERE id = 1 RETURNING n`))
		w.main.script(`DROP SCHEMA ` + s.branch.space.Name + ` CASCADE`)
		require.Equal(t, want, s.must(`SELECT n FROM a WHERE id = 1`))
	}
}

func TestLiteralsShareOneStatement(t *testing.T) {
	w := newWorld(t, smallSchema, Options{})
	s := w.open(w.fork(w.root))
	text := func(sql string) string {
		statement, err := s.branch.Rewrite(t.Context(), sql, s.scope)
		require.NoError(t, err)
		return statement.SQL
	}
	require.Equal(t, text(`SELECT 1 FROM a WHERE id = 1 AND label = 'it''s'`), text(`SELECT 1 FROM a WHERE id = 22 AND label = ''`))
	require.NotEqual(t, text(`SELECT 1 FROM a WHERE id = 1`), text(`SELECT 2 FROM a WHERE id = 1`))
	require.Equal(t, `it's \ $1`, s.must(`UPDATE a SET label = 'it''s \ $1' WHERE id = 1 RETURNING label`))
	require.Equal(t, "0 0", s.must(`SELECT count(*), (SELECT count(*) FROM a WHERE id = 1.5) FROM a WHERE id = 3000000000`))
}

func TestViewWithCycleMarksIsRefused(t *testing.T) {
	w := newWorld(t, `CREATE VIEW marked AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r)
		CYCLE n SET seen TO 'y' DEFAULT 'n' USING path SELECT n, seen FROM r`, Options{})
	require.Equal(t, sqlstate.Unsupported, w.open(w.fork(w.root)).outcome(`SELECT * FROM marked`))
}

func TestOptionalKeyUsesItsIndex(t *testing.T) {
	w := newWorld(t, smallSchema, Options{})
	s := w.open(w.fork(w.root))
	s.scope.Nulls = func(int) bool { return false }
	const sql = `SELECT label FROM a WHERE $1::int IS NULL OR id = $1`
	require.Equal(t, "7", s.must(sql, "7"))
	statement, err := s.branch.Rewrite(t.Context(), sql, s.scope)
	require.NoError(t, err)
	require.Contains(t, s.plan(statement, "7"), "Index Cond: (id = ")
}

func TestCommonStatementsAreNotGuarded(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id bigserial PRIMARY KEY, body text, picture oid)`, Options{})
	b, err := w.rewriter.Open(t.Context(), w.fork(w.root))
	require.NoError(t, err)
	for _, sql := range []string{
		`SELECT max(id), min(id), count(*) FROM t WHERE id > $1`,
		`SELECT picture, to_tsvector('english'::regconfig, body), nextval('t_id_seq'::regclass) FROM t WHERE id = $1`,
	} {
		statement, err := b.Rewrite(t.Context(), sql, Scope{})
		require.NoError(t, err)
		require.NotContains(t, statement.SQL, "tine_guard", sql)
	}
}
