package sqldoor

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// crowd is several times the backends that a pool of one can have.
const crowd = 5 * pool.Overflow

// parkAll returns once no branch's backend holds an advisory lock.
func parkAll(t *testing.T) {
	awaitCount(t, 0, "usename ^@ 'tine_branch' AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')")
}

func start(t *testing.T, conn *pgx.Conn, sql string) <-chan error {
	result, done := conn.PgConn().Exec(t.Context(), sql), make(chan error, 1)
	go func() { done <- result.Close() }()
	return done
}

func TestListenersHoldNoBackend(t *testing.T) {
	onMainAndFork(t, func(t *testing.T, pick func() branch.ID) {
		here, there := startDoor(t, Config{PoolSize: 1}), startDoor(t, Config{})
		ids, listeners := make([]branch.ID, crowd), make([]*pgx.Conn, crowd)
		for i := range ids {
			ids[i] = pick()
			listeners[i] = here.connect(t, ids[i])
			exec(t, listeners[i], fmt.Sprint("LISTEN jobs", i))
		}
		for i, id := range ids {
			exec(t, there.connect(t, id), fmt.Sprintf("NOTIFY jobs%d, 'first'; NOTIFY jobs%[1]d, 'second'", i))
			for _, want := range []string{"first", "second"} {
				require.Equal(t, want, must(listeners[i].WaitForNotification(t.Context())).Payload)
			}
		}
		exec(t, listeners[0], "NOTIFY jobs0")
		require.Equal(t, listeners[0].PgConn().PID(), must(listeners[0].WaitForNotification(t.Context())).PID)
	})
}

func TestMainListensInFunctionsAndOtherEncodings(t *testing.T) {
	door := startDoor(t, Config{})
	listener := connect(t, door.url(branch.Main)+"&client_encoding=LATIN1")
	exec(t, listener, "DO $$ BEGIN LISTEN caf\xe9; END $$")
	exec(t, listener, "LISTEN th\xe9")
	exec(t, connect(t, behind.URL()), "NOTIFY café, 'crème'; NOTIFY thé")
	for _, want := range []string{"caf\xe9cr\xe8me", "th\xe9"} {
		n := must(listener.WaitForNotification(t.Context()))
		require.Equal(t, want, n.Channel+n.Payload)
	}
}

func TestMainUnlistensInFunctions(t *testing.T) {
	listener, other := startDoor(t, Config{}).connect(t, branch.Main), connect(t, behind.URL())
	const unlisten = "DO $$ BEGIN UNLISTEN gone; END $$"
	for _, steps := range [][]string{
		{"BEGIN", "LISTEN gone", unlisten, "LISTEN kept", "COMMIT"},
		{"LISTEN gone", unlisten},
		{"LISTEN gone", "BEGIN", "SELECT 1", unlisten, "NOTIFY gone", "COMMIT"},
		{"BEGIN", "DO $$ BEGIN UNLISTEN *; END $$", "ROLLBACK"},
		{"LISTEN gone", "DO $$ BEGIN UNLISTEN *; END $$; LISTEN kept"},
	} {
		for _, step := range steps {
			exec(t, listener, step)
		}
		exec(t, other, "NOTIFY gone; NOTIFY kept")
		require.Equal(t, "kept", must(listener.WaitForNotification(t.Context())).Channel, steps)
	}
	exec(t, listener, "DO $$ BEGIN LISTEN own; NOTIFY own; END $$")
	require.Equal(t, "own", must(listener.WaitForNotification(t.Context())).Channel)
}

