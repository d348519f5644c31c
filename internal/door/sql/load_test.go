package sqldoor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestLargeMessageIsRefusedUnreadWhenThePoolIsBusy(t *testing.T) {
	door, id := startDoor(t, Config{PoolSize: 1, Limits: Limits{Wait: time.Second}}), fork(t)
	conn, large := door.connect(t, id), strings.Repeat("x", 1<<20)
	const length = "SELECT length($1::text)"
	require.Equal(t, 1, value[int](t, conn, length, "x"))
	var holders []*pgx.Conn
	for range 2 { // with the sleeper, a branch's whole share
		holders = append(holders, door.connect(t, id))
		exec(t, holders[len(holders)-1], "BEGIN; SAVEPOINT a")
	}
	door.connect(t, id).PgConn().Exec(t.Context(), "SELECT pg_sleep(600)")
	awaitCount(t, 1, "wait_event = 'PgSleep' AND usename ^@ 'tine_branch'")
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		_, err := conn.Exec(t.Context(), length, mode, large)
		requireCode(t, sqlstate.TooManyConnections, err)
	}
	must(holders[0].Exec(t.Context(), "COMMIT"))
	require.Equal(t, len(large), value[int](t, conn, length, large))
}

func TestOptionalParameters(t *testing.T) {
	conn := startDoor(t, Config{}).connect(t, fork(t))
	const notes = "SELECT coalesce(string_agg(note, ' ' ORDER BY id), '') FROM t WHERE ($1::int IS NULL OR id = $1) AND (note > $2 OR $2 IS NULL)"
	for range 2 {
		require.Equal(t, "one two three", value[string](t, conn, notes, nil, nil))
		require.Equal(t, "two", value[string](t, conn, notes, 2, nil))
		require.Equal(t, "two three", value[string](t, conn, notes, nil, "p"))
		require.Empty(t, value[string](t, conn, notes, 1, "p"))
	}
}

// The two texts are rewritten to one, and differ in how many of its parameters are the client's.
func TestLiteralAndParameterAreDescribedApart(t *testing.T) {
	conn := startDoor(t, Config{PoolSize: 1}).connect(t, fork(t))
	for range 3 {
		require.Equal(t, 2, value[int](t, conn, "SELECT id FROM t WHERE note = 'two'", pgx.QueryExecModeSimpleProtocol))
	}
	require.Equal(t, 2, value[int](t, conn, "SELECT id FROM t WHERE note = $1", "two"))
}

// Many branches read at once, among others that fail, wait or return too much.
func TestBranchesThatReadAtOnceGetTheirOwnAnswers(t *testing.T) {
	door := startDoor(t, Config{})
	var clients errgroup.Group
	for i := range 24 {
		id := fork(t)
		conn, note := door.connect(t, id), strings.Repeat(id.User(), 1+i/23<<16)
		exec(t, conn, "UPDATE t SET note = $1 WHERE id = 1", note)
		mode := []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol}[i%3]
		if i == 0 {
			locker := door.connect(t, id)
			exec(t, locker, "BEGIN; LOCK TABLE t")
			defer time.AfterFunc(200*time.Millisecond, func() { locker.PgConn().Close(t.Context()) }).Stop()
		}
		clients.Go(func() error {
			for n := range 150 {
				var got string
				divisor := (n + i) % 50
				err := conn.QueryRow(t.Context(), "SELECT note, id / $1::int FROM t WHERE id = $2", mode, divisor, 1).Scan(&got, nil)
				if divisor == 0 && (err == nil || !strings.Contains(err.Error(), "22012")) || divisor != 0 && (err != nil || got != note) {
					return fmt.Errorf("%s read %.20q with divisor %d: %w", id.User(), got, divisor, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
}
