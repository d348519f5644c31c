package session

// How a branch's statement sees and signals the branch's sessions, on all nodes.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// codeSignal is the notice of tine_run.signal.
const codeSignal = "TN016"

// ErrTerminated ends a session at the wish of another of its branch.
var ErrTerminated = sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection due to administrator command")

// Census reaches the sessions that have logged in as a branch.
type Census interface {
	// List passes asker on to Activities.
	List(ctx context.Context, owner branch.ID, asker uint32) ([]Activity, error)
	// Signal returns once the session's statement has been told to stop, or the session has ended.
	Signal(ctx context.Context, signal Signal) error
	// Obstructs reports whether any session does, and names the nodes that have not said.
	Obstructs(ctx context.Context, wanted *Wanted) (held bool, silent []string)
}

// Signal is a call of pg_cancel_backend or pg_terminate_backend.
type Signal struct {
	Owner     branch.ID // it does nothing to another branch's session
	PID       uint32
	Terminate bool
}

// takeCensus precedes each attempt at a call. Once a transaction has been told of the sessions, each of its later
// statements that could look must be told afresh. Nothing may precede a procedure that commits, so that one cannot look.
func (t *transaction) takeCensus(c *call) {
	p := t.pipe
	c.census = ""
	wanted := c.plan.ListsSessions || c.lacksSessions || t.counted && (c.plan.NeedsContext || c.plan.Opaque)
	if !wanted || c.values == nil || c.plan.Direct || p.status == aborted || c.plan.Commits && p.betweenTransactions() || !p.drain() {
		return
	}
	ctx, done := p.waitContext()
	defer done()
	sessions, err := p.home.Census.List(ctx, p.owner, p.id)
	if err != nil {
		p.fail(causeOr(ctx, err))
		return
	}
	nameBlockers(sessions)
	p.shield(sessions)
	encoded, _ := json.Marshal(sessions)
	c.census, t.counted = string(encoded), true
}

// causeOr returns the cancel or interrupt that has ended a wait, or else says that a node has not answered.
func causeOr(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, pool.ErrBusy) {
		return cause
	}
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.CannotConnectNow, "the branch's sessions cannot be reached: %v", err), "Try again, and see `tine status`.")
}

// wantsCensus reports whether a call has failed for want of one, and sees to it that the next attempt has it.
func (c *call) wantsCensus(failure *pgproto3.ErrorResponse) bool {
	first := !c.lacksSessions && rewrite.LacksSessions(failure)
	c.lacksSessions = c.lacksSessions || first
	return first
}

// nameBlockers turns the processes for which each session waits into sessions. Those of main and of Tine are left out.
// A resting session's advisory locks are with its node's keeper, and so are found by their keys.
func nameBlockers(sessions []Activity) {
	for i := range sessions {
		waiter := &sessions[i]
		processes := waiter.Blockers
		waiter.Blockers = nil
		awaited := slices.IndexFunc(waiter.Locks, func(l Lock) bool { return !l.Granted })
		if awaited < 0 {
			continue
		}
		wants := waiter.Locks[awaited]
		excludes := func(l Lock) bool {
			return l.Granted && l.Key != 0 && l.Key == wants.Key && (l.Mode == exclusiveLock || wants.Mode == exclusiveLock)
		}
		for _, other := range sessions {
			if other.PID != waiter.PID && (other.Backend != 0 && slices.Contains(processes, other.Backend) || slices.ContainsFunc(other.Locks, excludes)) {
				waiter.Blockers = append(waiter.Blockers, other.PID)
			}
		}
	}
}

// hearSignal takes in a codeSignal notice. Anybody can raise one, and it can do no more than the function.
func (p *pipe) hearSignal(notice *pgproto3.ErrorResponse) {
	signal := Signal{Owner: p.owner}
	if _, err := fmt.Sscan(notice.Message, &signal.PID, &signal.Terminate); err != nil || !p.maySignal(signal.PID) {
		return
	}
	if signal.PID == p.id && signal.Terminate {
		p.Interrupt(ErrTerminated)
		return
	}
	ctx, done := p.waitContext()
	defer done()
	if err := p.home.Census.Signal(ctx, signal); err != nil { // the statement is about to say that it succeeded
		p.end(causeOr(ctx, err))
	}
}
