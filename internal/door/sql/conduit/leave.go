package conduit

// A session that is between transactions can leave its backend: for a fork or a reset, or to make room. See vacate.go in package realdb.
//
// Whoever has s.turn may write to the backend. The way up has it for each message, and anyone else only while the session is quiet.
// The way down alone reads, so that work is handed to it as a job.

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/rows/realdb"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// heldPoll is how often a held session asks whether it may go on. It is well within the gap between turns.
	heldPoll = 10 * time.Millisecond
	// returnTimeout is a login's.
	returnTimeout = time.Minute
	// firstLook is how long the way up can take to see that it is held.
	firstLook = time.Second
)

var (
	errLeft = errors.New("the session has left this backend")
	errTies = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection: its channels and advisory locks could not be kept while its branch was forked or reset")
)

// An absence is a session's time without a backend.
type absence struct {
	*baggage
	turn     int64 // within which a tied session must be back
	since    time.Time
	activity session.Activity
}

// readiness is what Hold has found. It stands until the session next runs.
type readiness struct {
	absence
	holds int64
}

// quiet needs the turn.
func (s *Session) quiet() bool { return s.still() && s.status.Load() == 'I' }

// still is quiet, but for a transaction that may be open.
func (s *Session) still() bool { return !s.midway && s.Settled() }

// Run carries out an errand. What it has begun goes on if ctx ends.
func (s *Session) Run(ctx context.Context, e realdb.Errand) realdb.Report {
	ctx, cancel := context.WithTimeout(ctx, e.Allowed())
	defer cancel()
	reported := make(chan realdb.Report, 1)
	go s.guard(func() error {
		report, err := s.errand(e)
		reported <- report
		return err
	})
	select {
	case report := <-reported:
		return report
	case <-ctx.Done():
		return realdb.Report{Obstacle: "a client that does not read"}
	}
}

// guard ends the session if fn fails.
func (s *Session) guard(fn func() error) {
	if bug := mishap.Run(func() {
		if err := fn(); err != nil {
			s.end(err)
		}
	}); bug != nil {
		s.end(session.Crashed(bug))
	}
}

func (s *Session) errand(e realdb.Errand) (report realdb.Report, err error) {
	switch e.Step {
	case realdb.Hold:
		return s.hold(e)
	case realdb.Freeze:
		return s.freeze(e), nil
	}
	away := s.current.Load().left.Load()
	if (away != nil) != (e.Step == realdb.Return) || away != nil && away.turn != e.Turn {
		return report, nil
	}
	if s.status.Load() != 'I' || !s.Settled() || !s.awaitQuiet(firstLook) {
		return report, nil
	}
	defer s.turn.Unlock()
	st, ready := s.current.Load(), s.ready
	switch {
	case e.Step == realdb.Return && st.left.Load() == away:
		return report, s.comeBack(st)
	case st.left.Load() != nil, ready == nil, ready.turn != e.Turn, ready.holds <= s.passed:
	case e.Step == realdb.Leave, e.Step == realdb.LeaveLoose && !ready.tied:
		return report, s.leave(st, ready.absence)
	}
	return report, nil
}

// awaitQuiet takes the turn, unless it reports false.
func (s *Session) awaitQuiet(patience time.Duration) bool { return s.await(s.quiet, patience) }

func (s *Session) await(state func() bool, patience time.Duration) bool {
	for began := time.Now(); ; {
		if s.turn.TryLock() {
			if state() && s.ctx.Err() == nil {
				return true
			}
			s.turn.Unlock()
		}
		if time.Since(began) >= patience || !retry.Sleep(s.ctx, time.Millisecond) {
			return false
		}
	}
}

func (s *Session) hold(e realdb.Errand) (report realdb.Report, _ error) {
	holds := s.holds.Add(1)
	if s.current.Load().left.Load() != nil {
		return report, nil
	} else if !s.awaitQuiet(e.Patience) {
		return realdb.Report{Obstacle: "a transaction that stays open"}, nil
	}
	defer s.turn.Unlock()
	st := s.current.Load()
	if st.left.Load() != nil {
		return report, nil
	}
	away, err := s.prepareToLeave(st)
	if o, ok := errors.AsType[obstacle](err); ok {
		return realdb.Report{Obstacle: string(o)}, nil
	} else if err != nil {
		return report, err
	}
	away.turn = e.Turn
	s.ready = &readiness{away, holds}
	return realdb.Report{Held: []uint32{st.backend.PID}}, nil
}

func (s *Session) freeze(e realdb.Errand) (report realdb.Report) {
	s.frozen.Store(s.holds.Add(1))
	if s.current.Load().left.Load() == nil && s.await(s.still, e.Patience) {
		defer s.turn.Unlock()
		report.Held = []uint32{s.PID()}
	}
	return report
}

// makeRoom has the session leave if it can, and has no ties.
func (s *Session) makeRoom() error {
	if !s.awaitQuiet(0) {
		return nil
	}
	defer s.turn.Unlock()
	_, err := s.leaveIfLoose(s.current.Load())
	return err
}

