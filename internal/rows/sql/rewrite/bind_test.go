package rewrite

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const typedSchema = `
	CREATE EXTENSION citext; CREATE EXTENSION intarray; CREATE EXTENSION pg_trgm; CREATE EXTENSION hstore;
	CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE TYPE pair AS (a int, b text); CREATE DOMAIN amount AS numeric;
	CREATE TABLE t (id bigint PRIMARY KEY, small int2, n int, x numeric, price numeric(8, 2), f float8, r float4, o oid, body text, code varchar(9),
		fixed char(3), email citext, j json, jb jsonb, day date, at timestamp, atz timestamptz, span interval, tags text[], ints int[],
		band numrange, words tsvector, m mood, p pair, owed amount, net inet, h hstore, ok bool, u uuid);
	CREATE VIEW renamed AS SELECT id AS k, j AS jb, x AS n, band AS body FROM t`

// The binder may fail to know a type, but the one that it names must be PostgreSQL's.
func TestBinderAgreesWithPostgreSQL(t *testing.T) {
	w := newWorld(t, typedSchema, Options{})
	s := w.open(w.fork(w.root))
	s.must(`SELECT FROM t`)
	operands := append(analysis.ColumnNames(s.branch.catalog.Tables[0]), "'1'", "1", "1.5", "3000000000", "NULL")
	forms := strings.Split(`? = ?; ? + ?; ? - ?; ? || ?; ? @> ?; ? -> ?; ? % ?; coalesce(?, ?); (SELECT ? UNION ALL SELECT ?); ARRAY[?, ?]; nullif(?, ?); `+
		`round(?, ?); date_trunc(?, ?); array_append(?, ?); -?; lower(?); abs(?); length(?); (SELECT sum(?)); (SELECT max(?)); unnest(?); text(?); (?)[1]`, "; ")
	valid, known := 0, 0
	for _, form := range forms {
		for i := range len(operands) * len(operands) {
			if strings.Count(form, "?") == 1 && i >= len(operands) {
				break
			}
			e := strings.Replace(strings.Replace(form, "?", operands[i%len(operands)], 1), "?", operands[i/len(operands)], 1)
			described, err := w.main.conn.Prepare(t.Context(), "", "SELECT "+e+" FROM t", nil)
			if err != nil {
				continue
			}
			valid++
			query := parse("SELECT " + e + " FROM t")
			bound := bind.Bind(query, bind.Scope{Names: s.branch.space.names.Names, Path: []string{"public"}})
			if got := bound.Columns(query.GetSelectStmt())[0].Type; got != nil {
				known++
				want := w.main.must(`SELECT typname FROM pg_type WHERE oid = $1`, fmt.Sprint(described.Fields[0].DataTypeOID))
				require.Equal(t, strings.Replace(want, "amount", "numeric", 1), got.Name.Name, e)
			}
		}
	}
	require.Greater(t, known, valid*8/10)
	t.Logf("%d of %d types are known", known, valid)
}

