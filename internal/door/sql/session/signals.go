package session

// What other goroutines may do to a session. A pipe is its pool's Holder, and its account's Owner.

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Interrupt ends the session, whatever it is waiting for.
func (p *pipe) Interrupt(reason error) {
	if !p.client.interrupt(reason) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.backend != nil {
		_ = p.backend.SetDeadline(clock.Past)
	}
	if p.stopWaiting != nil {
		p.stopWaiting(reason)
	}
}

// cancel fails the session's running statement, if it has one, with reason.
func (p *pipe) cancel(reason *pgconn.PgError) { p.stop(reason, false) }

// stop is cancel, and with terminate it ends the statement's process. Neither reaches one that is committing.
func (p *pipe) stop(reason *pgconn.PgError, terminate bool) {
	if reason != errMoved { // which must not stop an attempt in the new branch
		p.canceledAt.Start()
	}
	p.mu.Lock()
	b := p.backend
	if p.stopWaiting != nil {
		p.stopWaiting(reason)
	}
	p.mu.Unlock()
	if b == nil {
		return
	}
	b.Cancel(p, terminate, func() bool {
		running := p.runningSince.Get() != 0
		if running {
			p.canceled.Store(reason)
		}
		return running
	})
}

// A terminated session has terminateGrace to obey a cancel, and commitGrace to hear how its commit has ended.
const terminateGrace, commitGrace = time.Second, 20 * time.Second

var errCommitUnheard = sqlstate.Hinted(sqlstate.Errorf(sqlstate.OutcomeUnknown, "the session was terminated during a commit that has not ended"), errUnreplicated.Hint)

// Terminate ends the session, and returns once gone is closed. As on PostgreSQL, the client first hears of a commit that has happened.
func (s *Session) Terminate(gone <-chan struct{}) {
	p := &s.pipe
	p.doomed.Store(true)
	for began := time.Now(); ; { // a statement can miss or catch the signal
		waited := time.Since(began)
		p.shown.Lock()
		switch {
		case !p.committing.Load() && (!p.shown.active || waited > terminateGrace):
			p.Interrupt(ErrTerminated) // under the lock, before it can take up another statement
		case waited > commitGrace:
			p.Interrupt(errCommitUnheard)
		}
		p.shown.Unlock()
		p.stop(ErrTerminated, waited > terminateGrace)
		select {
		case <-gone:
			return
		case <-time.After(terminateGrace / 50):
		}
	}
}

// mayCommit precedes what commits a write. Either Terminate sees that it has been called, or it ends the session.
func (p *pipe) mayCommit() bool {
	p.committing.Store(true)
	if p.doomed.Load() {
		p.synced = false
		p.end(ErrTerminated)
	}
	return !p.failed()
}

// waitContext bounds a wait for a backend, which cancel and Interrupt also end.
func (p *pipe) waitContext() (context.Context, context.CancelFunc) {
	leave := p.queue()
	ctx, stop := context.WithCancelCause(context.Background())
	timer := time.AfterFunc(p.home.Limits.Wait, func() { stop(pool.ErrBusy) })
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopWaiting = stop
	if reason := p.client.interrupted.Load(); reason != nil {
		stop(*reason)
	}
	return ctx, func() {
		leave()
		timer.Stop()
		stop(nil)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stopWaiting = nil
	}
}

// held returns the session's backend, or nil. Only its fixed fields may be read.
func (p *pipe) held() *pool.Backend {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.backend
}

// Computing also holds while the session connects or rewrites, since its statement is about to run.
func (p *pipe) Computing() bool {
	if since := p.runningSince.Get(); since != 0 {
		return since != p.blockedIn.Get()
	}
	return p.Resting() == 0
}

// Resting is how long the session has waited for its client, with a backend.
func (p *pipe) Resting() time.Duration { return max(p.idleSince.Age(), p.pinnedSince.Age()) }

// Relies holds on main, where only a backend has a session's currval, and lacks the custom settings that came after its login.
func (p *pipe) Relies() bool { return p.servesMain.Load() }

// Yield asks the session to park.
func (p *pipe) Yield() {
	if p.parkableFrom.Age() > 0 && p.askedToPark.CompareAndSwap(false, true) {
		p.client.nudge()
	}
}

// Wake asks the session to pass its notifications on.
func (p *pipe) Wake() { p.client.nudge() }
