package rewrite

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestMainsVersionOfAFunctionNeverRunsForABranchs(t *testing.T) {
	const strict = `CREATE OR REPLACE FUNCTION ok(text) RETURNS bool LANGUAGE sql IMMUTABLE RETURN $1 <> 'bad'`
	w := newWorld(t, `CREATE FUNCTION ok(text) RETURNS bool LANGUAGE sql IMMUTABLE RETURN true;
		CREATE FUNCTION fits(text) RETURNS bool LANGUAGE sql IMMUTABLE RETURN ok($1);
		CREATE DOMAIN word AS text CHECK (fits(VALUE)); CREATE TYPE phrase AS (first word);
		CREATE OPERATOR ### (FUNCTION = fits, RIGHTARG = text);
		CREATE FUNCTION tally(int, text) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 + ok($2)::int;
		CREATE AGGREGATE good(text) (SFUNC = tally, STYPE = int, INITCOND = 0);
		CREATE TABLE t (id int PRIMARY KEY, w word, words word[])`, Options{})
	changer, bystander := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	changer.must(strict)
	uses := []string{`SELECT 'bad'::word`, `SELECT '{bad}'::word[]`, `SELECT '(bad)'::phrase`, `SELECT ### 'bad'::text`, `SELECT good('bad')`}
	for _, sql := range append(uses, `INSERT INTO t (id, words) VALUES (1, '{bad}')`) {
		require.Equal(t, sqlstate.Unsupported, changer.outcome(sql), sql)
		bystander.must(sql)
	}
	require.Equal(t, "23514", changer.outcome(`INSERT INTO t VALUES (1, 'bad')`))
	changer.must(`INSERT INTO t VALUES (1, 'good')`)

	w.main.script(`CREATE OR REPLACE FUNCTION ok(text) RETURNS bool LANGUAGE sql IMMUTABLE RETURN $1 <> 'good'`)
	for _, sql := range uses {
		require.Equal(t, sqlstate.Unsupported, bystander.outcome(sql), sql)
	}
}

func TestAnExplicitCastOfAnyOperandNeverRunsMainsLaterFunction(t *testing.T) {
	const score = `CREATE OR REPLACE FUNCTION score(mood) RETURNS int LANGUAGE sql IMMUTABLE AS `
	w := newWorld(t, `CREATE TYPE mood AS ENUM ('low'); CREATE TABLE t (m mood); INSERT INTO t VALUES ('low');`+score+`'SELECT 1'; CREATE CAST (mood AS int) WITH FUNCTION score;
		CREATE DOMAIN points AS int; CREATE TYPE pair AS (n int); CREATE TABLE single (n int);
		CREATE PROCEDURE take(a int, INOUT b int) LANGUAGE plpgsql AS 'BEGIN b := a; END';
		CREATE FUNCTION plain(m mood) RETURNS int LANGUAGE sql AS 'SELECT m::int'`, Options{})
	s, changer := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	block := func(statement string) string {
		return `DO $$ DECLARE v mood := 'low'; vs mood[] := '{low}'; r record; x int; BEGIN SELECT * INTO r FROM t; ` + statement + `; ASSERT x = 1; END $$`
	}
	uses := []string{`SELECT plain('low')`, `SELECT max(m)::int FROM t`}
	for _, statement := range []string{
		`x := v::int`, `x := r.m::points`, `x := (vs::int[])[1]`, `x := (vs::points[])[1]`, `x := (ARRAY[v]::int[])[1]`, `x := (ARRAY[[v]]::int[])[1][1]`,
		`x := (ROW(v)::pair).n`, `x := (ROW(v)::single).n`, `CALL take(v::int, x)`, `SELECT CAST(v AS int) INTO x FROM t`, `EXECUTE 'SELECT $1::int' INTO x USING v`,
		`IF v::int = 1 THEN x := 1; END IF`, `FOR i IN 1 .. v::int LOOP x := i; END LOOP`,
		`x := unnest(ARRAY[v])::int`, `x := (ARRAY(SELECT unnest(vs)::int + 0))[1]`, `FOR x IN SELECT unnest(vs)::int LOOP END LOOP`,
		`INSERT INTO single VALUES (unnest(vs)::int) RETURNING n INTO x`,
	} {
		uses = append(uses, block(statement))
	}
	for _, sql := range uses {
		s.must(sql)
	}
	changer.must(score + `'SELECT 3'`)
	for _, sql := range uses {
		require.Equal(t, sqlstate.Unsupported, changer.outcome(sql), sql)
	}
	w.main.script(score + `'SELECT 2'`)
	for _, sql := range uses {
		require.Equal(t, sqlstate.Unsupported, s.outcome(sql), sql)
	}
	s.must(block(`x := length(v::text) - 2`))
}

