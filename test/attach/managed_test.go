package attach_test

import (
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// ownersURL gives a server's database to the login of a service, and returns that login's URL.
func ownersURL(t *testing.T, url string, managed bool) string {
	superuser, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer superuser.Close(t.Context())
	require.NoError(t, postgres.AddOwner(t.Context(), superuser, managed))
	return strings.Replace(url, "//"+postgres.Login, "//"+postgres.Owner, 1)
}

func TestAManagedDatabaseIsLeftAsItWas(t *testing.T) {
	s := newSite(t)
	config, err := os.ReadFile(s.config)
	require.NoError(t, err)
	owner := ownersURL(t, s.database, true)
	require.NoError(t, os.WriteFile(s.config, []byte(strings.Replace(string(config), s.database, owner, 1)), 0o600))
	s.database = owner
	s.run("psql", owner, "-c", "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
	before := s.dump("--schema-only")

	s.run(s.bin, "attach", "--config", s.config)
	s.startNode()
	require.Contains(t, s.refused("fork", "f"), "add one with 'tine host add'")
	s.run(s.bin, "host", "add", "--no-standby", "rows", ownersURL(t, postgrestest.Start(t), false))
	s.run(s.bin, "fork", "f")
	s.run("psql", s.branch("f").DatabaseURL(), "-c", "INSERT INTO t DEFAULT VALUES")
	s.run(s.bin, "merge", "f")
	s.run(s.bin, "detach")

	require.Equal(t, before, s.dump("--schema-only"))
	require.Equal(t, "2", s.sql("SELECT count(*) FROM t"))
	require.Equal(t, "0", s.sql("SELECT count(*) FROM pg_event_trigger WHERE evtname ~ '^tine'"))
}
