package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A definer that keeps its caller's search_path runs the caller's code, as a domain named text is enough to show.
func TestEveryDefinerOfTinesFixesItsSearchPath(t *testing.T) {
	prepare(t, `CREATE TABLE parent (id serial PRIMARY KEY, gone int); CREATE TABLE child (parent int REFERENCES parent); INSERT INTO parent VALUES (0, 1)`)
	main, fork := connect(t, shared.Plan.DatabaseURL()), connect(t, shared.Fork(t, "main").DatabaseURL())
	main.must(`ALTER TABLE parent DROP gone`)
	fork.must(`INSERT INTO parent VALUES (DEFAULT, 2); INSERT INTO child VALUES (0); DELETE FROM child; SELECT count(*) FROM pg_class`)

	const definers = `SELECT p.oid::regprocedure::text FROM pg_proc p JOIN pg_roles r ON r.oid = proowner
		WHERE prosecdef AND pronamespace::regnamespace::text ~ '^tine(_|$)' AND NOT starts_with(rolname, 'tine_branch')`
	require.Subset(t, main.column(definers), []string{"tine.before_ddl()", "tine_run.gate()"})
	require.Empty(t, main.column(definers+` AND (proconfig @> '{"search_path=pg_catalog, pg_temp"}') IS NOT TRUE`))
}