func TestTypesDecideWhatIsGuarded(t *testing.T) {
	w := newWorld(t, typedSchema+`;
		INSERT INTO t (id, n, x, f, j, band, ints, body, day, owed) VALUES (1, 1, 1, 1, '{}', '[1,2)', '{1}', 'a', '2020-01-01', 1);
		CREATE FUNCTION find(key anyelement) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t WHERE id IN (key, key)); END'`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(`INSERT INTO t (id, n, x, f, j, band, ints, body, day, owed) VALUES (-1, 0, 1e400, 1, '{"a": "\u0000"}', numrange(1e400, NULL), '{NULL}', 'later', '999999-01-01', 1e400)`)

	for _, sql := range []string{
		`SELECT count(*) FROM renamed WHERE jb ->> 'a' IS NULL`,
		`SELECT count(*) FROM renamed WHERE n > 0::float8`,
		`SELECT count(*) FROM renamed WHERE lower(body) > 0::float8`,
		`SELECT count(*) FROM t, LATERAL (SELECT j AS jb) s WHERE s.jb -> 'a' IS NULL`,
		`WITH s (jb) AS (SELECT j FROM t UNION ALL SELECT j FROM t WHERE false) SELECT count(*) FROM s WHERE jb -> 'a' IS NULL`,
		`SELECT count(*) FROM t WHERE ints @> '{1}'`,
		`SELECT count(*) FROM t WHERE owed = f`,
		`SELECT count(*) FROM t WHERE x IN (1, 2::float8)`,
		`SELECT count(*) FROM t WHERE x = ANY (ARRAY[f])`,
		`SELECT count(*) FROM t WHERE CASE x WHEN f THEN true END`,
		`SELECT count(*) FROM t WHERE greatest(day, localtimestamp) IS NOT NULL`,
		`SELECT count(*) FROM (SELECT x FROM t) a JOIN (VALUES (1::float8)) b (x) USING (x)`,
		`SELECT count(*) FROM t WHERE id = 1 OR body = 'later' AND n = (SELECT 1 / (count(*) - 1) FROM t)`,
		`SELECT count(*) FROM t WHERE id = 1 OR body = 'later' AND n = current_setting('search_path')::int`,
		`SELECT find(1)`, `SELECT find(1::oid)`, `SELECT find(1.0)`,
	} {
		for _, s.scope.NoArgs = range []bool{true, false} {
			require.Equal(t, "1", s.outcome(sql), sql)
		}
	}
	// What fails for every row must not wait for one.
	for _, guess := range []string{"later", "other"} {
		require.Equal(t, "22012", s.outcome(`SELECT FROM t WHERE body = $1 AND n = 1 / $2`, guess, "0"))
		require.Equal(t, "2201B", s.outcome(`SELECT FROM t WHERE body = $1 AND body ~ '('`, guess))
	}

	guarded := func(condition string, types ...uint32) bool {
		scope := Scope{}
		for _, oid := range types {
			scope.Types += string(binary.BigEndian.AppendUint32(nil, oid))
		}
		statement, err := s.branch.Rewrite(t.Context(), "SELECT FROM t WHERE "+condition, scope)
		require.NoError(t, err, condition)
		return strings.Contains(statement.SQL, "tine_guard")
	}
	for _, condition := range []string{
		`x = $1`, `owed > 1.5`, `price < f`, `f > 1.5`, `EXISTS (SELECT FROM t other WHERE other.x = t.x)`, `id = ANY ($1)`, `id = $1 AND n = $1`,
		`words @@ websearch_to_tsquery('english', $1)`, `body % $1`, `body ~ '^a+b'`, `code ILIKE '%a%'`, `email = $1`, `lower(body) = lower($1)`,
		`jb ->> 'a' = $1`, `jb @> $1`, `tags && $1`, `band @> 1.0`, `m = 'calm'`, `h ? 'a'`, `net << $1`, `day < atz`, `atz > now() - $1::interval`,
		`coalesce(n, 0) = 1`, `(id, n) > ($1, $2)`, `(p).a = 1`, `id IN (SELECT id / 2 FROM (SELECT 4 AS id OFFSET 0) s LIMIT 1)`,
	} {
		require.False(t, guarded(condition), condition)
	}
	const oid, float8, int4 = 26, 701, 23
	require.True(t, guarded(`id = $1`, oid))
	require.True(t, guarded(`x = $1`, float8))
	require.False(t, guarded(`x = $1`, int4))
}

func TestOnlyKnownFunctionsRun(t *testing.T) {
	w := newWorld(t, `CREATE EXTENSION tablefunc; CREATE EXTENSION dblink; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
		CREATE FUNCTION pivot(text) RETURNS TABLE (a text, b text) AS '$libdir/tablefunc', 'crosstab' LANGUAGE c IMMUTABLE;
		CREATE FUNCTION dump(text, bool, bool, text) RETURNS xml AS 'query_to_xml' LANGUAGE internal IMMUTABLE;
		CREATE FUNCTION configure(text, text, bool) RETURNS text AS 'set_config_by_name' LANGUAGE internal;
		CREATE FUNCTION root(float8) RETURNS float8 AS 'dsqrt' LANGUAGE internal;
		CREATE FUNCTION run(int, text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $2; RETURN 1; END';
		CREATE FUNCTION relay(int, text) RETURNS int LANGUAGE sql RETURN public.run($1, $2);
		CREATE FUNCTION peek(uuid) RETURNS int LANGUAGE sql SECURITY DEFINER RETURN (SELECT count(*) FROM t);
		CREATE FUNCTION add(int, int) RETURNS int LANGUAGE sql RETURN abs($1) + $2;
		CREATE OPERATOR ## (FUNCTION = relay, LEFTARG = int, RIGHTARG = text);
		CREATE OPERATOR ## (FUNCTION = add, LEFTARG = int, RIGHTARG = int);
		CREATE OPERATOR ! (FUNCTION = ts_stat, RIGHTARG = text);
		CREATE CAST (uuid AS int) WITH FUNCTION peek(uuid) AS ASSIGNMENT;
		CREATE AGGREGATE runs(text) (SFUNC = run, STYPE = int, INITCOND = 0);
		CREATE AGGREGATE total(int) (SFUNC = add, STYPE = int, INITCOND = 0)`, Options{})
	s := w.open(w.fork(w.root))
	for _, sql := range []string{
		`SELECT * FROM pivot('')`, `SELECT dump('', true, true, '')`, `SELECT configure('tine.context', '', true)`, `SELECT dblink_exec('')`,
		`SELECT 1 ## 'TABLE t'::text`, `SELECT 1 ## ANY (SELECT ''::text)`, `SELECT ! 'TABLE t'::text`, `SELECT runs('TABLE t')`,
		`SELECT gen_random_uuid()::int`, `INSERT INTO t VALUES (gen_random_uuid())`, `SELECT ('TABLE t'::text).ts_stat`,
		`SELECT oidvectortypes('16384')`, `CREATE TEMP TABLE tmp (n int DEFAULT 1 ## ''::text)`, `DO 'BEGIN PERFORM runs(''''); END'`,
		`DO $$ DECLARE c CURSOR FOR SELECT; BEGIN OPEN c; MOVE RELATIVE 1 ## 'TABLE t'::text FROM c; END $$`,
		`DO 'DECLARE o oid; BEGIN GET DIAGNOSTICS o = PG_ROUTINE_OID; END'`,
	} {
		require.Equal(t, sqlstate.Unsupported, s.outcome(sql), sql)
	}
	require.Equal(t, "2 3 1 1", s.must(`SELECT root(4), 1 ## 2, total(id), (SELECT count(*) FROM normal_rand(1, 0, 1)) FROM t`))
}

func TestAFieldNeverBecomesMainsLaterFunction(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
		CREATE FUNCTION inside() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT t.later FROM t); END'`, Options{})
	s := w.open(w.fork(w.root))
	s.must(`CREATE TEMP TABLE tmp AS SELECT 1 AS id`)
	s.scope.Temp = []string{"tmp"}
	statements := []string{
		`SELECT t.later FROM t`, `SELECT (t).later FROM t`, `SELECT s.later FROM (TABLE t) s`, `SELECT tmp.later FROM tmp`,
		`SELECT c.later FROM pg_am c`, `DELETE FROM tmp WHERE tmp.later = ''`, `SELECT inside()`,
	}
	for _, sql := range statements {
		require.Equal(t, sqlstate.UndefinedColumn, s.outcome(sql), sql)
	}
	w.main.script(`CREATE FUNCTION later(anyelement) RETURNS text LANGUAGE sql AS 'SELECT ''main'''`)
	for _, sql := range statements {
		require.Contains(t, []string{sqlstate.UndefinedColumn, sqlstate.AmbiguousColumn}, s.outcome(sql), sql)
	}
	require.Equal(t, "1", s.must(`SELECT tmp.id FROM tmp GROUP BY tmp.id`))
}
