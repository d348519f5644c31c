package session

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// maxMessage bounds one message from a client.
	maxMessage = 256 << 20
	// A larger message stays in the socket until its session has a backend. So the
	// pool bounds the memory that messages take, however many clients send them.
	smallMessage = 4 << 10
)

// Session is one client that has logged in.
type Session struct {
	tenant      *Tenant
	planner     planner
	transaction transaction
	state       state
	pipe        pipe
	leaving     leaving

	asked      clock.Instant // when the first message since the last ReadyForQuery came
	turnedAway bool          // it failed for want of a backend, before it had read the message
}

// New does no I/O. database is the tenant's own, or one that it has created, and id is the process id that the client is told.
func New(conn *wire.Conn, tenant *Tenant, home *Home, owner *branch.View, database branch.Access, id uint32) *Session {
	s := &Session{tenant: tenant}
	p := &s.pipe
	p.client.Conn, p.home, p.id, p.furnish = conn, home, id, s.transaction.furnish
	p.status, p.synced = idle, true
	p.lease.Holder, p.lease.Share = p, tenant.shareOf(home)
	p.database, p.owner, p.moved = database.View.Handle(), tenant.Handle, s.hasMoved
	p.current.Store(database.View)
	p.shown.started = clock.Now()
	p.shown.ready(idle)
	if cache := home.answers; cache != nil {
		p.known = cache.Open(database)
	}
	s.state.start(p, home.Keeper.Account(p))
	s.transaction.pipe, s.transaction.state = p, &s.state
	s.transaction.draft.Ask = p.client.nudge
	s.planner = planner{
		park: s.transaction.park,
		pipe: p, state: &s.state, serial: &s.transaction.serial,
		owner: owner, database: database,
	}
	s.planner.statements.allowance, s.planner.sqlPrepared.allowance, s.transaction.portals.allowance = &tenant.allowance, &tenant.allowance, &tenant.allowance
	return s
}

// Tenant returns the branch that logged in.
func (s *Session) Tenant() *Tenant { return s.tenant }

// Database returns the branch behind the database that the session is in.
func (s *Session) Database() branch.ID { return s.pipe.current.Load().Branch }

// Interrupt ends the session from another goroutine, whatever it is waiting for.
func (s *Session) Interrupt(reason error) { s.pipe.Interrupt(reason) }

// Cancel fails the running statement, if there is one, from another goroutine.
func (s *Session) Cancel() { s.pipe.cancel(errCanceled) }

// Start takes the parameters of the startup message, and queues those that the server reports.
// A session that another door has handed over has luggage too.
func (s *Session) Start(ctx context.Context, parameters map[string]string, luggage *Luggage) (err error) {
	p := &s.pipe
	var given string
	if p.home.rewriter == nil {
		given = p.home.functions.catchUp(ctx, p.home)
		p.lease.Intake = p.home.pool.Intake()
	} else {
		p.branch, err = p.home.rewriter.Open(ctx, s.planner.allowed(s.planner.database.View))
		if err != nil {
			return err
		}
		p.branch.Identify(p.id)
	}
	s.state.startup, err = startupSettings(parameters, p.branch)
	if err != nil {
		return err
	}
	if err := p.checkUserPath("search_path=" + s.state.startup.searchPath()); err != nil {
		return err
	}
	s.state.setSettings(s.state.startup)
	if luggage != nil {
		s.state.setSettings(luggage.settings())
	}
	known := p.greeting(given + s.state.settings.encoded)
	if known == nil {
		return p.why()
	}
	s.transaction.serial.server = known.isolation
	if p.branch == nil {
		p.told, s.state.login = map[string]string{}, known.login
		p.lease.Login = known.login
	}
	for name, value := range known.status {
		p.tell(name, value)
	}
	if p.ended() {
		return p.reason
	}
	if luggage != nil {
		s.unpack(luggage)
	}
	return s.startEarly(ctx)
}

// Serve answers the client until the session ends, and returns why it has.
func (s *Session) Serve() error {
	p := &s.pipe
	p.servesMain.Store(p.branch == nil)
	s.ready()
	for !p.ended() {
		if s.asked == 0 {
			s.rest()
		}
		kind, body := s.receive()
		if !p.ended() {
			s.handle(kind, body)
		}
	}
	return p.reason
}

// Abandon precedes Close after a panic, when nothing is known of the backend, or of what the client has been told since it was last ready.
func (s *Session) Abandon() {
	s.pipe.synced = false
	s.pipe.client.Retract(s.pipe.answered)
}