func TestATransactionThatHasSeenAClockKeepsItsTime(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 1})
	for query, args := range map[string][]any{
		"SELECT clock_timestamp()":                              nil,
		"SELECT statement_timestamp()":                          nil,
		"SELECT $1::text::pg_catalog.timestamptz":               {"now"},
		"SELECT coalesce($1, to_timestamp(0))":                  {"now"},
		"SELECT CAST('n' || 'o' || 'w' AS timestamptz) AS seen": nil,
	} {
		conn := door.connect(t, fork(t))
		exec(t, conn, "BEGIN")
		seen := value[time.Time](t, conn, query, args...)
		crowdOut(t, door)
		require.False(t, value[time.Time](t, conn, "SELECT now()").After(seen), query)
		exec(t, conn, "COMMIT")
	}
}

// crowdOut makes every fork's transaction park that can.
func crowdOut(t *testing.T, door testDoor) {
	id := fork(t)
	for range crowd {
		exec(t, door.connect(t, id), "BEGIN; SELECT FROM t")
	}
}

const clockTables = `
	CREATE TABLE stamps (id int PRIMARY KEY, at timestamptz DEFAULT now(), old timestamp DEFAULT 'now'::text::timestamp, fired timestamptz);
	CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.fired := CURRENT_TIMESTAMP; RETURN new; END $$;
	CREATE TRIGGER stamp BEFORE INSERT ON stamps FOR EACH ROW EXECUTE FUNCTION stamp();
	CREATE VIEW moment AS SELECT transaction_timestamp() AS at`