func TestATemporaryTablesDefinitionNeverRunsMainsLaterFunction(t *testing.T) {
	const score = `CREATE OR REPLACE FUNCTION score(mood) RETURNS int LANGUAGE sql IMMUTABLE AS `
	w := newWorld(t, `CREATE TYPE mood AS ENUM ('low');`+score+`'SELECT 1'; CREATE CAST (mood AS int) WITH FUNCTION score AS ASSIGNMENT;
		CREATE TABLE t (m mood, n int GENERATED ALWAYS AS (m::int) STORED)`, Options{})
	s, changer := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	changer.must(score + `'SELECT 3'`)
	definitions := []string{
		`(m mood, n int GENERATED ALWAYS AS (m::int) STORED)`, `(m mood, n int GENERATED ALWAYS AS (m) STORED)`, `(m mood CHECK (m::int = 1))`,
		`(m mood, n int DEFAULT 'low'::mood)`, `(LIKE t INCLUDING ALL)`,
	}
	for i, definition := range definitions {
		s.must(fmt.Sprintf(`CREATE TEMP TABLE t%d %s`, i, definition))
		s.scope.Temp = append(s.scope.Temp, fmt.Sprint("t", i))
		s.must(fmt.Sprintf(`INSERT INTO t%d VALUES ('low')`, i))
		require.Equal(t, sqlstate.Unsupported, changer.outcome(`CREATE TEMP TABLE mine `+definition), definition)
	}
	s.must(`CREATE UNIQUE INDEX ON t0 ((m::int)) WHERE m::int > 0`)
	s.must(`INSERT INTO t0 VALUES ('low') ON CONFLICT ((m::int)) WHERE m::int > 0 DO NOTHING`)
	require.Equal(t, "1", s.must(`SELECT n FROM t0`))
	s.scope.Temp = append(s.scope.Temp, "t0_m_idx")
	s.must(`DROP INDEX t0_m_idx`)
	s.must(`CREATE TEMP TABLE parts (m mood, EXCLUDE ((m::int) WITH =))`)
	s.must(`CREATE TEMP TABLE parted (m mood, n int) PARTITION BY LIST ((m::int + n))`)

	w.main.script(score + `'SELECT 2'`)
	for i, definition := range definitions {
		require.Equal(t, sqlstate.Unsupported, s.outcome(fmt.Sprintf(`INSERT INTO t%d VALUES ('low')`, i)), definition)
	}
	require.Equal(t, sqlstate.Unsupported, s.outcome(`CREATE INDEX ON t1 ((m::int))`))
	require.Equal(t, "1", s.must(`SELECT n FROM t0`))
	s.must(`CREATE TEMP TABLE plain (a text, b int DEFAULT 1, c text GENERATED ALWAYS AS (b::text) STORED)`)
	s.scope.Temp = append(s.scope.Temp, "plain")
	s.must(`INSERT INTO plain VALUES ('a')`)
}

