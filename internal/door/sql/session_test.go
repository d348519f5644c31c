package sqldoor

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestLogin(t *testing.T) {
	door := startDoor(t, Config{})
	good := door.url(fork(t))
	for code, url := range map[string]string{
		sqlstate.WrongPassword:   strings.Replace(good, "secret-", "guess-", 1),
		sqlstate.UnknownDatabase: strings.Replace(good, "/app", "/plain", 1),
		sqlstate.Denied:          good + "&role=postgres",
		sqlstate.Unsupported:     good + "&replication=database",
		"22023":                  good + "&timezone=Nowhere",
	} {
		_, err := pgx.Connect(t.Context(), url)
		requireCode(t, code, err)
	}
	_, err := pgx.Connect(t.Context(), door.url(1<<40))
	requireCode(t, sqlstate.WrongPassword, err)

	conn := connect(t, good+"&options=-c%20work_mem%3D5MB")
	exec(t, conn, "SET work_mem = '7MB'")
	exec(t, conn, "RESET work_mem")
	require.Equal(t, "5MB", value[string](t, conn, "SHOW work_mem"))
}

func TestStateStaysWithItsClient(t *testing.T) {
	onMainAndFork(t, func(t *testing.T, pick func() branch.ID) {
		door := startDoor(t, Config{PoolSize: 1})
		for _, c := range []struct{ change, probe string }{
			{"SET work_mem = '7MB'", "SHOW work_mem"},
			{"SET my.own = 'x'", "SELECT coalesce(current_setting('my.own', true), '')"},
			{"SELECT set_config('search_path', 'pg_catalog', false)", "SHOW search_path"},
			{"DO $$ BEGIN PERFORM set_config('my.other', 'x', false); END $$", "SELECT coalesce(current_setting('my.other', true), '')"},
			{"SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", "SHOW transaction_read_only"},
			{"CREATE TEMP TABLE t (id int)", "SELECT count(*)::text FROM t"},
			{"DECLARE c CURSOR WITH HOLD FOR SELECT 1", "SELECT count(*)::text FROM pg_cursors WHERE name = 'c'"},
			{"LISTEN news", "SELECT count(*)::text FROM pg_listening_channels()"},
		} {
			owner, other := door.connect(t, pick()), door.connect(t, pick())
			before := value[string](t, other, c.probe)
			exec(t, owner, c.change)
			after := value[string](t, owner, c.probe)
			require.NotEqual(t, before, after, c.change)
			require.Equal(t, before, value[string](t, other, c.probe), c.change)
			require.Equal(t, after, value[string](t, owner, c.probe), c.change)
			require.NoError(t, owner.Close(t.Context()))
			require.Equal(t, before, value[string](t, other, c.probe), c.change)
		}
	})
}

