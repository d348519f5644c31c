// Package conduit serves a client in one of its branch's real databases, on a backend that is its alone while it has one.
//
// One goroutine passes the client's messages up (up.go), and another the server's down (down.go). Every message gets
// its answer from the server, so the two need not agree on an order: a statement that the door refuses or carries out
// is replaced by one that says so (admit.go). A third goroutine holds the session to its branch's limits (watch.go).
// Between transactions it can leave its backend, and go on with another (leave.go, carry.go).
//
// What the door reads of a text is no wall, since a function can run any other. The walls are in package realdb.
package conduit

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// callTimeout bounds what the door does for a session by other ways than its backend.
const callTimeout = 10 * time.Second

// Config describes a session.
type Config struct {
	Client  *wire.Conn
	User    string    // that the client logged in as
	Handle  branch.ID // of its branch
	Name    string    // of its database
	Relayed bool      // so it can be handed over
	Finder  Finder
	Main    *rowstore.Store
	Texts   *semaphore.Weighted // of at least MaxText bytes, for the long texts that all of a door's sessions hold
	Quota   Quota
}

// A Finder follows a database from one copy to the next. Package fork says what Claim and Missing do.
type Finder interface {
	// Find returns branch.ErrDiscarded if the branch has gone, or its database of that name is now a hidden fork.
	Find(ctx context.Context, owner branch.Access, name string) (*Place, error)
	// Follow is branch.Directory's.
	Follow(ctx context.Context, from *branch.View) (branch.Access, error)
	Claim(ctx context.Context, owner, sealed *branch.View) error
	Missing(ctx context.Context, owner *branch.View) error
}

// A Quota knows a branch's real databases, to which its limits apply together.
type Quota interface {
	Own(owner *branch.View) []branch.RealID
	// CheckSize returns branch.ErrLimit if they have grown too large.
	CheckSize(ctx context.Context, owner *branch.View) error
}

// A Session is one client that has logged in.
type Session struct {
	Config
	// Cancel requests must have these.
	ID  uint32
	Key [4]byte

	settings map[string]string    // of its login
	current  atomic.Pointer[stay] // or the last, while it is away
	ctx      context.Context
	end      context.CancelCauseFunc
	running  sync.WaitGroup
	holds    atomic.Int64 // how many forks have asked it to begin no transaction
	frozen   atomic.Int64 // the last of those that asked it to begin no statement

	asked atomic.Bool // to go to another door
	tried clock.Mark  // when it last could not
	stays atomic.Bool // and that was not for a passing reason

	turn       sync.Mutex // see leave.go; it guards these
	passed     int64      // the holds that are over
	midway     bool       // the server has had part of what comes before a Sync
	carried    bool       // its backend has been given another's state
	ready      *readiness
	traces     traces
	statements map[string]*chores // those that have any
	loans      loans

	ownCloses sync.Map    // the door's, by their place since the last Sync, each with its hiding
	hides     atomic.Bool // it has any

	owed        atomic.Int64 // ReadyForQuery messages
	failures    atomic.Int64 // ErrorResponse messages
	status      atomic.Int32 // in the last of them
	backslashes atomic.Bool  // standard_conforming_strings is off
	restated    atomic.Bool  // the server has reported a change of how it reads literals
	stirred     atomic.Bool  // a message has passed since the session was last watched
	leaving     atomic.Bool  // the client has sent Terminate, so the server will hang up
	notified    atomic.Bool  // it has listened, and so can stall while it is at rest
	sent        clock.Mark   // when the first message since the last ReadyForQuery went up
	latest      atomic.Value // see show
	// The next error is in truth this one, if it has the code for which that is kept.
	provoked, canceled atomic.Pointer[pgproto3.ErrorResponse]
}

// Start connects to the database, and queues for the client all that follows authentication. Luggage is nil unless the session comes from another door.
func Start(ctx context.Context, config Config, at *Place, parameters map[string]string, luggage *Luggage) (*Session, error) {
	s := &Session{Config: config, statements: map[string]*chores{}}
	var err error
	if s.settings, err = session.LoginSettings(parameters); err != nil {
		return nil, err
	}
	s.ctx, s.end = context.WithCancelCause(context.WithoutCancel(ctx))
	st, err := s.connect(ctx, at, at.Owner, 0)
	if err != nil {
		s.end(err)
		return nil, err
	}
	s.current.Store(st)
	s.status.Store('I')
	s.ID = st.backend.PID
	_, _ = rand.Read(s.Key[:])
	if luggage != nil {
		if err := s.resume(st, luggage); err != nil {
			s.Close()
			return nil, err
		}
	}
	for name, value := range st.backend.ParameterStatuses {
		s.Client.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	s.Client.Send(&pgproto3.BackendKeyData{ProcessID: s.ID, SecretKey: s.Key[:]})
	s.Client.Put('Z', []byte{'I'})
	return s, nil
}

// PID is its latest backend's.
func (s *Session) PID() uint32 { return s.current.Load().backend.PID }

// start runs a part of the session, whose failure ends it.
func (s *Session) start(part func() error) { s.running.Go(func() { s.guard(part) }) }

// Serve answers the client until the session ends, and returns why it has.
func (s *Session) Serve() error {
	s.start((&down{Session: s, stay: s.current.Load()}).run)
	s.start((&up{Session: s}).run)
	s.start(s.watch)
	<-s.ctx.Done()
	_ = s.Client.SetReadDeadline(clock.Past)
	_ = s.Client.SetWriteDeadline(time.Now().Add(time.Second))
	s.turn.Lock()   // whoever has it may yet start a part
	s.turn.Unlock() //nolint:staticcheck // and nobody takes it now
	s.running.Wait()
	reason := context.Cause(s.ctx)
	if errors.Is(reason, session.ErrLost) && s.leaving.Load() && s.Settled() {
		return session.ErrClientGone
	}
	return reason
}

// Interrupt ends the session from another goroutine.
func (s *Session) Interrupt(reason error) { s.end(reason) }

// call returns the context for a piece of the door's own work, which the end of the session does not cut short.
func (s *Session) call() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(s.ctx), callTimeout)
}

// Cancel fails the running statement, if there is one, from another goroutine.
func (s *Session) Cancel() {
	ctx, cancel := s.call()
	defer cancel()
	if st := s.current.Load(); st.left.Load() == nil {
		_ = st.backend.Cancel(ctx)
	}
}

// Close rolls back what the client has left open.
func (s *Session) Close() {
	s.end(session.ErrClientGone)
	if st := s.current.Load(); st.left.Load() == nil {
		s.close(st)
	}
}

// Activity describes the session to the others of its branch.
func (s *Session) Activity(ctx context.Context) (a session.Activity, _ error) {
	st := s.current.Load()
	row, err := st.backend.Activity(ctx)
	if away := st.left.Load(); away != nil {
		return away.activity, nil
	}
	if err == nil {
		err = json.Unmarshal(row, &a)
	}
	a.Database, a.Real, a.Address, a.Port = s.Name, true, "", 0
	return a, err
}

// clientError is the reason to end for a failure of the client's socket.
func clientError(err error) error {
	if errors.Is(err, wire.ErrLength) {
		return errLength
	}
	return session.ErrClientGone
}