func TestATransactionThatIsBegunAgainKeepsItsTime(t *testing.T) {
	admin := connect(t, behind.URL())
	exec(t, admin, clockTables)
	defer exec(t, admin, "DROP VIEW moment; DROP TABLE stamps; DROP FUNCTION stamp")
	door, id := startDoor(t, Config{PoolSize: 1}), fork(t)
	clock := func() time.Time { return value[time.Time](t, admin, "SELECT clock_timestamp()") }
	begin := func(conn *pgx.Conn) (check func(query string)) {
		before := clock()
		exec(t, conn, "BEGIN")
		after := clock()
		return func(query string) { require.WithinRange(t, value[time.Time](t, conn, query), before, after, query) }
	}

	conn := door.connect(t, id)
	check := begin(conn)
	crowdOut(t, door)
	exec(t, conn, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
	check("SELECT now()")
	exec(t, conn, "ROLLBACK")
	check = begin(conn)
	crowdOut(t, door)
	exec(t, conn, "SELECT FROM t")
	crowdOut(t, door)
	exec(t, conn, "INSERT INTO stamps VALUES (1); SAVEPOINT s")
	for _, between := range []string{"SELECT", "ROLLBACK TO s", "RESET ALL", "SET datestyle = 'ISO, DMY'; SET timezone = 'Asia/Kathmandu'"} {
		exec(t, conn, between)
		for _, query := range []string{"now()", "* FROM pg_catalog.now()", "current_timestamp(6)", "localtimestamp::timestamptz", "current_date + current_time",
			"at FROM moment", "at FROM stamps", "fired FROM stamps", "old AT TIME ZONE 'UTC' FROM stamps"} {
			check("SELECT " + query)
		}
	}
	exec(t, conn, "SELECT 'buy now'")
	refused(t, conn, "40001", "CREATE TEMP TABLE late (at timestamptz DEFAULT now())")
	exec(t, conn, "ROLLBACK TO s")
	_, err := conn.Exec(t.Context(), "SELECT $1::text::timestamptz", "now")
	require.ErrorContains(t, err, "40001")
	exec(t, conn, "ROLLBACK TO s")
	refused(t, conn, "40001", "SELECT 'now'::timestamptz")
	before := clock()
	exec(t, conn, "ROLLBACK AND CHAIN")
	require.True(t, value[time.Time](t, conn, "SELECT now()").After(before))
	exec(t, conn, "ROLLBACK")

	// Its first statement loses a race.
	for _, note := range []string{"now()", "'now'::timestamptz"} {
		rival := door.connect(t, id)
		exec(t, rival, "BEGIN; UPDATE t SET note = note || '!' WHERE id = 1")
		check = begin(conn)
		waiting := start(t, conn, "UPDATE t SET note = "+note+" WHERE id = 1")
		awaitCount(t, 1, "wait_event_type = 'Lock' AND wait_event <> 'extend'")
		exec(t, rival, "COMMIT")
		require.NoError(t, <-waiting)
		check("SELECT note::timestamptz FROM t WHERE id = 1")
		check("SELECT now()")
		exec(t, conn, "COMMIT")
	}
}

func TestRestingLocksHoldNoBackend(t *testing.T) {
	here, there, id := startDoor(t, Config{PoolSize: 1}), startDoor(t, Config{}), fork(t)
	holders, other := make([]*pgx.Conn, crowd), there.connect(t, id)
	for i := range holders {
		holders[i] = here.connect(t, id)
		exec(t, holders[i], "SELECT pg_advisory_lock($1), pg_advisory_lock($1), pg_advisory_lock_shared(-1, -1)", i)
	}
	parkAll(t)
	free := func(call string) bool { return value[bool](t, other, "SELECT "+call) }
	require.False(t, free("pg_try_advisory_lock(0) OR pg_try_advisory_xact_lock_shared(0) OR pg_try_advisory_xact_lock(-1, -1)"))
	require.True(t, free("pg_try_advisory_xact_lock_shared(-1, -1)"))
	refused(t, other, sqlstate.LockNotAvailable, "SET LOCAL lock_timeout = 20; SELECT pg_advisory_lock(0)")

	require.True(t, value[bool](t, holders[0], "SELECT pg_advisory_unlock(0)"))
	require.False(t, free("pg_try_advisory_xact_lock(0)"), "it was taken twice")
	waiting := start(t, other, "SELECT pg_advisory_xact_lock(0)")
	exec(t, holders[0], "BEGIN; SELECT pg_advisory_unlock(0)")
	require.NoError(t, <-waiting)
	exec(t, holders[0], "ROLLBACK")

	exec(t, holders[1], "DISCARD ALL")
	exec(t, holders[2], "SELECT pg_advisory_unlock_all()")
	require.NoError(t, holders[3].Close(t.Context()))
	exec(t, other, "SELECT pg_advisory_xact_lock(n) FROM generate_series(1, 3) n")

	one, two := start(t, holders[4], "SELECT pg_advisory_lock(5)"), start(t, holders[5], "SELECT pg_advisory_lock(4)")
	var err error
	select {
	case err = <-one:
		one = two
	case err = <-two:
	}
	requireCode(t, "40P01", err)
	here.Close()
	<-one // the survivor
	exec(t, other, "SELECT pg_advisory_xact_lock(6), pg_advisory_xact_lock(-1, -1)")
}

func TestLockHoldersExcludeEachOtherAsTheyPark(t *testing.T) {
	doors, id := []testDoor{startDoor(t, Config{PoolSize: 1}), startDoor(t, Config{PoolSize: 1})}, fork(t)
	var inside atomic.Int32
	done := make(chan error)
	for i := range 12 {
		conn := doors[i%2].connect(t, id)
		exec(t, conn, "SELECT pg_advisory_lock($1)", 100+i) // so that the pools are crowded
		go func() {
			for turns := 0; turns < 2; {
				var got bool
				must(0, conn.QueryRow(t.Context(), "SELECT pg_try_advisory_lock(1)").Scan(&got))
				if !got {
					continue
				}
				turns++
				inside.Add(1)
				time.Sleep(3 * pool.StallAfter)
				if inside.Add(-1) != 0 {
					done <- fmt.Errorf("two sessions held one lock")
					return
				}
				must(conn.Exec(t.Context(), "SELECT pg_advisory_unlock(1)"))
			}
			done <- nil
		}()
	}
	for range 12 {
		require.NoError(t, <-done)
	}
}

func TestTransactionsThatOnlyReadHoldNoBackend(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 1})
	const clock = "SELECT now()::text || (SELECT count(*) FROM t)"
	anchored, failed, readOnly := door.connect(t, fork(t)), door.connect(t, fork(t)), door.connect(t, fork(t))
	exec(t, anchored, "BEGIN")
	before := value[string](t, anchored, clock)
	exec(t, readOnly, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
	refused(t, failed, "22012", "BEGIN; SELECT id / 0 FROM t")
	readers := make([]*pgx.Conn, crowd)
	for i := range readers {
		readers[i] = door.connect(t, fork(t))
		exec(t, readers[i], "BEGIN")
		require.Equal(t, "one", value[string](t, readers[i], "SELECT note FROM t WHERE id = $1", 1))
	}
	require.Equal(t, before, value[string](t, anchored, clock))
	exec(t, anchored, "COMMIT")
	refused(t, failed, "25P02", "SELECT 1")
	require.Equal(t, "ROLLBACK", must(failed.Exec(t.Context(), "COMMIT")).String())
	require.Equal(t, "repeatable read", value[string](t, readOnly, "SHOW transaction_isolation"))
	refused(t, readOnly, sqlstate.ReadOnly, "DELETE FROM t")
	for _, conn := range readers {
		exec(t, conn, "DELETE FROM t")
		exec(t, conn, "ROLLBACK")
		require.Equal(t, 3, value[int](t, conn, "SELECT count(*) FROM t"))
	}
}

