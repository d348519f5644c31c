package postgres_test

import (
	"path/filepath"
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

func TestExplainsAMissingServer(t *testing.T) {
	t.Setenv("TINE_POSTGRES_BIN", t.TempDir())
	config, err := postgrestest.Config(t.TempDir())
	require.NoError(t, err)
	_, err = postgres.Start(t.Context(), config)
	require.ErrorContains(t, err, "correct or unset it")
}