// Close rolls back what the client has left open, and releases its locks.
func (s *Session) Close() {
	p := &s.pipe
	p.servesMain.Store(false)
	p.loose.end()
	defer s.planner.statements.clear()
	defer s.planner.sqlPrepared.clear()
	defer s.transaction.portals.clear()
	defer s.state.locks.account.Close()
	if p.known != nil {
		defer p.known.Close()
		defer s.transaction.draft.Withdraw()
		defer s.transaction.retire(p.synced && len(p.replies) == 0)
	}
	if p.backend != nil {
		fit := p.synced && len(p.replies) == 0 && s.state.portable() && p.client.interrupted.Load() == nil
		p.release(fit && (p.status == idle || p.rollBack()))
	}
}

func (s *Session) handle(kind byte, body []byte) {
	p, fields := &s.pipe, wire.Fields{Rest: body}
	if s.asked == 0 {
		s.asked = clock.Now()
	}
	if kind != 'X' {
		s.follow()
	}
	switch {
	case kind == 'X', p.home.wasFrozen() && p.client.HungUp():
		p.end(ErrClientGone)
	case p.ended():
	case kind == 'S':
		s.onSync()
	case kind == 'H':
		p.drain()
		s.transaction.flushOwnCommits()
		p.report()
		p.flush()
	case kind == 'd', kind == 'c', kind == 'f': // what remains of a failed COPY
	case p.failed():
		if s.turnedAway && (kind == 'Q' || kind == 'F') {
			s.onSync()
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
		p.end(sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid frontend message type %d", kind))
	}
	if p.failure != nil {
		s.transaction.flushOwnCommits()
		p.report()
		p.flush()
	}
}

func (s *Session) onSync() {
	s.transaction.sync()
	if s.pipe.ended() {
		return
	}
	metric.SQLQuery.Took(s.asked.Age())
	s.asked = 0
	s.ready()
}

func (s *Session) ready() {
	p := &s.pipe
	p.shown.ready(p.status)
	p.client.Put('Z', []byte{byte(p.status)})
	p.answered = p.client.Position()
	p.flush()
	p.committing.Store(false)
	if p.doomed.Load() {
		p.end(ErrTerminated)
	}
}

// rest waits for the client after ReadyForQuery. Meanwhile it passes notifications on, and parks if it is asked to.
func (s *Session) rest() {
	p := &s.pipe
	s.leaveIfAsked()
	if p.client.Buffered() > 0 {
		return
	}
	if p.backend != nil {
		since := &p.idleSince
		if p.status == idle {
			since = &p.pinnedSince
		}
		since.Start()
		defer since.Clear()
		s.transaction.offer()
		defer p.parkableFrom.Clear()
	}
	for !p.ended() && p.client.Buffered() == 0 && p.client.doze() {
		if s.replayAtRest() {
			s.rest() // with a backend
			return
		}
		s.abortLeftBehind()
		s.transaction.fastenIfWanted()
		if p.askedToPark.Swap(false) && p.backend != nil {
			s.transaction.park()
		}
		if p.status == idle {
			s.state.listens.deliver()
		}
		p.flush()
		s.leaveIfAsked()
	}
}

// receive waits for the client's next message.
func (s *Session) receive() (byte, []byte) {
	p := &s.pipe
	next := s.peek()
	if next == 0 {
		p.end(errMalformed)
		return 0, nil
	}
	defer p.idleSince.Clear()
	failed := p.failed()
	s.turnedAway = false
	if next == 'd' || !s.roomToRead() { // data outside a COPY is ignored
		kind, err := p.client.Skip()
		p.checkClient(err)
		s.turnedAway = !failed
		return kind, nil
	}
	kind, body, err := p.client.Next(maxMessage)
	p.checkClient(err)
	return kind, body
}

// roomToRead waits until the client's next message may be held in memory. If it may not, the session has failed.
func (s *Session) roomToRead() bool {
	p := &s.pipe
	_, size, _ := p.client.Peek()
	if size > smallMessage && size <= maxMessage && !p.acquire() {
		return false
	}
	if p.backend != nil && size+wire.HeaderSize > p.client.Buffered() {
		p.idleSince.Start() // a client that stops halfway holds the backend as an idle transaction does
	}
	return true
}

// peek waits for the client's next message, and returns its type.
func (s *Session) peek() byte {
	p := &s.pipe
	if p.ended() {
		return 0
	}
	if p.backend != nil && p.client.Buffered() < wire.HeaderSize {
		p.idleSince.Start()
		defer p.idleSince.Clear()
	}
	kind, _, err := p.client.Peek()
	p.checkClient(err)
	return kind
}

// Dismiss tells a client why its connection is about to close.
func Dismiss(conn *wire.Conn, reason error) {
	if errors.Is(reason, ErrClientGone) {
		return
	}
	last := response("FATAL", reason)
	countFailure(last.Code)
	_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
	conn.Send(last)
	_ = conn.Flush()
}
