package sql

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// local matches what differs between any two databases: owners, pg_dump's random key, and the number with which Debian's 15.20 stamps each column.
var local = regexp.MustCompile(`tine_branch_\w+|pg_attver=\d+|pg_database_owner|postgres|forker|(?m:^\\(un)?restrict .*)`)

// TestIntrospection looks at a fork three times: fresh, after main's schema has
// moved on, and after a migration of its own.
func TestIntrospection(t *testing.T) {
	read := func(name string) string {
		text, err := os.ReadFile("testdata/introspection/" + name)
		require.NoError(t, err)
		return string(text)
	}
	setup := read("schema.sql")
	if len(shared.Plan.Databases()) == 1 { // a row host's catalogs leave these out
		setup += read("unhosted.sql")
	}
	plainURL := prepare(t, setup)
	forkURL := shared.Fork(t, "main").DatabaseURL()
	compare := func(t *testing.T) {
		plain, fork := connect(t, plainURL), connect(t, forkURL)
		for _, statement := range sqltext.Split(nil, read("queries.sql"), false) {
			agree(t, plain, fork, statement.Text)
		}
		for _, args := range [][]string{
			{"psql", "-XA", "--file=testdata/introspection/commands.psql"},
			{"pg_dump", "--schema-only", "--no-owner", "--no-privileges"},
		} {
			output, err := command(t.Context(), forkURL, args...)
			if assert.NoError(t, err, output) {
				same(t, fork, args[0], local.ReplaceAllString(succeed(t, plainURL, args...), ""), local.ReplaceAllString(output, ""))
			}
		}
	}

	t.Run("fresh", compare)

	main := connect(t, shared.Plan.DatabaseURL())
	for _, s := range []*session{main, connect(t, plainURL)} {
		s.must(`CREATE TABLE later (id int)`)
	}
	forkURL = shared.Fork(t, "main").DatabaseURL()
	main.must(`ALTER TABLE customers RENAME TO clients; DROP TABLE later; ALTER TABLE orders ADD secret int; CREATE INDEX ON orders (secret)`)
	t.Run("behind main", compare)

	for _, url := range []string{plainURL, forkURL} {
		connect(t, url).must(read("migration.sql"))
	}
	t.Run("migrated", compare)

	// Each step is a layer over the last copy of the catalogs, and enough of them make a new one.
	plain, fork := connect(t, plainURL), connect(t, forkURL)
	for _, step := range sqltext.Split(nil, read("steps.sql"), false) {
		require.True(t, agree(t, plain, fork, step.Text))
		require.True(t, agree(t, plain, fork, read("references.sql")), step.Text)
	}
	t.Run("step by step", compare)
}