func TestOpenTransactionsOnMainKeepTheirTimeAndStarveNoFork(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 1})
	began := map[*pgx.Conn]time.Time{}
	for range pool.Overflow - 1 {
		conn := door.connect(t, branch.Main)
		exec(t, conn, "BEGIN; SELECT FROM t")
		began[conn] = value[time.Time](t, connect(t, behind.URL()), "SELECT clock_timestamp()")
	}
	crowdOut(t, door)
	exec(t, door.connect(t, fork(t)), "UPDATE t SET note = 'x'")
	for conn, by := range began {
		require.True(t, value[time.Time](t, conn, "SELECT now()").Before(by))
		exec(t, conn, "COMMIT")
	}
}

func TestIdleWritersStarveNobody(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 1})
	const write = "UPDATE t SET note = 'x'"
	writers := make([]*pgx.Conn, crowd)
	for i := range writers {
		writers[i] = door.connect(t, fork(t))
		exec(t, writers[i], "BEGIN; "+write)
	}
	other := door.connect(t, fork(t))
	exec(t, other, write)
	exec(t, other, "BEGIN; SELECT note FROM t WHERE id = 1; COMMIT")
	for _, writer := range writers {
		exec(t, writer, "COMMIT")
		require.Equal(t, 3, value[int](t, writer, "SELECT count(*) FROM t WHERE note = 'x'"))
	}
}

func TestPinnedSessionsOfMainLeaveRoomForTheRest(t *testing.T) {
	admin := connect(t, behind.URL())
	exec(t, admin, `
		CREATE FUNCTION put(key text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.' || key, 'x', false) $$;
		CREATE FUNCTION touch(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE concat('UPDATE t', ' SET ', name, ' = NULL WHERE false');
			EXECUTE format('SET ROLE %I', current_user);
		END $$`)
	defer exec(t, admin, "DROP FUNCTION put, touch")
	for _, steps := range [][]string{
		{"SELECT put('a')"}, {"BEGIN", "SELECT 1", "SELECT put('a')", "COMMIT"}, {"CREATE TEMP TABLE scratch ()"}, {"SELECT pg_advisory_lock_shared(77)"},
	} {
		t.Run(strings.Join(steps, "; "), func(t *testing.T) {
			door := startDoor(t, Config{PoolSize: 1, Limits: Limits{Wait: 2 * time.Second}})
			var refusal error
			for refusal == nil {
				conn := door.connect(t, branch.Main)
				for _, step := range steps {
					_, err := conn.Exec(t.Context(), step)
					refusal = cmp.Or(refusal, err)
				}
			}
			requireCode(t, sqlstate.TooManyConnections, refusal)
			for range pool.Overflow { // and these keep nothing
				exec(t, door.connect(t, branch.Main), "SELECT touch('note')")
			}
		})
	}
}

