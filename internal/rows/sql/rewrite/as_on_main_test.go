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
