package sqldoor

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// startServer runs a server of the test's own, which it reaches by the second host of a URL.
func startServer(t *testing.T) (postgres.Config, *postgres.Server, *rowstore.Store) {
	config := must(postgrestest.Config(filepath.Join(t.TempDir(), "postgres")))
	config.Settings["fsync"] = "on" // or commit_delay does nothing
	process, err := postgres.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(process.Crash)
	exec(t, connect(t, config.URL()), tables)

	unused := must(postgrestest.Config("")).Listen
	store, err := rowstore.Open(t.Context(), rowstore.Config{URL: strings.Replace(config.URL(), "@", "@"+unused+",", 1), Secret: "secret"})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	require.NoError(t, store.Install(t.Context()))
	return config, process, store
}

func TestUnconfirmedCommitIsNotAcknowledged(t *testing.T) {
	config, _, store := startServer(t)
	door, admin := startDoor(t, Config{Rows: store}), connect(t, config.URL())
	ids := []branch.ID{branch.Main, forkIn(t, store)}
	exec(t, door.connect(t, ids[1]), "DELETE FROM t WHERE id = 3")
	exec(t, admin, "ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	exec(t, admin, "SELECT pg_reload_conf()")
	awaitStandbyRule(t, config)

	for _, id := range ids {
		for _, sql := range []string{
			"UPDATE t SET note = 'x'",
			"BEGIN; UPDATE t SET note = 'y'; COMMIT",
			"SET synchronous_commit = off; SET client_min_messages = error; UPDATE t SET note = 'z'",
			"BEGIN; UPDATE t SET note = 'w'; SET LOCAL synchronous_commit = local; COMMIT",
		} {
			result, ended := door.connect(t, id).PgConn().Exec(t.Context(), sql), make(chan error, 1)
			go func() { ended <- result.Close() }()
			// The door may commit something of its own first, so the first to wait need not be this statement.
			require.Eventually(t, func() bool {
				exec(t, admin, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'")
				return len(ended) > 0
			}, time.Minute, 5*time.Millisecond, sql)
			requireCode(t, sqlstate.OutcomeUnknown, <-ended)
		}
	}
}

func TestAbandonedCommitStaysHiddenUntilAStandbyHasIt(t *testing.T) {
	config, _, store := startServer(t)
	door, admin := startDoor(t, Config{Rows: store}), connect(t, config.URL())
	writer := door.connect(t, branch.Main).PgConn()
	exec(t, admin, "ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	exec(t, admin, "SELECT pg_reload_conf()")
	awaitStandbyRule(t, config)

	writer.Exec(t.Context(), "UPDATE t SET note = 'unreplicated'")
	require.Eventually(t, func() bool {
		return value[bool](t, admin, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type = 'client backend'")
	}, time.Minute, 5*time.Millisecond)
	require.NoError(t, writer.CancelRequest(t.Context()))
	require.NoError(t, writer.Conn().Close())
	for range 40 { // long enough for the door to notice that its client has gone
		require.False(t, value[bool](t, admin, "SELECT count(*) > 0 FROM t WHERE note = 'unreplicated'"))
		time.Sleep(25 * time.Millisecond)
	}
}

func TestCancelAsACommitBeginsLeavesItHidden(t *testing.T) {
	config, _, store := startServer(t)
	door, admin := startDoor(t, Config{Rows: store}), connect(t, config.URL())
	writers := []*pgx.Conn{door.connect(t, branch.Main), door.connect(t, branch.Main), door.connect(t, branch.Main)}
	// Each commit dawdles between its last look for signals and its wait.
	for _, setting := range []string{"commit_delay = 100000", "commit_siblings = 0", "synchronous_standby_names = 'absent'"} {
		exec(t, admin, "ALTER SYSTEM SET "+setting)
	}
	exec(t, admin, "SELECT pg_reload_conf()")
	awaitStandbyRule(t, config)

	for i, writer := range writers {
		name := fmt.Sprint("writer", i)
		exec(t, writer, "SET application_name = "+name)
		writer.PgConn().Exec(t.Context(), fmt.Sprintf("INSERT INTO t VALUES (%d, 'unreplicated')", 100+i))
		require.Eventually(t, func() bool {
			return value[bool](t, admin, "SELECT count(backend_xid) > 0 FROM pg_stat_activity WHERE application_name = $1", name)
		}, time.Minute, time.Millisecond)
		require.NoError(t, writer.PgConn().CancelRequest(t.Context()))
	}
	for range 40 {
		require.False(t, value[bool](t, admin, "SELECT count(*) > 0 FROM t WHERE note = 'unreplicated'"))
		time.Sleep(25 * time.Millisecond)
	}
}

// awaitStandbyRule returns once commits wait for a standby.
func awaitStandbyRule(t *testing.T, config postgres.Config) {
	writer, admin := connect(t, config.URL()), connect(t, config.URL())
	result := writer.PgConn().Exec(t.Context(),
		"DO $$ BEGIN LOOP INSERT INTO serials DEFAULT VALUES; COMMIT; END LOOP; END $$")
	require.Eventually(t, func() bool {
		return value[bool](t, admin, "SELECT count(pg_terminate_backend(pid, 60000)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = $1", writer.PgConn().PID())
	}, time.Minute, 5*time.Millisecond)
	require.Error(t, result.Close())
}

func TestSessionsOutliveTheDatabase(t *testing.T) {
	config, process, store := startServer(t)
	door, id := startDoor(t, Config{Rows: store}), forkIn(t, store)
	resting, writing := door.connect(t, id), door.connect(t, id)
	exec(t, resting, "SET work_mem = '7MB'; UPDATE t SET note = 'kept' WHERE id = 1")
	exec(t, writing, "BEGIN; DELETE FROM t")
	require.Equal(t, "kept", value[string](t, resting, "SELECT note FROM t WHERE id = $1", 1))

	process.Crash()
	process, err := postgres.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(process.Crash)

	refused(t, writing, sqlstate.ConnectionFailure, "COMMIT")
	require.Equal(t, "kept", value[string](t, resting, "SELECT note FROM t WHERE id = $1", 1))
	require.Equal(t, "7MB", value[string](t, resting, "SHOW work_mem"))
}

// The server is told to flush its log seldom, unless a commit asks, so a row's place in the log shows whether one has.
func TestWhatCodeCommitsWithoutWaitingIsFlushed(t *testing.T) {
	config, _, store := startServer(t)
	admin := connect(t, config.URL())
	exec(t, admin, `CREATE TABLE places (place pg_lsn); CREATE TABLE late (LIKE places);
		CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hurry()`)
	door := startDoor(t, Config{Rows: store})
	exec(t, door.connect(t, branch.Main), "SELECT count(*) FROM places") // so the door has read main's code, and does not know the rest
	exec(t, admin, `CREATE TABLE later (command text);
		CREATE FUNCTION obey() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.command; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER obey AFTER INSERT ON later INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION obey();
		CREATE FUNCTION hurried() RETURNS text LANGUAGE sql AS $$ INSERT INTO places VALUES ('0/0');
			INSERT INTO places VALUES (pg_current_wal_insert_lsn()) RETURNING set_config('synchronous_commit', 'off', true) $$;
		CREATE VIEW hurried AS SELECT hurried()`)
	exec(t, admin, "ALTER SYSTEM SET wal_writer_delay = '10s'")
	exec(t, admin, "SELECT pg_reload_conf()")

	const write = "INSERT INTO places VALUES ('0/0'); INSERT INTO places VALUES (pg_current_wal_insert_lsn()); "
	for _, c := range []struct{ sql, code string }{
		{"DO $$ BEGIN " + write + "SET LOCAL synchronous_commit = off; COMMIT; END $$", ""},
		{"DO $$ BEGIN " + write + "SET LOCAL synchronous_commit = off; COMMIT; RAISE 'late'; END $$", "P0001"},
		{write + "INSERT INTO late VALUES (NULL)", ""},
		{"BEGIN; " + write + "INSERT INTO late VALUES (NULL); COMMIT AND CHAIN", ""},
		{"BEGIN; " + write + "DECLARE c CURSOR WITH HOLD FOR SELECT set_config('synchronous_commit', 'off', true); COMMIT", ""},
		{write + "INSERT INTO later VALUES ('SET LOCAL synchronous_commit = off')", ""},
		{write + "INSERT INTO later VALUES ('CLOSE ALL; SET LOCAL synchronous_commit = off')", ""},
		{write + "INSERT INTO later SELECT format('DECLARE c%s CURSOR WITH HOLD FOR TABLE hurried', n) FROM generate_series(1, 9) n", ""},
		{"BEGIN; " + write + "INSERT INTO late VALUES (NULL); COMMIT; BEGIN; SELECT 1 / 0", "22012"},
		{"TABLE hurried", ""},
		{"BEGIN; DECLARE c CURSOR FOR TABLE hurried; FETCH c; COMMIT", ""},
		{"DECLARE c CURSOR WITH HOLD FOR TABLE hurried", ""},
	} {
		require.Equal(t, c.code, sqlstate.Of(door.connect(t, branch.Main).PgConn().Exec(t.Context(), c.sql).Close()), c.sql)
		require.True(t, value[bool](t, admin, "SELECT max(place) < pg_current_wal_flush_lsn() FROM places"), c.sql)
	}
}

func TestPlainCommitsNeedNoSecondAndLeaveNoCursor(t *testing.T) {
	config, _, store := startServer(t)
	admin := connect(t, config.URL())
	exec(t, admin, "CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes INITIALLY DEFERRED)")
	client := startDoor(t, Config{Rows: store}).connect(t, branch.Main)
	const markersSQL = "SELECT count(*) FROM tine.markers"
	before := value[int](t, admin, markersSQL)
	for _, c := range []struct{ sql, code string }{
		{"INSERT INTO nodes VALUES (1, 1)", ""},
		{"INSERT INTO nodes VALUES (1, 1)", "23505"},
		{"INSERT INTO nodes VALUES (2, 9)", "23503"},
		{"BEGIN; INSERT INTO nodes VALUES (2, 9); COMMIT", "23503"},
		{"BEGIN; INSERT INTO nodes VALUES (2, 1); COMMIT AND CHAIN; INSERT INTO nodes VALUES (3, 1); COMMIT", ""},
		{"SET synchronous_commit = off; SET client_min_messages = error; INSERT INTO nodes VALUES (4, 1)", ""},
		{"TABLE nodes", ""},
	} {
		require.Equal(t, c.code, sqlstate.Of(client.PgConn().Exec(t.Context(), c.sql).Close()), c.sql)
		require.Zero(t, value[int](t, client, "SELECT count(*) FROM pg_cursors WHERE is_holdable"), c.sql)
		require.Equal(t, before, value[int](t, admin, markersSQL), c.sql)
	}
	exec(t, client, "DO 'BEGIN DELETE FROM nodes; COMMIT; END'")
	require.Greater(t, value[int](t, admin, markersSQL), before)
}