// leaveIfLoose needs the turn, and a quiet session. It reports whether it was another's lock that kept the session.
func (s *Session) leaveIfLoose(st *stay) (locked bool, _ error) {
	if st.left.Load() != nil {
		return false, nil
	}
	away, err := s.prepareToLeave(st)
	if err == nil && !away.tied {
		return false, s.leave(st, away)
	} else if o, stays := errors.AsType[obstacle](err); stays {
		return o == errLocked, nil
	}
	return false, err
}

func (s *Session) prepareToLeave(st *stay) (away absence, err error) {
	ctx, cancel := s.call()
	defer cancel()
	if away.activity, err = s.Activity(ctx); err != nil {
		return away, obstacle("a process that cannot be found")
	}
	err = s.onTheWayDown(st, func() (err error) {
		away.baggage, err = s.pack(st)
		return err
	})
	return away, err
}

// onTheWayDown runs a job once all that the server has sent is queued for the client. It needs the turn, and a quiet session.
func (s *Session) onTheWayDown(st *stay, job func() error) error {
	outcome, flushed := make(chan error, 1), make(chan struct{})
	st.job.Store(new(func() error {
		<-flushed // the server may answer before that has returned
		err := job()
		outcome <- err
		if _, harmless := errors.AsType[obstacle](err); harmless {
			return nil
		}
		return err
	}))
	st.server.Put('S', nil)
	failure := st.server.Flush()
	close(flushed)
	if failure != nil {
		return session.ErrLost
	}
	select {
	case err := <-outcome:
		return err
	case <-s.ctx.Done():
		<-st.drained // so that no job outlasts the turn
		return context.Cause(s.ctx)
	}
}

func (s *Session) leave(st *stay, away absence) error {
	s.ready = nil
	err := s.onTheWayDown(st, func() error {
		if !away.tied {
			away.turn = 0
		} else if err := s.freeLocks(st, away.baggage); err != nil {
			return errTies
		}
		return errLeft
	})
	if !errors.Is(err, errLeft) {
		return err
	}
	away.since = time.Now()
	st.left.Store(&away)
	s.close(st)
	return nil
}

// comeBack needs the turn.
func (s *Session) comeBack(last *stay) error {
	away := last.left.Load()
	ctx, cancel := context.WithTimeout(s.ctx, returnTimeout)
	defer cancel()
	select {
	case <-last.drained:
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
	holds := s.holds.Load()
	st, err := s.connect(ctx, nil, last.Owner, away.turn)
	for errors.Is(err, branch.ErrUnavailable) && retry.Sleep(ctx, session.WatchEvery) { // a leader is being chosen
		st, err = s.connect(ctx, nil, last.Owner, away.turn)
	}
	if errors.Is(err, branch.ErrDiscarded) || sqlstate.Of(err) == sqlstate.UnknownDatabase {
		return errGone
	} else if err != nil {
		return err
	}
	err = s.unpack(st, away.baggage)
	if err == nil && away.tied {
		if inTime, _ := st.Server.Admits(ctx, s.Handle, away.turn); !inTime {
			err = errTies
		}
	}
	if err != nil {
		s.close(st)
		if o, ok := errors.AsType[obstacle](err); ok {
			return sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection: its database has been copied, and it had %s", o)
		}
		return err
	}
	if !away.tied { // the login has waited out any turn
		s.passed = holds
	}
	s.current.Store(st)
	s.start((&down{Session: s, stay: st}).run)
	return nil
}

// takeTurn returns the stay to which the client's next message may go, and the caller then has the turn. A transaction that is open goes on, unless it is frozen.
func (s *Session) takeTurn(goodbye bool) (*stay, error) {
	s.turn.Lock()
	if s.asked.Load() && s.quiet() && !goodbye && s.ctx.Err() == nil {
		if err := s.handOverIfAsked(); err != nil {
			s.end(err)
		}
	}
	for s.ctx.Err() == nil {
		st, holds := s.current.Load(), s.holds.Load()
		away := st.left.Load()
		held := holds != s.passed && (s.quiet() || s.frozen.Load() > s.passed && s.still())
		if away == nil && (!held || goodbye) {
			s.ready = nil
			return st, nil
		}
		if goodbye {
			s.end(session.ErrClientGone)
			break
		}
		if away != nil && !away.tied {
			if err := s.comeBack(st); err != nil {
				s.end(err)
			}
			continue
		}
		s.turn.Unlock()
		over, _ := st.Server.Admits(s.ctx, s.Handle, 0) // a backend is lost with its server
		if !over {
			retry.Sleep(s.ctx, heldPoll)
		}
		s.turn.Lock()
		if over && away != nil && s.current.Load() == st {
			s.end(errTies)
		} else if over {
			s.passed = holds
		}
	}
	s.turn.Unlock()
	return nil, context.Cause(s.ctx)
}