func TestCodeThatNamesTheClockFailsNoTransactionTwice(t *testing.T) {
	admin := connect(t, behind.URL())
	door := startDoor(t, Config{PoolSize: 1})
	attempt := func(conn *pgx.Conn) error {
		exec(t, conn, "BEGIN; SELECT FROM t")
		defer exec(t, conn, "ROLLBACK")
		crowdOut(t, door)
		_, err := conn.Exec(t.Context(), "SELECT dated()")
		return err
	}
	const function = "CREATE OR REPLACE FUNCTION dated() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN %s; END $$"
	defer exec(t, admin, "DROP FUNCTION dated")

	exec(t, admin, fmt.Sprintf(function, "'now'::timestamptz"))
	conn := door.connect(t, fork(t))
	_ = attempt(conn)
	require.NoError(t, attempt(conn))

	exec(t, admin, fmt.Sprintf(function, "json_build_object('today', 1)"))
	began := time.Now()
	err := attempt(door.connect(t, fork(t)))
	if quarter := 15 * time.Minute; began.Truncate(quarter).Equal(time.Now().Add(time.Minute).Truncate(quarter)) {
		require.NoError(t, err, "the day cannot have changed")
	}
}

// muffler passes connections on to the server until it is told to fall silent, and then closes none.
func muffler(t *testing.T, silent *atomic.Bool) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	pass := func(from, to net.Conn) {
		context.AfterFunc(t.Context(), func() { _ = to.Close() })
		buffer := make([]byte, 1<<16)
		for {
			n, err := from.Read(buffer)
			if silent.Load() {
				return
			}
			_, _ = to.Write(buffer[:n])
			if err != nil {
				_ = to.Close()
				return
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far := must(net.Dial("tcp", behind.Listen))
			go pass(near, far)
			go pass(far, near)
		}
	}()
	config := behind
	config.Listen = listener.Addr().String()
	return config.URL()
}

func TestASilentNodeLosesItsLocks(t *testing.T) {
	var silent atomic.Bool
	far := must(rowstore.Open(t.Context(), rowstore.Config{URL: muffler(t, &silent), Secret: "secret"}))
	t.Cleanup(far.Close)
	sick, well, id := startDoor(t, Config{Rows: far}), startDoor(t, Config{}), fork(t)

	resting := sick.connect(t, id)
	exec(t, resting, "SELECT pg_advisory_lock(1)")
	parkAll(t)
	patient := well.connect(t, branch.Main)
	exec(t, patient, "BEGIN; UPDATE t SET note = note WHERE id = 3")
	const lockRow = "SELECT FROM t WHERE id = 1 FOR UPDATE"
	exec(t, sick.connect(t, id), "BEGIN; "+lockRow)
	exec(t, sick.connect(t, branch.Main), "SELECT pg_advisory_lock(2)")
	sick.connect(t, branch.Main).PgConn().Exec(t.Context(), "BEGIN; "+lockRow+"; SELECT pg_sleep(600)")
	awaitCount(t, 1, "query ~ 'pg_sleep.600' AND wait_event = 'PgSleep'")

	silent.Store(true)
	const within = "SET statement_timeout = '15s'; "
	for _, done := range []<-chan error{
		start(t, well.connect(t, id), within+lockRow),
		start(t, well.connect(t, id), within+"SELECT pg_advisory_lock(1)"),
		start(t, connect(t, behind.URL()), within+lockRow+"; SELECT pg_advisory_lock(2)"),
	} {
		require.NoError(t, <-done)
	}
	exec(t, patient, "COMMIT")
	requireCode(t, sqlstate.ConnectionFailure, resting.PgConn().WaitForNotification(t.Context()))
}
