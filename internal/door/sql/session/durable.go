package session

// The door turns synchronous_commit on just before each commit that it sends. The user's code can still have the last
// word: a statement may commit by itself, and deferred triggers and held cursors run inside the commit. Such a commit
// is unwaited, and the door follows it with a durable one of its own before the client is told that the session is ready.

import (
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// unwaited is set from when a transaction may end in such a commit, until it has ended.
type unwaited struct {
	possible bool
	on       rowstore.Timeline
}

// mayNotWait reports whether the session may have changed how its commits wait.
func (s *state) mayNotWait() bool {
	return s.touched || s.unsettled || s.pinned || s.settings.hidesWarnings
}

// noteUnwaited follows state.note. A branch's procedures and deferred triggers are rewritten to wait, but one that fails still needs its witness.
func (t *transaction) noteUnwaited(c *call) {
	p, st := t.pipe, c.statement
	command := st.Kind == sqltext.Other || st.Kind == sqltext.Database
	possible := command && st.Has(sqltext.Holds) && !st.Has(sqltext.Writes) || c.plan.Commits && p.status == idle
	if p.branch == nil {
		commitsItself := command && st.Has(sqltext.Writes) && p.status == idle && t.state.mayNotWait()
		possible = possible || commitsItself || c.plan.Writes && t.state.tracesFor(st).defers
	}
	if possible && !t.unwaited.possible {
		t.unwaited = unwaited{true, p.home.Store.Timeline()}
	}
}

// flushUnwaited follows the end of a transaction, also one that has failed, since part of it may have committed.
func (t *transaction) flushUnwaited() {
	p, was := t.pipe, t.unwaited
	if !was.possible {
		return
	}
	if err := p.home.Store.Flush(p.home.ctx); err != nil {
		p.doubtCommit(err)
		return
	}
	p.witness(was.on)
}

// afterCommit follows the message that commits, and keeps its answer from the client until the commit has its witness.
func (t *transaction) afterCommit() {
	if t.wrote && !t.pipe.failed() {
		t.pipe.awaitWitness()
	}
}

func (p *pipe) awaitWitness() {
	on := p.home.Store.Timeline()
	p.expect(reply{then: func() { p.witness(on) }})
}

func (p *pipe) witness(on rowstore.Timeline) {
	if err := p.home.Store.Witness(p.home.ctx, on); err != nil {
		p.doubtCommit(err)
	}
}

// doubtCommit ends the session, without the answers that may tell of a commit.
func (p *pipe) doubtCommit(err error) {
	p.client.Retract(p.answered)
	p.end(sqlstate.Hinted(sqlstate.Errorf(sqlstate.OutcomeUnknown, "%v", err), errUnreplicated.Hint))
}
