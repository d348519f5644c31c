package sql

import (
	"context"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

var siblings = flag.Int("siblings", min(16, 2*runtime.NumCPU()), "how many forks run each application at once")

// command runs a stock client against the database at a URL.
func command(ctx context.Context, databaseURL string, args ...string) (string, error) {
	u, err := url.Parse(databaseURL)
	if err != nil {
		return "", err
	}
	password, _ := u.User.Password()
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env = append(client.WithoutAdmin(os.Environ()), "PGHOST="+u.Hostname(), "PGPORT="+u.Port(), "PGUSER="+u.User.Username(),
		"PGPASSWORD="+password, "PGDATABASE="+u.Path[1:], "PGSSLMODE=disable",
		"PYTHONDONTWRITEBYTECODE=1")
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func succeed(t *testing.T, databaseURL string, args ...string) string {
	t.Helper()
	output, err := command(t.Context(), databaseURL, args...)
	require.NoError(t, err, output)
	return output
}

// furnished is what a production database has besides its tables.
const furnished = `CREATE EXTENSION pg_stat_statements; CREATE EXTENSION pg_trgm;
	CREATE FUNCTION longer(text, text) RETURNS text LANGUAGE sql IMMUTABLE STRICT RETURN CASE WHEN length($2) > length($1) THEN $2 ELSE $1 END;
	CREATE AGGREGATE longest(text) (SFUNC = longer, STYPE = text)`

// An application migrates the database at a URL, and tests itself there.
type application func(ctx context.Context, url string) error

func shell(script string) application {
	return func(ctx context.Context, url string) error {
		output, err := command(ctx, url, "sh", "-c", script)
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
}

// TestApplications has each application migrate and test itself on plain
// PostgreSQL, and in sibling forks at once. One fork is then merged.
func TestApplications(t *testing.T) {
	authors := []string{"psql", "-Xc", `CREATE TABLE authors (id serial PRIMARY KEY, name text NOT NULL UNIQUE); INSERT INTO authors (name) VALUES ('ada')`}
	const manage = "python3 testdata/apps/django/manage.py "
	// The first fork, and plain PostgreSQL, do more where that would be slow for all.
	for name, app := range map[string]struct {
		setup      []string
		run, first application
	}{
		"django":        {strings.Fields(manage + "migrate shop 0001"), shell(manage + "test shop"), shell(manage + "migrate && " + manage + "test shop --parallel 2")},
		"sqlalchemy":    {authors, shell("python3 testdata/apps/alchemy.py"), nil},
		"node-postgres": {authors, shell("node testdata/apps/client.js"), nil},
		"libpq":         {authors, libpqApplication, nil},
		"activerecord":  {authors, shell("/usr/bin/ruby testdata/apps/rails/app.rb"), nil},
		"asyncpg":       {authors, shell("/usr/bin/python3 testdata/apps/asyncpg_app.py"), nil},
	} {
		t.Run(name, func(t *testing.T) {
			plain, main := prepare(t, furnished), shared.Branch(t, "main")
			succeed(t, plain, app.setup...)
			succeed(t, main.DatabaseURL(), app.setup...)
			if app.first == nil {
				app.first = app.run
			}
			require.NoError(t, app.first(t.Context(), plain))

			var forks []client.Branch
			for range *siblings {
				forks = append(forks, shared.Fork(t, "main"))
			}
			var running sync.WaitGroup
			for i, fork := range forks {
				run := app.run
				if i == 0 {
					run = app.first
				}
				running.Go(func() { assert.NoError(t, run(t.Context(), fork.Via(i).DatabaseURL())) })
			}
			running.Wait()
			if t.Failed() {
				return
			}
			require.Empty(t, shared.Merge(t, forks[0].Name).Conflicts)
			agree(t, connect(t, plain), connect(t, main.DatabaseURL()), describeSQL)
		})
	}
}

func TestPgbench(t *testing.T) {
	prepare(t, "")
	main := shared.Branch(t, "main")
	succeed(t, main.DatabaseURL(), "pgbench", "--initialize", "--quiet")
	fork := shared.Fork(t, "main")
	for _, protocol := range []string{"simple", "extended", "prepared"} {
		succeed(t, fork.DatabaseURL(), "pgbench", "--no-vacuum", "--client=4", "--transactions=25", "--protocol="+protocol)
	}
	const books = `SELECT (SELECT count(*) FROM pgbench_history), count(DISTINCT sum) FROM (
		SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
		UNION ALL SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT coalesce(sum(delta), 0) FROM pgbench_history) sums`
	require.Equal(t, "0|1\n", succeed(t, main.DatabaseURL(), "psql", "-XAtc", books))
	require.Equal(t, "300|1\n", succeed(t, fork.DatabaseURL(), "psql", "-XAtc", books))
	require.Empty(t, shared.Merge(t, fork.Name).Conflicts)
	require.Equal(t, "300|1\n", succeed(t, main.DatabaseURL(), "psql", "-XAtc", books))
}
