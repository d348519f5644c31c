package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func TestAForksExtensionIsItsOwnUntilItLands(t *testing.T) {
	prepare(t, stock)
	const use, listed = `SELECT length(digest(unaccent('é'), 'sha256'))`, `SELECT count(*) FROM pg_extension WHERE extname IN ('pgcrypto', 'unaccent')`
	const create = `CREATE EXTENSION pgcrypto; CREATE EXTENSION unaccent`
	main, fork, sibling, taker := shared.Branch(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	change(t, fork, create)
	requireRows(t, fork, use, "(32)")
	requireRows(t, shared.Fork(t, fork.Name), use, "(32)")
	for _, url := range []string{main.DatabaseURL(), sibling.DatabaseURL()} {
		s := connect(t, url)
		require.Contains(t, s.outcome(use), "42883")
		require.Equal(t, []string{"0"}, s.column(listed))
		require.Equal(t, []string{"0"}, s.column(`SELECT count(*) FROM pg_proc WHERE proname = 'gen_salt'`))
	}
	require.Contains(t, connect(t, sibling.DatabaseURL()).outcome(`SELECT tine_lent_pgcrypto.tine__digest('a', 'md5')`), "3F000")
	requireRows(t, sibling, `SELECT to_tsvector('simple', 'a')`, "('a':1)")
	require.NotContains(t, succeed(t, shared.Plan.DatabaseURL(), "pg_dump", "--schema-only"), "tine_lent")
	require.Contains(t, succeed(t, fork.DatabaseURL(), "pg_dump", "--schema-only"), "CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA public")

	lines, _ := conflictsOf(t, fork, branch.MergeOptions{})
	require.Empty(t, lines)
	requireRows(t, main, use, "(32)")
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, Into: taker.Name})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	reply, err = shared.Client.Merge(t.Context(), api.MergeRequest{Branch: "main", Into: fork.Name})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	change(t, fork, `ALTER TABLE stock ADD hash bytea DEFAULT digest('a', 'md5')`)
	lands(t, fork)
	requireRows(t, fork, use, "(32)")
	requireRows(t, taker, use, "(32)")
}

