package rewrite

import (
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

func TestNoValueIsCheckedAgainstMainsRows(t *testing.T) {
	w := newWorld(t, `CREATE TABLE allowed (v text PRIMARY KEY); INSERT INTO allowed VALUES ('a');
		CREATE FUNCTION is_allowed(text) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT $1 IS NULL OR EXISTS (SELECT FROM public.allowed WHERE v = $1)';
		CREATE DOMAIN code AS text CHECK (is_allowed(VALUE)); CREATE TYPE coded AS (c code);
		CREATE TABLE t (id int PRIMARY KEY, codes code[], one coded, n int); INSERT INTO t VALUES (1, '{a}', '(a)'); CREATE VIEW v AS TABLE t`, Options{})
	s := w.open(w.fork(w.root))
	w.main.script(`INSERT INTO allowed VALUES ('later')`)
	for _, sql := range []string{
		`INSERT INTO t VALUES (2, '{later}')`, `INSERT INTO t (one, id) SELECT ROW('later'), 2`, `INSERT INTO v VALUES (2, ARRAY['later'])`, `UPDATE t SET codes[1] = 'later'`,
		`INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET one.c = 'later'`, `MERGE INTO t USING allowed ON true WHEN MATCHED THEN UPDATE SET codes = ARRAY[v]`,
		`SELECT id FROM t WHERE codes @> '{later}'`, `SELECT array_cat(codes, '{later}') FROM t`,
	} {
		require.Equal(t, sqlstate.Unsupported, s.outcome(sql), sql)
	}
	for _, sql := range []string{
		`INSERT INTO t VALUES (2)`, `INSERT INTO t VALUES (3, NULL, DEFAULT, 1)`, `UPDATE t SET n = 2`, `INSERT INTO t SELECT 4, codes, one, n FROM t WHERE id = 1`,
		`ALTER TABLE t ADD luck float8 DEFAULT random()`,
	} {
		s.must(sql)
	}
	block := func(statement string) string {
		return `DO $$ DECLARE r t; o record; v t.codes%TYPE; raw text := '{later}'; BEGIN SELECT * INTO r FROM t WHERE id = 1; SELECT raw AS codes INTO o; ` + statement + `; END $$`
	}
	for _, statement := range []string{`r.codes := raw`, `r.codes := o.codes`, `r.codes[1] := 'later'`, `SELECT raw INTO r.codes`, `r.one := '(later)'`, `v := raw`} {
		require.Equal(t, sqlstate.Unsupported, s.outcome(block(statement)), statement)
	}
	s.must(block(`r.n := 1; o.codes := raw; v := r.codes; r.codes := r.codes; r.codes := NULL; r := r`))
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
