package session

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var errCannotLeave = sqlstate.Hinted(
	sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection because its branch has moved to another row host, and it keeps something on the old one"),
	"Connect again. Temporary tables, held cursors, PREPARE, LISTEN and advisory locks cannot move.")

// rehome passes a session that is between transactions to the server of a branch that has been relocated. Only what the door keeps of it can go along.
func (s *Session) rehome(view *branch.View) error {
	p := &s.pipe
	if !s.state.portable() || !s.state.locks.account.Empty() {
		return errCannotLeave
	}
	home, err := p.home.HomeOf(p.home.ctx, view)
	if err != nil {
		return err
	}
	opened, err := home.rewriter.Open(home.ctx, s.planner.allowed(view))
	if err != nil {
		return err
	}
	if p.backend != nil {
		p.release(true)
	}
	opened.Succeed(p.branch)
	for _, entry := range s.planner.statements.entries {
		entry.value.rehomed = true
	}
	p.branch, p.early, p.lease.Share = opened, false, s.tenant.shareOf(home)
	s.state.start(p, home.Keeper.Account(p))
	p.shown.Lock()
	defer p.shown.Unlock()
	p.home = home
	return nil
}

// Home returns where the session's statements run, to another goroutine.
func (s *Session) Home() *Home {
	s.pipe.shown.Lock()
	defer s.pipe.shown.Unlock()
	return s.pipe.home
}

// Relocate tells the session, from another goroutine, that its branch has another home. It follows even if it is resting, since the old one may be removed.
func (s *Session) Relocate() { s.pipe.client.nudge() }

// MayFollow reports, to another goroutine, whether the session's branch is gone and it has no backend there.
func (s *Session) MayFollow() bool {
	if s.pipe.held() != nil {
		return false
	}
	s.pipe.shown.Lock()
	defer s.pipe.shown.Unlock()
	return s.planner.database.IsGone()
}
