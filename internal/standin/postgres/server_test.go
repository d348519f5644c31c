package postgres_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

func TestKeepsDataAcrossACrashAndNeedsItsPassword(t *testing.T) {
	ctx := t.Context()
	config, err := postgrestest.Config(filepath.Join(t.TempDir(), "private parent", "db"))
	require.NoError(t, err)
	config.Password, config.Database = `it's \ @:/`, `my "app"`
	delete(config.Settings, "fsync")

	server, err := postgres.Start(ctx, config)
	require.NoError(t, err)
	conn, err := pgx.Connect(ctx, config.URL())
	require.NoError(t, err)
	_, err = conn.Exec(ctx, "BEGIN; CREATE TABLE t AS SELECT 7 AS n; PREPARE TRANSACTION 'x'")
	require.NoError(t, err)
	server.Crash()

	server, err = postgres.Start(ctx, config)
	require.NoError(t, err)
	defer server.Shutdown()
	conn, err = pgx.Connect(ctx, config.URL())
	require.NoError(t, err)
	_, err = conn.Exec(ctx, "COMMIT PREPARED 'x'")
	require.NoError(t, err)
	var n int
	require.NoError(t, conn.QueryRow(ctx, "SELECT n FROM t").Scan(&n))
	require.Equal(t, 7, n)

	config.Password = "wrong"
	_, err = pgx.Connect(ctx, config.URL())
	require.ErrorContains(t, err, "password authentication failed")
}

func TestStartsOnceAKilledServersCheckpointerHasEnded(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	config, err := postgrestest.Config(t.TempDir())
	require.NoError(t, err)
	server, err := postgres.Start(ctx, config)
	require.NoError(t, err)
	conn, err := pgx.Connect(ctx, config.URL())
	require.NoError(t, err)
	var checkpointer int
	require.NoError(t, conn.QueryRow(ctx, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'").Scan(&checkpointer))
	require.NoError(t, syscall.Kill(checkpointer, syscall.SIGSTOP))
	server.Stop(syscall.SIGKILL, time.Minute)
	time.AfterFunc(time.Second, func() { _ = syscall.Kill(checkpointer, syscall.SIGCONT) })

	server, err = postgres.Start(ctx, config)
	require.NoError(t, err)
	server.Crash()
}

func TestStartsThoughAKilledServersIDIsAnothers(t *testing.T) {
	t.Parallel()
	start := func() (postgres.Config, *postgres.Server) {
		config, err := postgrestest.Config(t.TempDir())
		require.NoError(t, err)
		server, err := postgres.Start(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(server.Crash)
		return config, server
	}
	config, killed := start()
	_, other := start()
	killed.Stop(syscall.SIGKILL, time.Minute)
	lock := filepath.Join(config.Dir, "data", "postmaster.pid")
	stored, err := os.ReadFile(lock)
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(stored), "\n")
	require.NoError(t, os.WriteFile(lock, fmt.Appendf(nil, "%d\n%s", other.PID(), rest), 0o600))

	server, err := postgres.Start(t.Context(), config)
	require.NoError(t, err)
	defer server.Crash()
	second, err := postgrestest.Config(config.Dir)
	require.NoError(t, err)
	_, err = postgres.Start(t.Context(), second)
	require.ErrorContains(t, err, "stopped while starting", "a running server keeps its lock")
	require.FileExists(t, lock)
}

func TestExplainsAMissingServer(t *testing.T) {
	t.Setenv("TINE_POSTGRES_BIN", t.TempDir())
	config, err := postgrestest.Config(t.TempDir())
	require.NoError(t, err)
	_, err = postgres.Start(t.Context(), config)
	require.ErrorContains(t, err, "correct or unset it")
}
