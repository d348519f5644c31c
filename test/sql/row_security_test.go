package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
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