func TestAnIndexOfAFunctionLandsOnlyOnAnOrdinaryRolesTable(t *testing.T) {
	const ordinary = roles + `GRANT CREATE ON SCHEMA public TO keeper; ALTER TABLE stock OWNER TO keeper;`
	const refused = "schema constraint index by_f"
	function := func(body string) string {
		return `CREATE OR REPLACE FUNCTION f(n int) RETURNS int IMMUTABLE ` + body + `;`
	}
	const index, plain = `CREATE INDEX by_f ON stock (f(price))`, `LANGUAGE plpgsql AS 'BEGIN RETURN n; END'`
	cases := []mergeCase{
		{name: "a function of a trusted owner's, replaced", setup: ordinary + function(`LANGUAGE sql RETURN 1`) + `ALTER FUNCTION f OWNER TO postgres`,
			ours: function(plain) + index, conflict: refused},
		{name: "a superuser's table beside an ordinary role's", setup: ordinary + `CREATE TABLE other (id int PRIMARY KEY)`,
			ours: function(plain) + `ALTER TABLE stock ADD note text; CREATE INDEX by_f ON other (f(id))`, conflict: refused},
		{name: "where new functions go to a superuser", setup: ordinary + `SET ROLE postgres; CREATE TABLE a (id int); CREATE TABLE b (id int); RESET ROLE`,
			ours: function(plain) + `CREATE INDEX by_f ON stock ((price + f(1)))`, conflict: refused},
		{name: "unmarked", setup: ordinary, query: `SELECT count(*) FROM pg_indexes WHERE indexname = 'by_f'`, want: "(1)",
			ours: `CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT abs($1);';` + index},
	}
	for name, body := range map[string]string{
		"SQL":               `LANGUAGE sql AS $$ SELECT length(replace(lower($1::text), '-', '_')) WHERE n IS DISTINCT FROM 0 $$`,
		"PL/pgSQL":          plain,
		"a table":           `LANGUAGE sql AS 'SELECT max(id) FROM public.stock'`,
		"a hidden FROM":     `LANGUAGE sql AS 'SELECT (SELECT a.is distinct FROM (SELECT 1 AS is) a)'`,
		"a setting":         `LANGUAGE sql AS $$ SELECT length(current_setting('work_mem')) $$`,
		"a call as a field": `LANGUAGE sql AS $$ SELECT length(('work_mem'::text).current_setting) $$`,
		"a text":            `LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT 1'; RETURN n; END $$`,
		"a definer":         `SECURITY DEFINER LANGUAGE sql AS 'SELECT 1'`,
		"a path":            `LANGUAGE sql SET search_path = "$user" AS 'SELECT abs(n)'`,
		"a stable callee":   `LANGUAGE sql AS 'SELECT length(now()::text)'`,
		"two statements":    `LANGUAGE sql AS 'SELECT 1; SELECT n'`,
		"a volatile callee": `LANGUAGE sql AS 'SELECT (0 * random())::int'`,
	} {
		cases = append(cases, mergeCase{name: name + " on a superuser's", ours: function(body) + index, conflict: refused})
	}
	for name, body := range map[string]string{
		"a formula":        `LANGUAGE sql AS $$ SELECT CASE WHEN n > 0 THEN length(replace(lower($1::text), '-', '_')) ELSE 0 END $$`,
		"a parsed formula": `LANGUAGE sql STRICT RETURN coalesce(n % 8, 0)`,
	} {
		cases = append(cases, mergeCase{name: name + " on a superuser's", ours: function(body) + index, query: `SELECT f(10) FROM pg_indexes WHERE indexname = 'by_f'`, want: "(2)"})
	}
	cases = append(cases, mergeCase{name: "a formula with a namesake", conflict: refused,
		ours: `CREATE FUNCTION abs(int, int) RETURNS int LANGUAGE sql RETURN 1;` + function(`LANGUAGE sql AS 'SELECT abs(n)'`) + index})
	cases = append(cases, mergeCase{name: "on an ordinary role's", setup: ordinary, want: "(keeper,10)",
		ours:  function(`LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT 1'; RETURN n; END $$`) + index,
		query: `SELECT proowner::regrole, f(10) FROM pg_proc, pg_indexes WHERE oid = 'f'::regproc AND indexname = 'by_f'`})
	for i := range cases {
		cases[i].mainOnly, cases[i].theirs = true, `SELECT`
	}
	playMergeCases(t, stock, cases)

	t.Run("one that a planner would fold", func(t *testing.T) {
		prepare(t, stock+ordinary)
		fork := shared.Fork(t, "main")
		change(t, fork, function(plain)+`CREATE INDEX by_f ON stock ((price + f(1)))`)
		_, conflicts := conflictsOf(t, fork, branch.MergeOptions{})
		require.Len(t, conflicts, 1)
		require.Contains(t, conflicts[0].Detail, "with constant arguments")
	})
}

func TestDefaultPrivilegesLandWithWhatFollowsThem(t *testing.T) {
	const migration = `CREATE SCHEMA other; CREATE TABLE other.earlier (id int);
		ALTER DEFAULT PRIVILEGES IN SCHEMA other GRANT SELECT, UPDATE ON TABLES TO reader; ALTER DEFAULT PRIVILEGES IN SCHEMA other, public GRANT USAGE ON SEQUENCES TO reader;
		ALTER DEFAULT PRIVILEGES FOR ROLE keeper IN SCHEMA other GRANT DELETE ON TABLES TO reader; ALTER DEFAULT PRIVILEGES IN SCHEMA other REVOKE UPDATE ON TABLES FROM reader;
		CREATE TABLE other.later (id serial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE other.part PARTITION OF other.later DEFAULT;
		CREATE VIEW other.shown AS SELECT 1; CREATE TABLE elsewhere (id serial)`
	plain, fork := prepare(t, roles+`GRANT keeper TO CURRENT_USER`), shared.Fork(t, "main")
	connect(t, plain).must(migration)
	change(t, fork, migration)
	require.Contains(t, connect(t, fork.DatabaseURL()).outcome(`ALTER DEFAULT PRIVILEGES IN SCHEMA absent GRANT SELECT ON TABLES TO reader`), "3F000")
	require.NotContains(t, dumped(t, shared.Plan.DatabaseURL()), "DEFAULT PRIVILEGES")
	merged, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(60.0)})
	require.NoError(t, err)
	require.True(t, merged.Landed, "%s", merged.Conflicts)
	require.Equal(t, dumped(t, plain), dumped(t, shared.Plan.DatabaseURL()))
	reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: merged.ID})
	require.NoError(t, err)
	require.Len(t, reply.Conflicts, 1)
	require.Equal(t, "default privileges", reply.Conflicts[0].Key)
}
