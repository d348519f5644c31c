package rewrite

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const fuzzSchema = `
	CREATE TABLE t (id bigint PRIMARY KEY, n int, x numeric, f float8, s text, j json, d date, ns int[], o oid);
	CREATE TABLE u (id float8 PRIMARY KEY, n bigint, d timestamp);
	CREATE TABLE bag (n int, s text);
	INSERT INTO t SELECT i, i, i, i, i::text, json_build_object('a', i), '2020-01-01', ARRAY[i], i FROM generate_series(1, 4) i;
	INSERT INTO u VALUES (1, 2, '2020-01-01'), (3, 1, NULL);
	INSERT INTO bag VALUES (1, '1'), (1, '1'), (2, '2');
	CREATE VIEW v AS SELECT id, x AS n, j AS s, 8 / n AS f FROM t;
	CREATE FUNCTION rows_of(k bigint) RETURNS SETOF t LANGUAGE sql STABLE AS 'SELECT * FROM t WHERE id <> k';
	CREATE FUNCTION half(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 / k; END'`

// fuzzPoison is a row on which nearly anything fails.
const fuzzPoison = `INSERT INTO t VALUES (-1, 0, 1e400, 1e308, 'poison', '{"a": "\u0000"}', '999999-01-01', '{{1},{2}}', 0)`

var fuzzQueries = strings.Split(`SELECT id, n FROM t WHERE x = f AND 1 / n >= 0
SELECT t.id FROM t JOIN u USING (id) WHERE s::int > 0 OR t.d < u.d
SELECT count(*) FROM t NATURAL LEFT JOIN u
SELECT a.n FROM (SELECT id, x AS n, f * 10 AS f, j FROM t) a WHERE a.n > f - 50 AND j ->> 'a' IS NOT NULL
WITH c (id, n) AS (SELECT id, x FROM t UNION ALL SELECT n, n FROM bag) SELECT id FROM c WHERE n IN (1, 2::float8)
SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE u.id = x) AND id NOT IN (SELECT n FROM bag WHERE n > 1)
SELECT id FROM v WHERE f > 1 AND (n = 1 AND id = 1) IS NOT NULL
SELECT r.id FROM rows_of(2) r, LATERAL (SELECT half(r.n) AS n) l WHERE l.n BETWEEN 0 AND r.x
SELECT n, max(x) FROM t GROUP BY n HAVING 4 / n > 1
SELECT t.id, u.n FROM t FULL JOIN u ON u.n = t.id WHERE coalesce(t.d, u.d) > '2000-01-01'
SELECT id FROM t WHERE id = o AND ns || 1 @> ARRAY[n] AND s LIKE '%'
SELECT id FROM t WHERE CASE WHEN n > 2 THEN x ELSE f END > (SELECT min(n) FROM bag) FOR UPDATE
SELECT (t).id, to_json(t) ->> 's' FROM t WHERE (id, x) >= (1, 1.5) AND n = ANY (ARRAY[1, 2, 3])`, "\n")

var fuzzCommands = strings.Split(`UPDATE t SET (n, s) = (n + 1, 'a'), ns[1] = DEFAULT FROM u WHERE t.id = u.n RETURNING t.*, ctid
INSERT INTO t (id, n) SELECT n, 1 FROM bag ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n > 1 RETURNING *
MERGE INTO t USING u ON t.id = u.n WHEN MATCHED AND x > 1 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (u.n, DEFAULT)
WITH gone AS (DELETE FROM v WHERE id = 1 RETURNING id) SELECT * FROM gone, unnest(ARRAY[1], ARRAY[2]) WITH ORDINALITY
COPY (TABLE t ORDER BY 1 LIMIT 1) TO STDOUT
EXPLAIN (ANALYZE) SELECT nextval('t'), set_config('a.b', 'c', true) FROM t TABLESAMPLE system (5) GROUP BY id, 1
DECLARE c CURSOR FOR WITH RECURSIVE r (n) AS (VALUES (1) UNION SELECT n FROM r) SELECT * FROM r, v FOR SHARE OF v
CREATE TEMP TABLE tmp (LIKE t INCLUDING ALL, k int DEFAULT half(1))
PREPARE p (int) AS SELECT $1, $2 FROM xmltable('a' PASSING $2 COLUMNS b int) x, ROWS FROM (rows_of(1), half(1)) y
DO $$ DECLARE r t%ROWTYPE ; k int [ ] := ARRAY [ 1 ] ; c CURSOR ( a int ) FOR TABLE t ; BEGIN FOR r IN TABLE t LOOP k [ 1 ] := r . n ; END LOOP ; END $$
DO $$ BEGIN SELECT 1 INTO STRICT k ; EXECUTE 'TABLE t' INTO r USING 1 ; RAISE '%' , 1 USING HINT = 'a' ; EXCEPTION WHEN others THEN OPEN c ( 1 ) ; END $$`, "\n")

