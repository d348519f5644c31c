package sqldoor

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/setting"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestEveryWayToSetMemoryIsCapped(t *testing.T) {
	door := startDoor(t, Config{})
	const show = "SELECT current_setting('work_mem')"
	for _, sql := range []string{
		"SET work_mem = '64GB'",
		"SET work_mem = 2000000000",
		`SET "Work_Mem" TO 1.5e9`,
		"BEGIN; SET LOCAL work_mem = '1 TB'",
		"SELECT set_config('work_' || 'mem', '1TB', false)",
		"DO $$ BEGIN SET work_mem = '1TB'; END $$",
		"DO $$ BEGIN EXECUTE format('SET work_mem = %L', '1TB'); END $$",
		"CREATE FUNCTION f() RETURNS void LANGUAGE sql AS $$ SET work_mem = '1TB' $$; SELECT f()",
	} {
		conn := door.connect(t, fork(t))
		exec(t, conn, sql)
		require.Equal(t, "64MB", value[string](t, conn, show), sql)
	}

	conn := connect(t, door.url(fork(t))+"&options=-c%20work_mem%3D1TB&hash_mem_multiplier=1000&temp_buffers=1TB")
	require.Equal(t, "64MB 4 8MB", value[string](t, conn, show+" || ' ' || current_setting('hash_mem_multiplier') || ' ' || current_setting('temp_buffers')"))

	conn = door.connect(t, fork(t))
	exec(t, conn, "CREATE FUNCTION g() RETURNS text LANGUAGE sql SET work_mem = '1TB' SET temp_buffers = '1TB' AS $$ "+show+" || current_setting('temp_buffers') $$")
	require.Equal(t, "64MB8MB", value[string](t, conn, "SELECT g()"))
	exec(t, conn, "SET temp_buffers = '1TB'; SELECT set_config('temp_buffers', '1TB', false)")
	require.Equal(t, "8MB", value[string](t, conn, "SHOW temp_buffers"))
	for _, sql := range []string{"SET sort_mem = '1TB'", "SET temp_file_limit = -1", "SELECT set_config('temp_file' || '_limit', '-1', false)"} {
		refused(t, conn, sqlstate.Denied, sql)
	}
	_, err := conn.Exec(t.Context(), "UPDATE pg_settings SET setting = '1TB' WHERE name = 'work_mem'")
	require.Error(t, err)
	require.Equal(t, "4MB", value[string](t, conn, show))
}

func TestEverySettingOfTheServerIsClassed(t *testing.T) {
	rows, _ := connect(t, plain.URL()).Query(t.Context(), "SELECT lower(name) FROM pg_settings WHERE context = 'user' AND name NOT LIKE '%.%'")
	refused := []string{
		"debug_logical_replication_streaming", "debug_pretty_print", "debug_print_parse", "debug_print_plan", "debug_print_rewritten",
		"file_copy_method", "jit_expressions", "jit_tuple_deforming", "local_preload_libraries", "log_parameter_max_length_on_error",
		"temp_tablespaces", "trace_notify", "trace_sort", "wal_sender_timeout",
	}
	for _, name := range must(pgx.CollectRows(rows, pgx.RowTo[string])) {
		if setting.Rules[name] == "" {
			require.Contains(t, refused, name)
		}
	}
}

