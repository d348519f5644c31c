// Package conduit serves a client in one of its branch's real databases, on a backend that is its alone.
//
// One goroutine passes the client's messages up (up.go), and another the server's down (down.go). Every message gets
// its answer from the server, so the two need not agree on an order: a statement that the door refuses or carries out
// is replaced by one that says so (admit.go). A third goroutine holds the session to its branch's limits (watch.go).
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

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/realdb"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// callTimeout bounds what the door does for a session by other ways than its backend.
const callTimeout = 10 * time.Second

// Config describes a session.
type Config struct {
	Client          *wire.Conn
	User            string // that the client logged in as
	Owner, Database branch.Access
	Home            *session.Home
	Server          *realdb.Server
	Main            *rowstore.Store
	Texts           *semaphore.Weighted // of at least MaxText bytes, for the long texts that all of a door's sessions hold
	Quota           Quota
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
	Key [4]byte // that its cancel requests must have

	backend  *realdb.Backend
	server   *wire.Conn
	timeline rowstore.Timeline
	strike   func() // takes the backend off the keeper's roll
	ctx      context.Context
	end      context.CancelCauseFunc

	owed        atomic.Int64 // ReadyForQuery messages
	status      atomic.Int32 // in the last of them
	backslashes atomic.Bool  // standard_conforming_strings is off
	stirred     atomic.Bool  // a message has passed since the session was last watched
	leaving     atomic.Bool  // the client has sent Terminate, so the server will hang up
	notified    atomic.Bool  // it has listened, and so can stall while it is at rest
	sent        clock.Mark   // when the first message since the last ReadyForQuery went up
	latest      atomic.Value // see show
	// The next error is in truth this one, if it has the code for which that is kept.
	provoked, canceled atomic.Pointer[pgproto3.ErrorResponse]
}

// Start connects to the database, and queues for the client all that follows authentication.
func Start(ctx context.Context, config Config, parameters map[string]string) (*Session, error) {
	settings, err := session.LoginSettings(parameters)
	if err == nil {
		err = config.Quota.CheckSize(ctx, config.Owner.View)
	}
	if err != nil {
		return nil, err
	}
	s := &Session{Config: config, timeline: config.Home.Store.Timeline()}
	s.backend, err = s.Server.Connect(ctx, realdb.Login{Database: s.Database.View, User: s.User, Settings: settings, TempBytes: s.Home.Limits.Bytes})
	if err != nil {
		return nil, err
	}
	s.server = wire.NewConn(s.backend.Conn)
	s.server.Clips = true
	s.ctx, s.end = context.WithCancelCause(context.WithoutCancel(ctx))
	if s.strike, err = s.Home.Keeper.Enrol(ctx, s.backend.PID, s.backend.Started); err != nil {
		s.Close()
		return nil, err
	}
	s.status.Store('I')
	_, _ = rand.Read(s.Key[:])
	for name, value := range s.backend.ParameterStatuses {
		s.Client.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	s.Client.Send(&pgproto3.BackendKeyData{ProcessID: s.PID(), SecretKey: s.Key[:]})
	return s, nil
}

// PID is the backend's own.
func (s *Session) PID() uint32 { return s.backend.PID }

// Serve answers the client until the session ends, and returns why it has.
func (s *Session) Serve() error {
	var running sync.WaitGroup
	for _, part := range []func() error{(&up{Session: s}).run, (&down{Session: s}).run, s.watch} {
		running.Go(func() {
			if bug := mishap.Run(func() { s.end(part()) }); bug != nil {
				s.end(session.Crashed(bug))
			}
		})
	}
	<-s.ctx.Done()
	_ = s.server.SetDeadline(clock.Past)
	_ = s.Client.SetReadDeadline(clock.Past)
	_ = s.Client.SetWriteDeadline(time.Now().Add(time.Second))
	running.Wait()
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
	_ = s.backend.Cancel(ctx)
}

// Close rolls back what the client has left open.
func (s *Session) Close() {
	ctx, cancel := s.call()
	defer cancel()
	s.end(session.ErrClientGone)
	s.backend.Close(ctx)
	s.strike()
}

// Activity describes the session to the others of its branch.
func (s *Session) Activity(ctx context.Context) (a session.Activity, _ error) {
	row, err := s.backend.Activity(ctx)
	if err == nil {
		err = json.Unmarshal(row, &a)
	}
	a.Database, a.Real, a.Address, a.Port = s.Database.View.Database.Name, true, "", 0
	return a, err
}

// clientError is the reason to end for a failure of the client's socket.
func clientError(err error) error {
	if errors.Is(err, wire.ErrLength) {
		return errLength
	}
	return session.ErrClientGone
}