func TestManyClientsShareFewBackends(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 2})
	var group errgroup.Group
	for i := range 100 {
		conn, note := door.connect(t, fork(t)), fmt.Sprint("client ", i)
		group.Go(func() error {
			if _, err := conn.Exec(t.Context(), "UPDATE t SET note = $1 WHERE id = 1", note); err != nil {
				return err
			}
			for range 10 {
				var got string
				if err := conn.QueryRow(t.Context(), "SELECT note FROM t WHERE id = $1", 1).Scan(&got); err != nil || got != note {
					return fmt.Errorf("%s read %q: %w", note, got, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.LessOrEqual(t, door.backends(t), 2*pool.Overflow)
}

func TestPreparedStatementFollowsMain(t *testing.T) {
	conn := startDoor(t, Config{}).connect(t, branch.Main)
	exec(t, conn, "CREATE TABLE changing AS SELECT 1 AS a")
	require.Equal(t, 1, value[int](t, conn, "SELECT * FROM changing"))
	exec(t, conn, "ALTER TABLE changing ALTER a TYPE text")
	requireCode(t, sqlstate.Unsupported, conn.QueryRow(t.Context(), "SELECT * FROM changing").Scan(nil))
	require.Equal(t, "1", value[string](t, conn, "SELECT * FROM changing"))
	exec(t, conn, "DROP TABLE changing")
}

func TestLargeMessages(t *testing.T) {
	onMainAndFork(t, func(t *testing.T, pick func() branch.ID) {
		conn := startDoor(t, Config{}).connect(t, pick())
		large := strings.Repeat("x", 5<<20)
		var batch pgx.Batch
		for range 3 {
			batch.Queue("SELECT $1::text", large)
		}
		for i := range 3000 {
			batch.Queue("SELECT repeat('y', 500), $1::int", i)
		}
		results := conn.SendBatch(t.Context(), &batch)
		var echoed string
		require.NoError(t, results.QueryRow().Scan(&echoed))
		require.True(t, echoed == large)
		require.NoError(t, results.Close())
	})
}

func TestAdvisoryLocksAndChannelsBelongToOneBranch(t *testing.T) {
	door, id := startDoor(t, Config{}), fork(t)
	holder, same, sibling := door.connect(t, id), door.connect(t, id), door.connect(t, fork(t))
	exec(t, holder, "SELECT pg_advisory_lock(7); LISTEN news")
	require.False(t, value[bool](t, same, "SELECT pg_try_advisory_lock(7)"))
	require.True(t, value[bool](t, sibling, "SELECT pg_try_advisory_lock(7)"))

	exec(t, sibling, "NOTIFY news, 'sibling'")
	exec(t, door.connect(t, branch.Main), "NOTIFY news, 'main'")
	exec(t, same, "NOTIFY news, 'same'")
	news, err := holder.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, "news same", news.Channel+" "+news.Payload)

	require.NoError(t, holder.Close(t.Context()))
	exec(t, same, "SELECT pg_advisory_lock(7)")
}

func TestCancel(t *testing.T) {
	onMainAndFork(t, func(t *testing.T, pick func() branch.ID) {
		conn := startDoor(t, Config{}).connect(t, pick())
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_ = conn.PgConn().CancelRequest(t.Context())
			}
		}()
		refused(t, conn, sqlstate.Canceled, "SELECT pg_sleep(600)")
		stop()
		<-stopped
		require.Equal(t, 1, value[int](t, conn, "SELECT 1"))
	})
}

func TestDiscardEndsSessions(t *testing.T) {
	door, id := startDoor(t, Config{}), fork(t)
	waiting, busy := door.connect(t, id), door.connect(t, id)
	sleeping := busy.PgConn().Exec(t.Context(), "SELECT pg_sleep(600)")
	branches.discard(id)
	require.ErrorContains(t, sleeping.Close(), "branch discarded")
	require.ErrorContains(t, waiting.PgConn().WaitForNotification(t.Context()), "branch discarded")
}

func TestLimits(t *testing.T) {
	const short = 200 * time.Millisecond
	t.Run("connections", func(t *testing.T) {
		door, id := startDoor(t, Config{Limits: Limits{Connections: 1}}), fork(t)
		door.connect(t, id)
		_, err := pgx.Connect(t.Context(), door.url(id))
		requireCode(t, sqlstate.TooManyConnections, err)
		door.connect(t, fork(t))
	})
	t.Run("statement", func(t *testing.T) {
		conn := startDoor(t, Config{Limits: Limits{Statement: short}}).connect(t, fork(t))
		_, err := conn.Exec(t.Context(), "SELECT pg_sleep(600)")
		require.ErrorContains(t, err, "may run for at most 200ms")
	})
	for code, limits := range map[string]Limits{sqlstate.IdleTimeout: {IdleTransaction: short}, sqlstate.TransactionTimeout: {Transaction: short}} {
		t.Run(code, func(t *testing.T) {
			conn := startDoor(t, Config{Limits: limits}).connect(t, fork(t))
			_, err := conn.Exec(t.Context(), "BEGIN")
			if err == nil {
				err = conn.PgConn().WaitForNotification(t.Context())
			}
			requireCode(t, code, err)
		})
	}
}

func TestOneBranchCannotTakeThePool(t *testing.T) {
	door, greedy := startDoor(t, Config{PoolSize: 2}), fork(t)
	for range 4 * pool.Overflow {
		conn := door.connect(t, greedy)
		conn.PgConn().Exec(t.Context(), "SELECT pg_sleep(600)")
	}
	other := door.connect(t, fork(t))
	for range 20 {
		time.Sleep(pool.StallAfter)
		require.Equal(t, 3, value[int](t, other, "SELECT count(*) FROM t"))
	}
}

func TestWaitingStatementsDoNotCountAsRunning(t *testing.T) {
	door, id := startDoor(t, Config{Limits: Limits{Running: 1}}), fork(t)
	for range 3 {
		door.connect(t, id).PgConn().Exec(t.Context(), "SELECT pg_sleep(600)")
	}
	time.Sleep(pool.StallAfter)
	require.Equal(t, 1, value[int](t, door.connect(t, id), "SELECT 1"))
}

func TestCurrvalFollowsItsClient(t *testing.T) {
	door := startDoor(t, Config{PoolSize: 1})
	one, other := door.connect(t, fork(t)), door.connect(t, fork(t))
	const draw = "INSERT INTO serials DEFAULT VALUES RETURNING id"
	drawn := value[int](t, one, draw)
	refused(t, other, sqlstate.Prerequisite, "SELECT lastval()")
	require.NotEqual(t, drawn, value[int](t, other, draw))
	require.Equal(t, drawn, value[int](t, one, "SELECT currval('serials_id_seq')"))
	require.Equal(t, drawn, value[int](t, one, "SELECT lastval()"))
}

func TestEveryClientOfMainHearsOfAReload(t *testing.T) {
	door, admin := startDoor(t, Config{PoolSize: 1}), connect(t, behind.URL())
	clients := []*pgx.Conn{door.connect(t, branch.Main), door.connect(t, branch.Main)}
	for _, style := range []string{"iso_8601", "postgres"} {
		exec(t, admin, "ALTER SYSTEM SET IntervalStyle = "+style)
		exec(t, admin, "SELECT pg_reload_conf()")
		for _, conn := range clients {
			require.Eventually(t, func() bool { return value[string](t, conn, "SHOW IntervalStyle") == style }, time.Minute, time.Millisecond)
			require.Equal(t, style, conn.PgConn().ParameterStatus("IntervalStyle"))
		}
	}
}
