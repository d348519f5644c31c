package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

// Owners and roles are in no description, and a change of a role fires no trigger.
func TestAForkKnowsWhomRowSecurityBindsAtItsInstant(t *testing.T) {
	prepare(t, `CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1); CREATE VIEW seen AS TABLE notes; GRANT SELECT ON notes TO PUBLIC`)
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`DROP ROLE IF EXISTS rls_viewer; CREATE ROLE rls_viewer; ALTER VIEW seen OWNER TO rls_viewer`)
	first := shared.Fork(t, "main")
	read := func(url string) string { return connect(t, url).outcome(`TABLE seen`) }
	whole := read(first.DatabaseURL())

	var unbound client.Branch
	for _, step := range []struct {
		change string
		bound  bool
	}{
		{`ALTER TABLE notes ENABLE ROW LEVEL SECURITY`, true},
		{`ALTER ROLE rls_viewer BYPASSRLS`, false},
		{`ALTER ROLE rls_viewer NOBYPASSRLS`, true},
		{`REASSIGN OWNED BY rls_viewer TO CURRENT_USER`, false},
		{`ALTER VIEW seen OWNER TO rls_viewer`, true},
	} {
		main.must(step.change)
		fork := shared.Fork(t, "main")
		got := read(fork.DatabaseURL())
		if step.bound {
			require.Contains(t, got, "0A000", step.change)
		} else {
			require.Equal(t, whole, got, step.change)
			unbound = fork
		}
	}
	require.Equal(t, whole, read(first.DatabaseURL()))

	for _, fork := range []client.Branch{first, unbound} { // the second lacks nothing but the owner
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: "main", Into: fork.Name})
		require.NoError(t, err)
		require.Empty(t, reply.Conflicts)
		require.Contains(t, read(fork.DatabaseURL()), "0A000")
	}
	require.Contains(t, connect(t, first.DatabaseURL()).outcome(`SELECT count(*) FROM notes`), "1")
}

func TestRowSecurityThatAForkEnablesBindsOtherOwners(t *testing.T) {
	prepare(t, roles+`CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1); GRANT SELECT ON notes TO PUBLIC;
		CREATE VIEW own AS TABLE notes; CREATE VIEW others AS TABLE notes; ALTER VIEW others OWNER TO reader;
		CREATE FUNCTION counted() RETURNS int8 SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM notes'; ALTER FUNCTION counted OWNER TO reader`)
	fork, sibling := shared.Fork(t, "main"), shared.Fork(t, "main")
	bound := func(b client.Branch, want bool) {
		s := connect(t, b.DatabaseURL())
		require.Equal(t, []string{"1"}, s.column(`TABLE own`))
		for _, query := range []string{`TABLE others`, `SELECT counted()`} {
			if want {
				require.Contains(t, s.outcome(query), "0A000", query)
			} else {
				require.Equal(t, []string{"1"}, s.column(query))
			}
		}
	}
	bound(fork, false)
	change(t, fork, `ALTER TABLE notes ENABLE ROW LEVEL SECURITY`)
	bound(fork, true)
	bound(shared.Fork(t, fork.Name), true)
	bound(sibling, false)
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, Into: sibling.Name})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	bound(sibling, true)
	change(t, sibling, `ALTER TABLE notes DISABLE ROW LEVEL SECURITY`)
	bound(sibling, false)
}

func TestPoliciesMergeOneByOne(t *testing.T) {
	const policies = `SELECT policyname, qual FROM pg_policies WHERE schemaname = 'public'`
	playMergeCases(t, stock+`ALTER TABLE stock ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON stock USING (shelf = 7);`, []mergeCase{
		{name: "one on each side", ours: `CREATE POLICY a ON stock USING (true)`, theirs: `CREATE POLICY b ON stock USING (false); DROP POLICY own ON stock`, query: policies, want: "(a,true) (b,false)"},
		{name: "both change one", ours: `ALTER POLICY own ON stock USING (true)`, theirs: `ALTER POLICY own ON stock USING (false)`,
			conflict: "schema both_changed policy own", take: branch.Ours, query: policies, want: "(own,true)"},
		{name: "a column beside the target's change", ours: `ALTER TABLE stock ADD n int`, theirs: `ALTER POLICY own ON stock USING (false)`, query: policies, want: "(own,false)"},
		{name: "a rewrite beside the target's change", ours: `ALTER TABLE stock ALTER price TYPE text USING price || '!'`, theirs: `ALTER POLICY own ON stock USING (false)`, query: policies, want: "(own,false)"},
		{name: "the target renames the table", ours: `DROP POLICY own ON stock; CREATE POLICY a ON stock USING (true)`, theirs: `ALTER TABLE stock RENAME TO goods`, query: policies, want: "(a,true)"},
		{name: "the source renames a column", ours: `ALTER TABLE stock RENAME price TO cost`, theirs: `DROP POLICY own ON stock; CREATE POLICY a ON stock USING (price > 1)`, query: policies, want: `(a,"(cost > 1)")`},
		{name: "a name has passed on", ours: `CREATE POLICY a ON stock USING (price > 1)`, theirs: `ALTER TABLE stock RENAME price TO was; ALTER TABLE stock ADD price int`, conflict: "schema both_changed policy a"},
		{name: "statistics that call a function", mainOnly: true, theirs: `SELECT`, conflict: "schema constraint statistics s",
			ours: `CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT max(id) FROM stock'; CREATE STATISTICS s ON f(price) FROM stock`},
	})
}