// A fuzzer makes statements by swapping the parts of others.
type fuzzer struct{ *rand.Rand }

func pick[T any](f fuzzer, list []T) T { return list[f.IntN(len(list))] }

// parts returns a statement's expressions, or the items of its FROM clauses.
func parts(statement *pg.Node, items bool) (found []*pg.Node) {
	inspect(statement, func(n *pg.Node) bool {
		switch n.Node.(type) {
		case *pg.Node_AExpr, *pg.Node_ColumnRef, *pg.Node_BoolExpr, *pg.Node_SubLink, *pg.Node_TypeCast, *pg.Node_CaseExpr, *pg.Node_CoalesceExpr, *pg.Node_NullTest:
			if !items && !isStar(n) {
				found = append(found, n)
			}
		case *pg.Node_SelectStmt:
			if items {
				found = append(found, leaves(n.GetSelectStmt().FromClause...)...)
			}
		}
		return true
	})
	return found
}

func (f fuzzer) swapTrees(corpus []string) string {
	statement := parse(pick(f, corpus))
	for range 1 + f.IntN(2) {
		items := f.IntN(5) == 0
		places, donors := parts(statement, items), parts(parse(pick(f, fuzzQueries)), items)
		if len(places) > 0 && len(donors) > 0 {
			pick(f, places).Node = pick(f, donors).Node
		}
	}
	return deparse(statement)
}

func (f fuzzer) swapWords(corpus []string) string {
	words, donors := strings.Fields(pick(f, corpus)), strings.Fields(pick(f, corpus))
	at, from := f.IntN(len(words)), f.IntN(len(donors))
	return strings.Join(slices.Concat(words[:at], donors[from:min(len(donors), from+f.IntN(4))], words[min(len(words), at+f.IntN(4)):]), " ")
}

// Whatever the text, the rewriter gives a statement or an error of SQL's.
func TestFuzzedStatementsAreTranslatedOrRefused(t *testing.T) {
	w := newWorld(t, fuzzSchema, Options{})
	s, f, corpus := w.open(w.fork(w.root)), fuzzer{rand.New(rand.NewPCG(1, 2))}, slices.Concat(fuzzQueries, fuzzCommands)
	translated := 0
	for i := range 6000 {
		sql := f.swapWords(corpus)
		if i%6 == 0 {
			sql = f.swapTrees(corpus)
		}
		_, err := s.branch.Rewrite(t.Context(), sql, s.scope)
		if failure, ok := errors.AsType[*pgconn.PgError](err); err == nil {
			translated++
		} else if !ok || failure.Code == sqlstate.Internal {
			t.Errorf("%s: %v", sql, err)
		}
	}
	require.Greater(t, translated, 1000)
}

// A query that plain PostgreSQL answers has the same answer in a fork, beside rows that it cannot see and that would fail it.
func TestFuzzedQueriesIgnoreInvisibleRows(t *testing.T) {
	w, plain := newWorld(t, fuzzSchema, Options{}), newDatabase(t, fuzzSchema)
	s, f := w.open(w.fork(w.root)), fuzzer{rand.New(rand.NewPCG(3, 4))}
	w.open(w.fork(w.root)).must(fuzzPoison)
	w.main.script(fuzzPoison + `; INSERT INTO bag VALUES (0, 'poison')`)
	sorted := func(outcome string) []string { return slices.Sorted(strings.SplitSeq(outcome, "; ")) }
	for compared := 0; compared < 600; {
		sql := f.swapTrees(fuzzQueries)
		want, err := plain.query(sql)
		if err != nil {
			continue
		}
		compared++
		s.scope.NoArgs = compared%2 == 0
		if got := s.outcome(sql); !slices.Equal(sorted(spell(want)), sorted(got)) && got != sqlstate.Unsupported {
			t.Errorf("%s: got %q, want %q", sql, got, spell(want))
		}
	}
}
