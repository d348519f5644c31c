package locks_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/ask"
)

const patience, poll = time.Minute, time.Millisecond

// held is what a change cost main's writers.
type held struct {
	wait         time.Duration // the longest of a writer's
	took         time.Duration // the whole change
	buffers, wal int64         // from when it asked for the writers' lock; wal is in bytes
	tables       int64         // of the user's, that it locked against writers
	vacuumed     bool          // it had yet to end the vacuum of a history, when it asked
}

func (h held) String() string {
	if *timed {
		return fmt.Sprintf("wait %7.3f s of %7.3f s", h.wait.Seconds(), h.took.Seconds())
	}
	return fmt.Sprintf("%7d buffers %9d B of WAL %3d tables", h.buffers, h.wal, h.tables)
}

func connect(t *testing.T, url string) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func exec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	require.NoError(t, err, "%.300s", sql)
}

func one[T any](t *testing.T, conn *pgx.Conn, sql string, args ...any) T {
	t.Helper()
	value, err := ask.One[T](t.Context(), conn, sql, args...)
	require.NoError(t, err, sql)
	return value
}

// measure runs a change that locks table first, and returns what that cost.
func measure(t *testing.T, url, table string, change func() error) held {
	if *timed {
		return timeWriter(t, url, table, change)
	}
	return countWork(t, url, table, change)
}

func timeWriter(t *testing.T, url, table string, change func() error) (h held) {
	writer := connect(t, url)
	write := "UPDATE " + table + " SET done = done + 1 WHERE id = 1"
	exec(t, writer, write)
	writing, stop := context.WithCancel(t.Context())
	var failure error
	var wg sync.WaitGroup
	wg.Go(func() {
		for writing.Err() == nil && failure == nil {
			began := time.Now()
			_, failure = writer.Exec(t.Context(), write)
			h.wait = max(h.wait, time.Since(began))
			time.Sleep(5 * time.Millisecond)
		}
	})
	began := time.Now()
	err := change()
	took := time.Since(began)
	stop()
	wg.Wait()
	require.NoError(t, err)
	require.NoError(t, failure)
	h.took = took
	return h
}

const (
	// A statement counts once it has ended. Those that only go round by the clock are left out.
	buffers = `SELECT sum(shared_blks_hit + shared_blks_read)::int8 FROM pg_stat_statements
		WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND query !~ 'pg_locks|tine\.(due|mend|suspects|prune|hold_back|usage)|^(VACUUM|ANALYZE)'`
	// An earlier test's table may still be being vacuumed.
	historyVacuum = `SELECT coalesce(max(pid), 0) FROM pg_stat_progress_vacuum JOIN tine.tables ON relid = to_regclass('tine_rows.h' || id) WHERE relation = $1::text::regclass`
	queued        = `SELECT count(*) FROM pg_locks WHERE relation = $1::text::regclass AND NOT granted AND mode <> 'ShareUpdateExclusiveLock'`
	locked        = `SELECT count(DISTINCT relation) FROM pg_locks JOIN pg_class c ON c.oid = relation
		WHERE relkind = 'r' AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = $1::text::regclass)
		  AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND mode ~ '^(Share(RowExclusive)?|(Access)?Exclusive)Lock'`
)

// countWork stands in the way as a writer would, and has another queue behind the change. The WAL is what is written between the
// first one's commit and the second one's turn, each time that comes. The buffers are those of all statements that end after the first.
func countWork(t *testing.T, url, table string, change func() error) (h held) {
	writer, next, watcher := connect(t, url), connect(t, url), connect(t, url)
	lock := "BEGIN; LOCK " + table + " IN ROW EXCLUSIVE MODE"
	position := func() int64 { return one[int64](t, watcher, `SELECT (pg_current_wal_insert_lsn() - '0/0')::int8`) }
	vacuum := 0
	if one[bool](t, watcher, `SELECT to_regclass('tine.tables') IS NOT NULL`) {
		vacuum = one[int](t, watcher, historyVacuum, table)
	}
	exec(t, writer, lock)
	ended := make(chan error, 1)
	go func() { ended <- change() }()
	var before int64
	for ; len(ended) == 0; time.Sleep(poll) {
		if one[bool](t, watcher, `SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted)`) { // a concurrent build
			exec(t, writer, "COMMIT; "+lock)
		}
		if one[int](t, watcher, queued, table) == 0 {
			continue
		}
		if before == 0 {
			before, h.vacuumed = one[int64](t, watcher, buffers), one[bool](t, watcher, `SELECT EXISTS (SELECT FROM pg_stat_progress_vacuum WHERE pid = $1 AND relid::regclass::text ^@ 'tine_rows.h')`, vacuum)
		}
		turn := make(chan error, 1)
		go func() {
			_, err := next.Exec(t.Context(), lock)
			turn <- err
		}()
		for len(turn) == 0 && one[int](t, watcher, queued, table) < 2 {
			time.Sleep(poll)
		}
		h.wal -= position()
		exec(t, writer, "COMMIT")
		for ; len(turn) == 0; time.Sleep(poll) {
			h.tables = max(h.tables, one[int64](t, watcher, locked, table))
		}
		require.NoError(t, <-turn)
		h.wal += position()
		writer, next = next, writer
	}
	exec(t, writer, "COMMIT")
	require.NoError(t, <-ended)
	require.NotZero(t, before, "the change has ended without a lock on %s", table)
	h.buffers = one[int64](t, watcher, buffers) - before
	return h
}
