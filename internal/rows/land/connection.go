package land

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// pingEvery is well within idle_in_transaction_session_timeout, which frees the locks of a node that has stopped.
	pingEvery = time.Second
	// longestSilence bounds the time between two statements, so that a merge which hangs does not keep its locks for good.
	longestSilence = 5 * time.Minute
)

// connection is that of a merge's transaction. It pings the server between statements, while the node computes or reads
// elsewhere, so that only a node that has stopped or been cut off leaves the transaction idle.
type connection struct {
	raw     *pgxpool.Conn // only for whoever has called claim
	starved func() bool
	checked checkedTypes
	refused error // the last statement that those have kept from running

	mu       sync.Mutex // held for the whole of a ping
	claims   int
	released time.Time
	timer    *time.Timer
}

// keepAwake pings a connection until stopPinging, which must come before it returns to its pool.
func (ld *Lander) keepAwake(ctx context.Context, raw *pgxpool.Conn) *connection {
	c := &connection{raw: raw, starved: ld.Starved, checked: checkedTypes{}, released: time.Now()}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timer = time.AfterFunc(pingEvery, func() { c.ping(ctx) })
	return c
}

// ping leaves a failure for the next statement to report.
func (c *connection) ping(ctx context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claims > 0 || time.Since(c.released) > longestSilence {
		return
	}
	if c.starved() || c.raw.Ping(ctx) == nil {
		c.timer.Reset(pingEvery)
	}
}

// claim waits for any ping, and lets no other begin until release is called. A second call of that does nothing.
func (c *connection) claim() (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claims++
	c.timer.Stop()
	return sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.claims--
		c.released = time.Now()
		c.timer.Reset(pingEvery)
	})
}

// stopPinging claims the connection for good.
func (c *connection) stopPinging() *pgxpool.Conn {
	c.claim()
	return c.raw
}

// use lends the connection, for what its other methods cannot do.
func (c *connection) use(fn func(*pgx.Conn) error) error {
	defer c.claim()()
	return fn(c.raw.Conn())
}

func (c *connection) close(ctx context.Context) error {
	return c.use(func(conn *pgx.Conn) error { return conn.Close(ctx) })
}

func (c *connection) isClosed() bool {
	defer c.claim()()
	return c.raw.Conn().IsClosed()
}

func (c *connection) pid() uint32 {
	defer c.claim()()
	return c.raw.Conn().PgConn().PID()
}

// The kinds of notice that are kept: a GRANT or REVOKE has done nothing, and a cell has barred further DDL, whether or not that error was caught.
const warningKey, barredKey = "rights warning", "barred DDL"

const codeBarred = "01T01" // see tine.admit_ddl

// HearNotice must be given each notice of a Lander's connections.
func HearNotice(conn *pgconn.PgConn, notice *pgconn.Notice) {
	switch notice.Code {
	case sqlstate.NotGranted, sqlstate.NotRevoked:
		conn.CustomData()[warningKey] = notice.Message
	case codeBarred:
		conn.CustomData()[barredKey] = notice.Message
	}
}

// takeNotice returns the last of a kind that HearNotice has kept, and forgets it.
func (c *connection) takeNotice(kind string) string {
	defer c.claim()()
	data := c.raw.Conn().PgConn().CustomData()
	warning, _ := data[kind].(string)
	delete(data, kind)
	return warning
}

// execOne runs text that the server refuses if it is more than one statement.
func (c *connection) execOne(ctx context.Context, sql string) error {
	if err := c.admit(sql); err != nil {
		return err
	}
	defer c.claim()()
	return c.raw.Conn().PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Read().Err
}

// readAll returns the results of several statements.
func (c *connection) readAll(ctx context.Context, sql string) ([]*pgconn.Result, error) {
	defer c.claim()()
	return c.raw.Conn().PgConn().Exec(ctx, sql).ReadAll()
}

func (c *connection) sendBatch(ctx context.Context, batch *pgx.Batch) error {
	for _, query := range batch.QueuedQueries {
		if err := c.admit(query.SQL); err != nil {
			return err
		}
	}
	defer c.claim()()
	return c.raw.SendBatch(ctx, batch).Close()
}

func (c *connection) admit(sql string) error {
	err := c.checked.admit(sql)
	c.refused = cmp.Or(err, c.refused)
	return err
}

// admitted returns a statement's arguments, or ones that make it fail if it may not run.
func (c *connection) admitted(sql string, args []any) []any {
	if err := c.admit(sql); err != nil {
		return []any{refusal{err}}
	}
	return args
}

func (c *connection) Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error) {
	defer c.claim()()
	return c.raw.Exec(ctx, sql, c.admitted(sql, args)...)
}

// Query claims the connection until its rows are closed.
func (c *connection) Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error) {
	release := c.claim()
	rows, err := c.raw.Query(ctx, sql, c.admitted(sql, args)...)
	return claimedRows{rows, release}, err
}

// QueryRow claims it until the row is scanned.
func (c *connection) QueryRow(ctx context.Context, sql string, args ...any) pgx.Row {
	release := c.claim()
	return claimedRow{c.raw.QueryRow(ctx, sql, c.admitted(sql, args)...), release}
}

type claimedRows struct {
	pgx.Rows
	release func()
}

func (r claimedRows) Close() {
	r.Rows.Close()
	r.release()
}

type claimedRow struct {
	row     pgx.Row
	release func()
}

func (r claimedRow) Scan(into ...any) error {
	defer r.release()
	return r.row.Scan(into...)
}