func TestTemporaryStorageCountsAgainstTheLimit(t *testing.T) {
	door := startDoor(t, Config{Limits: Limits{Bytes: 4 << 20}})
	fill := func(megabytes int) string {
		return fmt.Sprintf("SELECT repeat('x', 1000) AS filler FROM generate_series(1, %d000)", megabytes)
	}
	for _, sql := range []string{
		"CREATE TEMP TABLE big AS " + fill(5),
		"BEGIN; CREATE TEMP TABLE big (filler text); INSERT INTO big " + fill(5) + "; COMMIT",
		"DO $$ BEGIN CREATE TEMP TABLE big AS " + fill(5) + "; END $$",
		"CREATE TEMP TABLE big AS " + fill(5) + " UNION ALL SELECT pg_sleep(600)::text", // which never comes to commit
		"SELECT count(*) FROM generate_series(1, 2000000)",                              // which spills to a file
	} {
		_, err := door.connect(t, fork(t)).Exec(t.Context(), sql)
		require.ErrorContains(t, err, sqlstate.ConfigurationLimit, sql)
	}

	id := fork(t)
	larger, smaller := door.connect(t, id), door.connect(t, id)
	exec(t, larger, "CREATE TEMP TABLE big AS "+fill(3))
	exec(t, smaller, "CREATE TEMP TABLE big AS "+fill(2))
	requireCode(t, sqlstate.ConfigurationLimit, larger.PgConn().WaitForNotification(t.Context()))
	require.Equal(t, 2000, value[int](t, smaller, "SELECT count(*) FROM big"))
}

func TestRepeatsStopAtTheTimeout(t *testing.T) {
	door := startDoor(t, Config{})
	conn := door.connect(t, fork(t))
	exec(t, conn, "CREATE FUNCTION lose() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE '"+rewrite.CodeRetry+"'; END $$")
	exec(t, conn, "SET statement_timeout = '300ms'")
	refused(t, conn, sqlstate.Canceled, "SELECT lose()")
}

func TestASessionThatTakesTooMuchMemoryEnds(t *testing.T) {
	door := startDoor(t, Config{Limits: Limits{Memory: 64 << 20}})
	bystander := door.connect(t, fork(t))
	exec(t, bystander, "BEGIN; DECLARE small CURSOR FOR SELECT repeat('x', 1000000)")
	const hoard = `DO $$ DECLARE held text[]; BEGIN FOR n IN 1..200 LOOP held[n] := repeat('x', 1000000); END LOOP; PERFORM pg_sleep(600); END $$`
	refused(t, door.connect(t, fork(t)), "53200", hoard)

	resting := door.connect(t, fork(t))
	exec(t, resting, "BEGIN")
	for n := range 200 { // each statement is too short to be watched
		if _, err := resting.Exec(t.Context(), fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT repeat('x', 1000000 + %[1]d)", n)); err != nil {
			requireCode(t, "53200", err)
			break
		}
	}
	if !resting.IsClosed() {
		requireCode(t, "53200", resting.PgConn().WaitForNotification(t.Context()))
	}
	exec(t, bystander, "FETCH small; COMMIT")
}

// It plans on a connection of its own, where the planner runs the branch's immutable functions.
func TestAReadOnlyExplainKeepsToTheLimits(t *testing.T) {
	explain := func(limits Limits, body, code string) {
		b := fork(t)
		exec(t, startDoor(t, Config{}).connect(t, b), `CREATE TABLE planned (n int); CREATE FUNCTION stuck() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ `+body+` $$`)
		conn := startDoor(t, Config{Limits: limits}).connect(t, b)
		exec(t, conn, "BEGIN READ ONLY")
		refused(t, conn, code, "EXPLAIN SELECT FROM planned WHERE n = stuck()")
	}
	explain(Limits{Memory: 64 << 20}, `DECLARE held text[]; BEGIN FOR n IN 1..200 LOOP held[n] := repeat('x', 1000000); END LOOP; PERFORM pg_sleep(600); END`, sqlstate.OutOfMemory)
	explain(Limits{Statement: 3 * time.Second}, `BEGIN LOOP BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN END; END LOOP; END`, sqlstate.Canceled)
}