func TestATemporaryColumnsTypeChoosesAmongTheUsersCasts(t *testing.T) {
	const spell = `CREATE OR REPLACE FUNCTION spell(point) RETURNS text LANGUAGE sql IMMUTABLE RETURN `
	w := newWorld(t, spell+`'p'; CREATE CAST (point AS text) WITH FUNCTION spell`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(spell + `'q'`)
	s.must(`CREATE TEMP TABLE mine (n int, p point, spelled text GENERATED ALWAYS AS (n::text) STORED)`)
	require.Equal(t, sqlstate.Unsupported, s.outcome(`CREATE TEMP TABLE other (p point, spelled text GENERATED ALWAYS AS (p::text) STORED)`))
	s.scope.Temp = []string{"mine"}
	s.must(`CREATE INDEX ON mine ((n::text))`)
	require.Equal(t, sqlstate.Unsupported, s.outcome(`CREATE INDEX ON mine ((p::text))`))
}

func TestNoValueIsCheckedAgainstMainsRows(t *testing.T) {
	w := newWorld(t, `CREATE TABLE allowed (v text PRIMARY KEY); INSERT INTO allowed VALUES ('a');
		CREATE FUNCTION is_allowed(text) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT $1 IS NULL OR EXISTS (SELECT FROM public.allowed WHERE v = $1)';
		CREATE DOMAIN code AS text CHECK (is_allowed(VALUE)); CREATE TYPE coded AS (c code);
		CREATE TABLE t (id int PRIMARY KEY, codes code[], one coded, n int); INSERT INTO t VALUES (1, '{a}', '(a)'); CREATE VIEW v AS TABLE t;
		CREATE FUNCTION first_row() RETURNS t LANGUAGE sql AS 'TABLE t LIMIT 1'`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(`INSERT INTO allowed VALUES ('later')`)
	for _, sql := range []string{
		`INSERT INTO t VALUES (2, '{later}')`, `INSERT INTO t (one, id) SELECT ROW('later'), 2`, `INSERT INTO v VALUES (2, ARRAY['later'])`, `UPDATE t SET codes[1] = 'later'`,
		`INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET one.c = 'later'`, `MERGE INTO t USING allowed ON true WHEN MATCHED THEN UPDATE SET codes = ARRAY[v]`,
		`SELECT id FROM t WHERE codes @> '{later}'`, `SELECT array_cat(codes, '{later}') FROM t`,
		`SELECT '(1,{later},,)'::t`, `SELECT ROW(1, '{later}', NULL, 1)::t`, `SELECT * FROM jsonb_populate_record(NULL::t, '{"codes": ["later"]}')`, `SELECT '{"(1,{later},,)"}'::t[]`,
	} {
		require.Equal(t, sqlstate.Unsupported, s.outcome(sql), sql)
	}
	for _, sql := range []string{
		`INSERT INTO t VALUES (2)`, `INSERT INTO t VALUES (3, NULL, DEFAULT, 1)`, `UPDATE t SET n = 2`, `INSERT INTO t SELECT 4, codes, one, n FROM t WHERE id = 1`,
		`SELECT NULL::t, t::t, ROW(t.*)::t, ROW(id, codes, NULL, '1')::t, '{}'::t[], ARRAY[t]::t[] FROM t`, `ALTER TABLE t ADD luck float8 DEFAULT random()`,
	} {
		s.must(sql)
	}
	block := func(statement string) string {
		return `DO $$ DECLARE r t; o record; v t.codes%TYPE; raw text := '{later}'; BEGIN SELECT * INTO r FROM t WHERE id = 1; SELECT raw AS codes INTO o; ` + statement + `; END $$`
	}
	for _, statement := range []string{
		`r.codes := raw`, `r.codes := o.codes`, `r.codes[1] := 'later'`, `SELECT raw INTO r.codes`, `r.one := '(later)'`, `v := raw`,
		`r := ROW(1, raw)`, `r := (1, o.codes, NULL)`, `SELECT 1, raw INTO r`, `SELECT 1, raw INTO o; r := o`, `FOR r IN SELECT 1, raw LOOP END LOOP`, `r := '(1,{later},,,)'`,
		`EXECUTE 'SELECT 1, $1' INTO r USING raw`, `SELECT * INTO r FROM (SELECT 1, raw) q`, `SELECT 1, ARRAY['later'] INTO r`, `SELECT 1, raw INTO o; SELECT o.* INTO r`,
		`DECLARE w t := ROW(1, raw); BEGIN END`, `DECLARE w t.codes%TYPE := raw; BEGIN END`, `v := coalesce(r.codes, '{later}')`, `SELECT codes, raw INTO r.codes, v FROM t`,
		`v := CASE WHEN false THEN v ELSE '{later}' END`, `v := (SELECT raw)`, `DECLARE w t.one%TYPE; BEGIN SELECT 'later' INTO w; END`,
		`r := ROW(1, raw, NULL, NULL, NULL)::t`, `r := jsonb_populate_record(r, '{"codes": ["later"]}')`, `r := '(1,{later},,,)'::t`,
	} {
		require.Equal(t, sqlstate.Unsupported, s.outcome(block(statement)), statement)
	}
	s.must(block(`r.n := 1; o.codes := raw; v := r.codes; r.codes := r.codes; r.codes := NULL; r := r`))
	for _, statement := range []string{
		`SELECT codes INTO v FROM t`, `FOR v IN SELECT codes FROM t LOOP END LOOP`, `SELECT n, codes INTO STRICT r.n, r.codes FROM t WHERE id = 1`, `SELECT codes INTO v FROM public.v`,
		`r.codes := coalesce(r.codes, v)`, `v := CASE WHEN r.id = 1 THEN r.codes END`, `v := (SELECT codes FROM t WHERE id = 1)`, `DECLARE w t.codes%TYPE := r.codes; x t := r; BEGIN END`,
		`r := ROW(r.id, r.codes, r.one, '5')`, `r := NULL`, `r := ROW(r.*)`, `SELECT r.* INTO r`, `SELECT 1 INTO r`, `SELECT * INTO r FROM public.v`, `FOR r IN SELECT t.* FROM t LOOP END LOOP`,
		`UPDATE t SET n = 3 WHERE id = 1 RETURNING * INTO r`, `WITH q AS (TABLE t) SELECT * INTO r FROM q`, `r := (SELECT t FROM t WHERE id = 1)`, `r := first_row()`,
		`SELECT * INTO r FROM first_row()`, `SELECT * INTO o FROM t; SELECT 1, raw INTO o`, `DECLARE c CURSOR FOR TABLE t; BEGIN FOR r IN c LOOP END LOOP; END`,
		`DECLARE a allowed; BEGIN EXECUTE 'TABLE allowed' INTO a; a := ROW(raw); END`, `r.one := r.one`, `r := ROW(r.id, r.codes, NULL, 1, 1)::t`, `r := r::t`,
	} {
		s.must(block(statement))
	}
	require.Equal(t, "1; 4", s.must(`SELECT id FROM t WHERE 'a' = ANY (codes) ORDER BY id`))
}

func TestAKeptTranslationNeverNamesMainsLaterType(t *testing.T) {
	w := newWorld(t, `SET check_function_bodies = off;
		CREATE FUNCTION plain() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN enum_range(NULL::later)::text; END';
		CREATE FUNCTION qualified() RETURNS text LANGUAGE plpgsql AS 'DECLARE v public.later; BEGIN RETURN enum_range(v)::text; END';
		CREATE FUNCTION executed() RETURNS text LANGUAGE plpgsql AS 'DECLARE v text; BEGIN EXECUTE ''SELECT enum_range(NULL::later)::text'' INTO v; RETURN v; END';
		CREATE FUNCTION staged() RETURNS int LANGUAGE plpgsql AS 'DECLARE r staging; BEGIN r.n := 1; RETURN r.n; END'`, Options{})
	s := w.open(w.fork(w.root))
	s.must(`CREATE TEMP TABLE staging (n int)`)
	statements := []string{`SELECT plain()`, `SELECT qualified()`, `SELECT executed()`, `DO 'BEGIN PERFORM NULL::later; END'`}
	for _, made := range []string{``, `CREATE TYPE later AS ENUM ('secret')`} {
		w.main.script(made)
		for _, sql := range statements {
			require.Equal(t, sqlstate.UndefinedObject, s.outcome(sql), sql)
		}
	}
	require.Equal(t, "1", s.must(`SELECT staged()`))
}

func TestMainsFunctionNeverPassesOverABranchsOverload(t *testing.T) {
	w := newWorld(t, `CREATE FUNCTION width(int8) RETURNS int LANGUAGE sql IMMUTABLE RETURN 8;
		CREATE FUNCTION late(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT width($1)';
		CREATE FUNCTION bound(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN width($1);
		CREATE OPERATOR ### (FUNCTION = late, RIGHTARG = int); CREATE OPERATOR @@# (FUNCTION = bound, RIGHTARG = int);
		CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)`, Options{})
	changer, bystander := w.open(w.fork(w.root)), w.open(w.fork(w.root))
	changer.must(`CREATE FUNCTION width(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 4`)
	require.Equal(t, "8", bystander.must(`SELECT ### id FROM t`))
	require.Equal(t, sqlstate.Unsupported, changer.outcome(`SELECT ### id FROM t`))
	require.Equal(t, "4", changer.must(`SELECT late(id) FROM t`))
	require.Equal(t, "8", changer.must(`SELECT @@# id FROM t`))
}
