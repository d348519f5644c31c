package pool

import (
	"context"
	"errors"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/wire"
)

// A node's resting clients may fill an eighth of the server's lock table.
const lockRoomSQL = "SELECT current_setting('max_locks_per_transaction')::int8 * current_setting('max_connections')::int8 / 8"

// errLineLost has a code that clients repeat, since the next call opens another line.
var errLineLost = Unreachable(nil)

// line is a Keeper's connection. Any goroutine may ask it a query, and one reads
// all that comes back, so that answers and notifications are handled in the server's order.
type line struct {
	conn *wire.Conn
	pid  uint32
	ctx  context.Context // ends with it
	cut  context.CancelFunc

	sending  sync.Mutex     // orders queries, and guards the next two fields
	channels map[string]int // the number of accounts that want each
	lockRoom int
	asked    chan *question

	listeners map[string]map[*Account]bool // belongs to the reader
}

type question struct {
	then func() // the reader runs it after the answer, and before any later notification
	row  []string
	done chan struct{}
}

func dialLine(ctx, life context.Context, config *pgconn.Config) (*line, error) {
	config.RuntimeParams["client_encoding"] = "SQL_ASCII" // the server's own bytes, so that no payload can fail to convert
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	room := conn.ExecParams(ctx, lockRoomSQL, nil, nil, nil, nil).Read()
	err = errors.Join(room.Err, conn.SyncConn(ctx))
	if err != nil {
		_ = conn.Close(ctx)
		return nil, Unreachable(err)
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, err
	}
	l := &line{
		conn: wire.NewConn(raw.Conn), pid: raw.PID, asked: make(chan *question, 256),
		channels: map[string]int{}, listeners: map[string]map[*Account]bool{},
	}
	l.lockRoom, _ = strconv.Atoi(string(room.Rows[0][0]))
	l.ctx, l.cut = context.WithCancel(life)
	context.AfterFunc(l.ctx, func() { _ = l.conn.Close() })
	return l, nil
}

// ask runs the text that compose returns, which it calls with sending held, and returns its last row.
func (l *line) ask(ctx context.Context, then func(), compose func() string) ([]string, error) {
	q := &question{then: then, done: make(chan struct{})}
	l.send(q, compose)
	select {
	case <-q.done:
		return q.row, nil
	case <-l.ctx.Done():
		return nil, errLineLost
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *line) send(q *question, compose func() string) {
	l.sending.Lock()
	defer l.sending.Unlock()
	select {
	case l.asked <- q:
	case <-l.ctx.Done():
		return
	}
	l.conn.Begin('Q').String(compose()).End()
	if err := l.conn.Flush(); err != nil {
		l.cut()
	}
}

// read runs until the line fails. An error fails it too, since what the server holds is then unknown.
func (l *line) read() {
	defer l.cut()
	var row []string
	for {
		_ = l.conn.SetReadDeadline(time.Now().Add(silence + beatEvery)) // by when the server has given up on this node
		kind, body, err := l.conn.Next(math.MaxInt32)
		if err != nil || kind == 'E' {
			return
		}
		switch kind {
		case 'D':
			row = wire.Row(body)
		case 'A':
			l.deliver(body)
		case 'Z':
			q := <-l.asked
			if q.then != nil {
				q.then()
			}
			q.row, row = row, nil
			close(q.done)
		}
	}
}

func (l *line) deliver(body []byte) {
	var n pgproto3.NotificationResponse
	if err := n.Decode(body); err != nil {
		return
	}
	for a := range l.listeners[n.Channel] {
		a.receive(n)
	}
}
