package operate_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

func direct(t *testing.T, url, sql string) (answer string) {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
	require.NoError(t, err)
	for _, row := range results[0].Rows {
		answer += string(row[0])
	}
	return answer
}

// One host is backed up after main, and so has a commit that the restore takes back. The other is not restored at all.
func TestRowHostsAreRestoredAndDetached(t *testing.T) {
	t.Parallel()
	s, ctx := startSite(t), t.Context()
	direct(t, s.database.URL(), createNotes)
	host, err := postgrestest.Config(s.path("host", "database"))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(s.path("host"), 0o700))
	server, err := postgres.Start(ctx, host)
	require.NoError(t, err)
	defer func() { server.Crash() }()
	s.tine("host", "add", "--no-standby", "saved", host.URL())
	other := postgrestest.Start(t)
	s.tine("host", "add", "--no-standby", "retired", other)
	s.tine("fork", "moved", "--host", "retired")
	require.NoError(t, write(ctx, s.branch("moved"), "task", "archived"))
	await(t, "the branch to move", func() bool { return strings.Contains(s.tine("host", "drain", "retired"), " 0 left") })
	s.tine("host", "remove", "retired")
	s.tine("host", "add", "--no-standby", "forgotten", other)
	for _, name := range []string{"saved", "forgotten"} {
		s.tine("fork", name, "--host", name, "--real-databases")
		require.NoError(t, write(ctx, s.branch(name), "task", name))
	}
	inReal := func(sql string) string { return direct(t, s.branch("saved").FailoverDatabaseURL()+"&dbname=test", sql) }
	direct(t, s.branch("saved").FailoverDatabaseURL(), `CREATE DATABASE test`)
	inReal(`CREATE EXTENSION pg_trgm; CREATE TABLE kept AS SELECT 7`)

	file, err := os.Create(s.path("tine.backup"))
	require.NoError(t, err)
	require.NoError(t, s.WriteBackup(ctx, file, func(context.Context) error {
		run := func(args ...string) {
			said, err := exec.Command(args[0], args[1:]...).CombinedOutput()
			require.NoError(t, err, string(said))
		}
		run(s.saveStores("saved")...)
		direct(t, s.database.URL(), `INSERT INTO notes VALUES ('lost', 'lost')`)
		await(t, "the host to pull", func() bool { return direct(t, host.URL(), `SELECT count(*) FROM tine_rows.l1`) == "1" })
		run("sh", "-c", `mkdir "$1/files" "$1/objects"; `+saveStores, "-", s.path("host"), s.path("saved host"), host.URL())
		return nil
	}))
	require.NoError(t, file.Close())
	for _, name := range []string{"saved", "forgotten"} {
		require.NoError(t, write(ctx, s.branch(name), "task", "too late"))
	}

	inReal(`DELETE FROM kept`)

	s.destroy(0, 1, 2)
	s.restoreStores("saved")
	server.Crash()
	host.Dir = s.path("saved host", "database")
	server, err = postgres.Start(ctx, host)
	require.NoError(t, err)
	s.startFounders("--restore", file.Name())
	requireNote(t, s.branch("saved"), "task", "saved")
	require.Equal(t, "7", inReal(`TABLE kept`))
	direct(t, s.database.URL(), `INSERT INTO notes VALUES ('found', 'found')`)
	s.tine("fork", "afresh", "--host", "saved")
	require.Equal(t, "found", direct(t, s.branch("afresh").FailoverDatabaseURL(), `SELECT note FROM notes`))

	await(t, "status to say why", func() bool { return strings.Contains(s.tine("host", "list"), "not from the backup") })
	_, err = read(ctx, s.branch("forgotten"), "task")
	require.ErrorContains(t, err, "not from the backup")
	s.tine("host", "remove", "forgotten", "--lost", "--discard")

	// What a retired host left on main's server is in the backup, and a new host can copy it.
	s.tine("host", "add", "--no-standby", "new", postgrestest.Start(t))
	s.tine("fork", "far", "--from", "moved", "--host", "new")
	for _, name := range []string{"far", "moved"} {
		requireNote(t, s.branch(name), "task", "archived")
		s.tine("discard", name)
	}

	s.refuses("would be lost in saved", "detach")
	merge, err := s.Merge(ctx, api.MergeRequest{Branch: "saved"})
	require.NoError(t, err)
	require.True(t, merge.Landed)
	s.refuses("would be lost in saved", "detach")
	direct(t, s.branch("saved").FailoverDatabaseURL(), `DROP DATABASE test`)
	s.tine("detach")
	require.Empty(t, direct(t, host.URL(), `SELECT datname FROM pg_database WHERE datname ^@ 'tine_' UNION ALL SELECT rolname FROM pg_roles WHERE rolname ^@ 'tine_'`))
	require.Equal(t, "foundsaved", direct(t, s.database.URL(), `SELECT note FROM notes ORDER BY 1`))
	for _, url := range []string{s.database.URL(), host.URL()} {
		require.Empty(t, direct(t, url, `SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tine'`))
	}
}
