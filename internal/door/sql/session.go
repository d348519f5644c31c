package sqldoor

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// maxMessage bounds one message from a client.
	maxMessage = 256 << 20
	// A larger message stays in the socket until its session has a backend. So the
	// pool bounds the memory that messages take, however many clients send them.
	smallMessage = 4 << 10
)

// session is one client. A single goroutine runs it, half duplex: it translates
// the client's messages into the backend's buffer, noting the reply that each is
// owed, and at Sync or Flush (or whenever it must know an outcome) sends them
// and relays the replies. Nothing is handed between goroutines on the way.
//
// Methods return no errors. Like PostgreSQL, a session that has failed ignores
// everything up to the next Sync, and one that has ended has failed for good.
type session struct {
	door      *Door
	socket    net.Conn
	client    *wire.Conn
	tenant    *tenant
	database  branch.Access   // the tenant's own, or one that it has created
	branch    *rewrite.Branch // nil on main
	id        uint32
	cancelKey [4]byte

	statements map[string]*statement
	portals    map[string]*call // those that the client may execute again
	transaction
	state
	serial serial

	asked      time.Time // when the first message since the last ReadyForQuery came
	failed     bool
	turnedAway bool                    // it failed for want of a backend, before it had read the message
	failure    *pgproto3.ErrorResponse // not yet reported
	ended      error

	lease   lease
	reading bool // the latest call is a short read

	mu          sync.Mutex // taken to change the next two fields, and by other goroutines to read them
	backend     *backend
	stopWaiting context.CancelCauseFunc
	interrupted atomic.Pointer[error]
	canceled    atomic.Pointer[pgconn.PgError]
	// The instants at which the statement, the wait for the client inside a
	// transaction, and the transaction began.
	runningSince, idleSince, openSince atomic.Int64
	// The last runningSince at which the server was seen to be waiting, not computing.
	blockedIn atomic.Int64
	resting   atomic.Bool // it waits for the client
}

func newSession(d *Door, conn net.Conn) *session {
	s := &session{door: d, socket: conn, client: wire.NewConn(conn), statements: map[string]*statement{}}
	s.status = idle
	_, _ = rand.Read(s.cancelKey[:])
	return s
}

func (s *session) serve() {
	if err := s.login(); err != nil {
		s.end(err)
	}
	for s.ended == nil {
		if kind, body := s.receive(); s.ended == nil {
			s.handle(kind, body)
		}
	}
	s.close()
}

