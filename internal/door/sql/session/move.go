package session

// A session belongs to a handle, and outlasts a reset or a rebase. Between transactions it passes to the new branch, with its settings,
// prepared statements, temporary tables, channels and advisory locks. A transaction cannot, and fails as one does that has lost a race.
// None of this keeps a write out of the old branch: its fence does.

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// moveWait bounds the wait for a move to settle.
const moveWait = time.Minute

var errMoved = sqlstate.Hinted(sqlstate.Errorf(sqlstate.Serialization, "could not serialize access, since the branch has been reset or rebased"), "Repeat the transaction.")

// errMovedHalfway takes its place once a procedure has committed, since a repeat would do that part twice.
var errMovedHalfway = sqlstate.Hinted(sqlstate.Errorf(sqlstate.Prerequisite, "the procedure was stopped after a commit, since the branch has been reset or rebased"),
	"A rebase keeps what it had committed. Check that before calling it again.")

// Follow returns what has replaced a session's branch and database, or ErrDiscarded if nothing has.
type Follow func(ctx context.Context, owner, database *branch.View) (newOwner *branch.View, newDatabase branch.Access, err error)

// passage is a pipe's dealings with moves.
type passage struct {
	// moved reports whether the session's branch, which a store has just called discarded, has a successor.
	moved func() bool
	// metMove is the kind of move at whose fence the last attempt at a statement failed, if it did.
	metMove branch.Move

	passing   sync.Mutex  // held to change the session's branch, and by other goroutines to act on which it is
	overtaken atomic.Bool // see Overtake
	untold    bool        // its transaction has been aborted for a move, and the client has yet to hear
}

func (s *Session) successor() (*branch.View, branch.Access, error) {
	home := s.pipe.home
	ctx, cancel := context.WithTimeout(home.ctx, moveWait)
	defer cancel()
	return home.Follow(ctx, s.planner.owner, s.planner.database.View)
}

// hasMoved ends the session if it cannot find out, lest its client be told that a live branch is discarded.
func (s *Session) hasMoved() bool {
	owner, _, err := s.successor()
	if err == nil {
		s.pipe.metMove = owner.Move
	} else if !errors.Is(err, branch.ErrDiscarded) {
		s.pipe.end(err)
	}
	return err == nil
}

// follow passes a session that is between transactions to its branch's successor, if the branch is gone. If there is none, it ends the session.
func (s *Session) follow() {
	p := &s.pipe
	if !s.planner.database.IsGone() {
		return
	}
	owner, database, err := s.successor()
	if err == nil && (!p.betweenTransactions() || p.failed()) {
		return
	}
	if err == nil {
		if database.View.Host == p.home.Store.Host() {
			err = p.branch.Move(p.home.ctx, s.planner.allowed(database.View))
		} else {
			err = s.rehome(database.View)
		}
		if errors.Is(err, branch.ErrDiscarded) && database.IsGone() {
			s.follow()
			return
		}
	}
	if err != nil {
		p.end(err)
		return
	}
	if p.known != nil {
		s.transaction.retire(true)
		p.known.Close()
		p.known = p.home.answers.Open(database)
	}
	clear(s.state.draws.uses) // which are the old branch's
	p.passing.Lock()
	defer p.passing.Unlock()
	p.shown.Lock()
	defer p.shown.Unlock()
	s.planner.owner, s.planner.database = owner, database
	p.current.Store(database.View)
}

// refuseLeftBehind fails a call whose transaction began in a branch that is gone, unless the call ends or could not continue it.
func (s *Session) refuseLeftBehind(c *call) {
	p, kind := &s.pipe, c.statement.Kind
	s.follow()
	if p.failed() || !s.planner.database.IsGone() || p.betweenTransactions() {
		return
	}
	switch {
	case kind == sqltext.Commit && !c.execute:
		return
	case kind == sqltext.Rollback, p.status == aborted && !p.untold:
	case kind == sqltext.Commit && p.acquire():
		p.closing = true
		p.fail(errMoved)
		p.closing = false
	default:
		p.fail(errMoved)
	}
	p.untold = false
}

// planAfterMove plans a transaction's first call again, in the new branch, if a move has stopped it before any of it ran: as it was planned, or
// announced, or waited for a backend. It reports whether it did.
func (s *Session) planAfterMove(c *call) (planned bool) {
	p := &s.pipe
	for p.failure != nil && p.failure.Message == errMoved.Message && p.betweenTransactions() && !p.ended() {
		p.metMove, planned = "", true
		p.recover()
		s.follow()
		c.stopHearing()
		s.plan(c)
	}
	return planned
}

// mayRepeatAfterMove reports whether a statement that was its own transaction, and has met a move's fence, is to run again in the new
// branch. A write that a reset has caught is not, since its client may have meant it for what has been undone.
func (s *Session) mayRepeatAfterMove(c *call) bool {
	p := &s.pipe
	if p.metMove == "" && p.failure.Message == errMoved.Message { // Overtake has stopped it
		s.hasMoved()
	}
	met := p.metMove
	p.metMove = ""
	if met == "" || p.failure.Code != errMoved.Code || !c.opens || p.implicit || c.plan.Writes && met != branch.Rebase {
		return false
	}
	c.hearing = nil // its answer was to be kept for the old branch
	return true
}

// Overtake tells the session, from another goroutine, that a move has settled. A transaction that is left behind is then aborted, so that it holds no locks.
func (s *Session) Overtake() {
	p := &s.pipe
	p.passing.Lock()
	defer p.passing.Unlock()
	if !s.planner.database.IsGone() || p.held() == nil {
		return
	}
	p.overtaken.Store(true)
	p.client.nudge()
	if p.runningSince.Age() > WatchEvery {
		p.cancel(errMoved)
	}
}

// abortLeftBehind is a resting session's part in Overtake and Relocate.
func (s *Session) abortLeftBehind() {
	p := &s.pipe
	if p.overtaken.Swap(false) && p.backend != nil && p.status == open && s.planner.database.IsGone() {
		p.provoke(errMoved)
		p.finish()
		p.recover()
		p.untold = true
	}
	s.follow()
}

// currentOwner returns the branch that has the session's handle. A session in another of its databases does not hear of a rebase.
func (pl *planner) currentOwner(ctx context.Context) *branch.View {
	if owner, _, err := pl.pipe.home.Follow(ctx, pl.owner, pl.owner); err == nil {
		return owner
	}
	return pl.owner
}
