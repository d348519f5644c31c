package conduit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/realdb"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// roomWait is how long a session waits for others to make room on a crowded server.
const roomWait = 30 * time.Second

// A Place is where a database is, until it is next copied or its branch moves.
type Place struct {
	Owner, Database branch.Access
	Home            *session.Home
	Server          *realdb.Server
}

// A stay is the part of a session that one backend serves.
type stay struct {
	Place
	backend  *realdb.Backend
	server   *wire.Conn
	timeline rowstore.Timeline
	release  func()        // undoes what ties the backend to this node and this session
	drained  chan struct{} // closed once nothing more passes down from it

	job  atomic.Pointer[func() error] // for the way down to run, at the next ReadyForQuery
	left atomic.Pointer[absence]      // set once the session has left it
}

// connect logs in to the database, which it looks for again if that has moved on from at. A turn is as in package realdb.
func (s *Session) connect(ctx context.Context, at *Place, owner branch.Access, turn int64) (*stay, error) {
	began := time.Now()
	return retry.WhileBusy(ctx, func() (st *stay, err error) {
		if at == nil {
			if at, err = s.Finder.Find(ctx, owner, s.Name); err != nil {
				return nil, err
			}
		}
		st, err = s.attempt(ctx, *at, turn)
		switch {
		case errors.Is(err, realdb.ErrCrowded) && time.Since(began) < roomWait:
			return nil, branch.ErrBusy
		case errors.Is(err, realdb.ErrSealed):
			err = s.Finder.Claim(ctx, at.Owner.View, at.Database.View)
		case errors.Is(err, realdb.ErrMissing):
			err = s.Finder.Missing(ctx, at.Owner.View)
		case !errors.Is(err, branch.ErrDiscarded):
			return st, err
		}
		at = nil
		if err == nil || errors.Is(err, branch.ErrDiscarded) {
			err = branch.ErrBusy
		}
		return nil, err
	})
}

func (s *Session) attempt(ctx context.Context, at Place, turn int64) (*stay, error) {
	if err := s.Quota.CheckSize(ctx, at.Owner.View); err != nil {
		return nil, err
	}
	st := &stay{Place: at, timeline: at.Home.Store.Timeline(), drained: make(chan struct{})}
	var err error
	st.backend, err = at.Server.Connect(ctx, realdb.Login{Database: at.Database.View, User: s.User, Settings: s.settings, TempBytes: at.Home.Limits.Bytes, Turn: turn})
	if err != nil {
		return nil, err
	}
	st.server = wire.NewConn(st.backend.Conn)
	st.server.Clips = true
	stop := context.AfterFunc(s.ctx, func() { _ = st.server.SetDeadline(clock.Past) })
	strike, err := at.Home.Keeper.Enrol(ctx, st.backend.PID, st.backend.Started)
	st.release = func() { stop(); strike() }
	if err != nil {
		s.close(st)
		return nil, err
	}
	return st, nil
}

// close ends a stay's backend, and rolls back what is open there.
func (s *Session) close(st *stay) {
	ctx, cancel := s.call()
	defer cancel()
	st.backend.Close(ctx)
	st.release()
}