func (s *session) handle(kind byte, body []byte) {
	fields := wire.Fields{Rest: body}
	if s.asked.IsZero() {
		s.asked = time.Now()
	}
	switch {
	case kind == 'X':
		s.end(errClientGone)
	case isGone(s.database):
		s.end(errDiscarded)
	case kind == 'S':
		s.sync()
	case kind == 'H':
		s.drain()
		s.report()
		s.flush()
	case kind == 'd', kind == 'c', kind == 'f': // what remains of a failed COPY
	case s.failed:
		if s.turnedAway && (kind == 'Q' || kind == 'F') {
			s.sync()
		}
	case kind == 'Q':
		s.onQuery(&fields)
	case kind == 'P':
		s.onParse(&fields)
	case kind == 'B':
		s.onBind(&fields, nil)
	case kind == 'D':
		s.onDescribe(&fields)
	case kind == 'E':
		s.onExecute(&fields)
	case kind == 'C':
		s.onClose(&fields)
	case kind == 'F':
		s.onFunctionCall(body)
	default:
		s.end(sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid frontend message type %d", kind))
	}
	if s.failure != nil && s.ended == nil {
		s.report()
		s.flush()
	}
}

// receive waits for the client's next message.
func (s *session) receive() (byte, []byte) {
	next := s.peek()
	if next == 0 {
		s.end(errMalformed)
		return 0, nil
	}
	defer s.idleSince.Store(0)
	failed := s.failed
	if s.turnedAway = false; next == 'd' || !s.roomToRead() { // data outside a COPY is ignored
		kind, err := s.client.Skip()
		s.checkClient(err)
		s.turnedAway = !failed
		return kind, nil
	}
	kind, body, err := s.client.Next(maxMessage)
	s.checkClient(err)
	return kind, body
}

// roomToRead waits until the client's next message may be held in memory. If it may not, the session has failed.
func (s *session) roomToRead() bool {
	if _, size, _ := s.client.Peek(); size <= smallMessage || size > maxMessage {
		return true
	}
	if s.acquire() {
		s.idleSince.Store(int64(now())) // a client that stops halfway holds the backend as an idle transaction does
	}
	return !s.failed
}

// peek waits for the client's next message, and returns its type.
func (s *session) peek() byte {
	if s.client.Buffered() == 0 {
		s.client.Rest()
		s.resting.Store(true)
		defer s.resting.Store(false)
		s.awaitClient()
	}
	kind, _, err := s.client.Peek()
	s.checkClient(err)
	return kind
}

func (s *session) awaitClient() {
	switch b := s.backend; {
	case b == nil:
	case s.status != idle || !b.synced:
		s.idleSince.Store(int64(now()))
	case s.listening:
		s.relayWhile(func() { _, _, _ = s.client.Peek() })
		if b.Buffered() > 0 {
			s.readUnprompted()
		}
	}
}

func (s *session) checkClient(err error) {
	switch {
	case errors.Is(err, wire.ErrLength):
		s.end(sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid message length: a message may hold at most %d MiB", maxMessage>>20))
	case err != nil:
		s.end(errClientGone)
	}
}

func (s *session) flush() {
	if s.ended == nil {
		s.checkClient(s.client.Flush())
	}
}

// end stops the session. The first reason stands, and an interrupt's before any.
func (s *session) end(reason error) {
	if cause := s.interrupted.Load(); cause != nil {
		reason = *cause
	}
	if s.ended == nil {
		s.ended = reason
	}
	s.failed = true
}

// lose ends the session because its backend broke.
func (s *session) lose(err error) {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		s.tenant.pool.trim(func(b *backend) bool { return hungUp(b.Conn.Conn) })
	}
	s.backend.synced = false
	s.end(errLost())
}

// close tells the client why it is leaving, once its locks are released.
func (s *session) close() {
	reason := s.ended
	if s.backend != nil {
		s.abandon()
	}
	if s.tenant != nil {
		s.door.dismiss(s)
	}
	if !errors.Is(reason, errClientGone) {
		_ = s.socket.SetWriteDeadline(time.Now().Add(time.Second))
		s.client.Send(response("FATAL", reason))
		_ = s.client.Flush()
	}
	_ = s.socket.Close()
}

// acquire makes sure that the session has a backend, with its settings.
func (s *session) acquire() bool {
	for s.backend == nil && !s.failed {
		b, err := s.tenant.pool.get(&s.lease, s.waitContext)
		if err != nil {
			s.fail(err)
			break
		}
		s.mu.Lock()
		s.backend = b
		s.mu.Unlock()
		if reason := s.interrupted.Load(); reason != nil {
			s.end(*reason)
			break
		}
		s.adopt()
		s.allowCancel(true)
	}
	return !s.failed
}

// fit ranks an idle backend by how little it must change to serve the session.
func (s *session) fit(b *backend) int {
	switch {
	case b.soiledBy == s:
		return 3
	case b.soiledBy != nil || b.settings != s.settings.encoded:
		return 0
	case b.reading == s.reading: // so that a few backends do all the short reads
		return 2
	default:
		return 1
	}
}

// release gives the backend up, and closes it unless it is fit for another client.
func (s *session) release(fit bool) {
	b := s.backend
	s.allowCancel(false)
	s.mu.Lock()
	s.backend = nil
	fit = fit && s.interrupted.Load() == nil
	s.mu.Unlock()
	if fit {
		b.reading = s.reading
		s.tenant.pool.put(&s.lease, b)
		return
	}
	b.close()
	if len(b.replies) > 0 {
		s.terminate(b)
	}
	s.tenant.pool.put(&s.lease, nil)
}

// abandon rolls back what a departing client left open.
func (s *session) abandon() {
	b := s.backend
	fit := b.synced && len(b.replies) == 0 && !s.pinned && !s.touched && s.interrupted.Load() == nil
	if fit && s.status != idle {
		s.ended, s.failed = nil, false
		s.own("ROLLBACK")
		fit = s.finish()
	}
	s.release(fit)
}
