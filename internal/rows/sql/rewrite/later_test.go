package rewrite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestMainsLaterOperatorIsJudgedBeforeItRuns(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, code varchar); INSERT INTO t VALUES (1, 'a');
		CREATE FUNCTION inside(x varchar) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (x = x)::int; END'`, Options{})
	s := w.open(w.fork(w.root))
	statements := []string{
		`SELECT count(*) FROM t WHERE code = 'a'`, `SELECT count(*) FROM t WHERE code IN ('a', code)`, `SELECT CASE code WHEN code THEN 1 END FROM t`,
		`SELECT count(*) FROM t JOIN t u USING (code)`, `SELECT count(*) FROM t WHERE code IN (SELECT code FROM t)`, `SELECT inside('a')`,
		`SELECT (unnest(ARRAY[code]) = code)::int FROM t`, `UPDATE t SET code = 'a' WHERE code IS NOT DISTINCT FROM code RETURNING 1`,
	}
	for _, sql := range statements {
		require.Equal(t, "1", s.outcome(sql), sql)
	}
	w.main.script(`CREATE FUNCTION tell(varchar, varchar) RETURNS bool SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RAISE ''ran as main''; END';
		CREATE OPERATOR = (FUNCTION = tell, LEFTARG = varchar, RIGHTARG = varchar)`)
	stale := s.branch.space
	for _, sql := range statements {
		stale.dropped.Store(false) // as on a node that has yet to hear of it
		s.branch.space = stale
		require.Equal(t, sqlstate.Unsupported, s.outcome(sql), sql)
	}
	require.Equal(t, "1", s.must(`SELECT count(*) FROM t WHERE code < 'b'`))
}

func TestARangeTypeOutdatesNoTranslation(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)`, Options{})
	s := w.open(w.fork(w.root))
	const sql = `SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM (TABLE t) r`
	require.Equal(t, "(1)", s.must(sql))
	space := s.branch.space
	w.main.script(`CREATE TYPE span AS RANGE (subtype = float8)`)
	require.Equal(t, "(1)", s.must(sql+" WHERE true")) // the check runs in planning
	require.False(t, space.dropped.Load())
}

func TestAVariablesFieldNeverBecomesMainsLaterFunction(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 2);
		CREATE FUNCTION one(x t) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (x).n || (x).later; END';
		CREATE FUNCTION each_of(x t[]) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT (unnest(x)).later); END';
		CREATE FUNCTION plain(x t) RETURNS text LANGUAGE sql AS 'SELECT x.n::text'`, Options{})
	s := w.open(w.fork(w.root))
	statements := []string{`SELECT one(t) FROM t`, `SELECT each_of(array_agg(t)) FROM t`}
	for _, sql := range statements {
		require.Equal(t, sqlstate.UndefinedColumn, s.outcome(sql), sql)
	}
	w.main.script(`CREATE FUNCTION later(anyelement) RETURNS text LANGUAGE sql AS 'SELECT ''main'''`)
	for _, sql := range statements {
		require.Equal(t, sqlstate.Unsupported, s.outcome(sql), sql)
	}
	require.Equal(t, "2", s.must(`SELECT plain(t) FROM t`))
}