// Nobody waits for statement_seconds: neither its own client, nor others who need its connection.
func TestAReadOnlyExplainThatCatchesCancelsGivesWay(t *testing.T) {
	const (
		stuck   = "EXPLAIN SELECT FROM planned WHERE n = stuck()"
		working = `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ^@ 'SELECT lines FROM' AND datname = current_database()`
	)
	b, door := fork(t), startDoor(t, Config{Limits: Limits{Statement: time.Minute}})
	exec(t, door.connect(t, b), `CREATE TABLE planned (n int); CREATE FUNCTION stuck() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		BEGIN LOOP BEGIN PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN END; END LOOP; END $$`)
	begin := func() *pgx.Conn {
		conn := door.connect(t, b)
		exec(t, conn, "BEGIN READ ONLY")
		return conn
	}
	watcher := door.connect(t, branch.Main)
	await := func(want int) {
		require.Eventually(t, func() bool {
			var n int
			return watcher.QueryRow(t.Context(), working).Scan(&n) == nil && n == want
		}, time.Minute, 10*time.Millisecond)
	}
	outcomes := make(chan error, 2)
	start := func(conn *pgx.Conn) *pgx.Conn {
		go func() { _, err := conn.Exec(t.Context(), stuck); outcomes <- err }()
		return conn
	}

	timed := begin()
	exec(t, timed, "SET LOCAL statement_timeout = '1s'")
	start(timed)
	require.ErrorContains(t, <-outcomes, "statement timeout")
	await(0)

	both := []*pgx.Conn{start(begin()), start(begin())}
	await(2)
	exec(t, begin(), "EXPLAIN SELECT FROM planned")
	require.ErrorContains(t, <-outcomes, "while others wait")
	for _, conn := range both {
		require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
	}
	require.Regexp(t, "while others wait|user request", <-outcomes)
	await(0)
}

func TestSmallRowsStopAtTheLimit(t *testing.T) {
	door := startDoor(t, Config{Limits: Limits{Bytes: 1 << 20}})
	exec(t, door.connect(t, branch.Main), "CREATE TABLE crumbs (id int PRIMARY KEY, body text)")
	defer exec(t, door.connect(t, branch.Main), "DROP TABLE crumbs")
	id := fork(t)
	conn, other := door.connect(t, id), door.connect(t, id)
	const insert = "INSERT INTO crumbs VALUES ($1, repeat('x', $2))"
	must(other.Exec(t.Context(), insert, -1, 1))
	_, err := conn.Exec(t.Context(), `DO $$ BEGIN FOR i IN 1..400 LOOP
		BEGIN INSERT INTO crumbs VALUES (i, repeat('x', 32000)); EXCEPTION WHEN OTHERS THEN END;
	END LOOP; END $$`)
	requireCode(t, sqlstate.ConfigurationLimit, err)

	err = nil
	for i := 0; err == nil && i < 400; i++ {
		_, err = conn.Exec(t.Context(), insert, i, 32000)
	}
	requireCode(t, sqlstate.ConfigurationLimit, err)
	for _, each := range []*pgx.Conn{conn, other, door.connect(t, id)} {
		_, err = each.Exec(t.Context(), insert, -2, 1)
		requireCode(t, sqlstate.ConfigurationLimit, err)
		require.Positive(t, value[int](t, each, "SELECT count(*) FROM crumbs"))
	}

	conn = door.connect(t, fork(t))
	exec(t, conn, "CREATE FUNCTION crumb() RETURNS void LANGUAGE sql AS 'INSERT INTO crumbs VALUES (1)'")
	exec(t, conn, "BEGIN; INSERT INTO crumbs VALUES (0); SAVEPOINT s")
	for _, sql := range []string{"INSERT INTO crumbs VALUES (1, repeat('x', 2000000))", "INSERT INTO crumbs VALUES (1)", "SELECT crumb()", "DO 'BEGIN INSERT INTO crumbs VALUES (1); END'"} {
		_, err = conn.Exec(t.Context(), sql)
		require.ErrorContains(t, err, sqlstate.ConfigurationLimit, sql)
		exec(t, conn, "ROLLBACK TO s")
	}
	exec(t, conn, "COMMIT")
	exec(t, conn, "SELECT crumb()")
	require.Equal(t, 2, value[int](t, conn, "SELECT count(*) FROM crumbs"))
}