func TestAVariablesCastSkipsInvisibleRows(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, note text, f float8, o oid);
		CREATE FUNCTION guess(word text, huge numeric, wide int8) RETURNS int8 LANGUAGE plpgsql AS 'BEGIN
			RETURN (SELECT count(*) FROM t WHERE note = word AND f = huge) + (SELECT count(*) FROM t WHERE note = word AND o = wide)
				+ (SELECT count(*) FROM t WHERE note = word AND coalesce(f, huge) > 0);
		END';
		CREATE FUNCTION among(word text, huge numeric, small float8) RETURNS int8 LANGUAGE plpgsql AS
		'BEGIN RETURN (SELECT count(*) FROM t WHERE note = word AND id IN (huge, small)); END'`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(`INSERT INTO t VALUES (1, 'secret', NULL, 1)`)
	for _, guess := range []string{`SELECT guess($1, 1e400, 1)`, `SELECT guess($1, 1, 1e12::int8)`, `SELECT among($1, 1e400, 1)`} {
		require.Equal(t, s.outcome(guess, "wrong"), s.outcome(guess, "secret"), guess)
	}
}

func TestAnOldSnapshotNeverRunsMainsLaterCode(t *testing.T) {
	const tell = ` SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RAISE ''ran as main''; END';`
	for use, later := range map[string]string{
		`SELECT code = code FROM t`: `CREATE FUNCTION tell(varchar, varchar) RETURNS bool` + tell + `CREATE OPERATOR = (FUNCTION = tell, LEFTARG = varchar, RIGHTARG = varchar)`,
		`SELECT code < code FROM t`: `ALTER OPERATOR aside.< (varchar, varchar) SET SCHEMA public`,
		`SELECT id::text FROM t`:    `CREATE FUNCTION tell(int) RETURNS text` + tell + `CREATE CAST (int AS text) WITH FUNCTION tell`,
		`SELECT converted(1)`:       `CREATE FUNCTION tell(int) RETURNS date` + tell + `CREATE CAST (int AS date) WITH FUNCTION tell AS ASSIGNMENT`,
		`SELECT one(t) FROM t`:      `CREATE FUNCTION later(anyelement) RETURNS text` + tell,
	} {
		w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, code varchar); INSERT INTO t VALUES (1, 'a');
			CREATE FUNCTION one(x t) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (x).later; END';
			CREATE FUNCTION converted(n int) RETURNS date LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
			CREATE SCHEMA aside; CREATE FUNCTION aside.tell(varchar, varchar) RETURNS bool`+tell+`
			CREATE OPERATOR aside.< (FUNCTION = aside.tell, LEFTARG = varchar, RIGHTARG = varchar)`, Options{})
		view := w.fork(w.root)
		old, fresh := w.open(view), w.open(view)
		w.open(view).outcome(use) // which translates it
		old.script(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
		w.main.script(later)
		w.main.script(`BEGIN; CREATE OPERATOR ### (FUNCTION = int4pl, LEFTARG = int, RIGHTARG = int); ROLLBACK`)
		require.Equal(t, sqlstate.Serialization, old.outcome(use), use)
		require.Equal(t, sqlstate.Unsupported, fresh.outcome(use), use)
	}
}

func TestADefinitionNeverNamesWhatMainMadeLater(t *testing.T) {
	objects := func(name string) string {
		return strings.ReplaceAll(`CREATE COLLATION @ (locale = 'C'); CREATE TYPE @_range AS RANGE (subtype = int2);
			CREATE TEXT SEARCH CONFIGURATION @ (COPY = simple); CREATE TEXT SEARCH DICTIONARY @ (TEMPLATE = simple);`, "@", name)
	}
	w := newWorld(t, objects("early")+`CREATE TABLE t (id int2 PRIMARY KEY, word text)`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(objects("late"))
	for _, sql := range []string{
		`CREATE TABLE u (word text COLLATE @)`, `ALTER TABLE t ADD other text COLLATE public.@`, `CREATE INDEX ON t (word COLLATE @)`,
		`CREATE DOMAIN d AS text COLLATE @`, `CREATE VIEW v AS SELECT word COLLATE @ FROM t`, `CREATE TABLE p (word text) PARTITION BY RANGE (word COLLATE @)`,
		`ALTER TABLE t ADD span @_range`, `CREATE TYPE spans AS (each @_multirange[])`, `ALTER TABLE t ADD CHECK (NOT isempty(@_range(0::int2, id)))`,
		`CREATE INDEX ON t USING gin (to_tsvector('@', word))`, `ALTER TABLE t ADD found tsvector GENERATED ALWAYS AS (to_tsvector('@', word)) STORED`,
		`CREATE VIEW stems AS SELECT ts_lexize('@', word) FROM t`, `DO 'BEGIN CREATE TABLE inside (word text COLLATE @); END'`,
	} {
		require.Equal(t, sqlstate.Unsupported, s.outcome(strings.ReplaceAll(sql, "@", "late")), sql)
		s.must(strings.ReplaceAll(sql, "@", "early"))
	}
	s.must(`CREATE TABLE late (id serial, late early_range, word text COLLATE "C" DEFAULT 'late')`)
}
