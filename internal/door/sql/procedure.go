package sqldoor

import "github.com/tinedb/tine/internal/rows/sql/rewrite"

// A procedure may commit only if nothing precedes it in its transaction, not even
// the binding of the branch's context. So the context is given to the whole
// session beforehand, and taken back once the backend is idle.

func (s *session) bindAhead(c *call) {
	if !c.plan.Commits || !c.execute || c.values == nil || !s.betweenTransactions() {
		return
	}
	s.claimSequences(c.statement)
	s.own(rewrite.BindSessionSQL, s.branch.Token)
	s.touched, s.boundAhead = true, true
	if s.finish() {
		s.bound = s.branch.Token
	}
}

// unbind reports whether the backend is left with no context.
func (s *session) unbind() bool {
	if !s.boundAhead {
		return true
	}
	s.own(rewrite.BindSessionSQL, "")
	s.boundAhead = !s.finish()
	s.failed, s.failure = s.ended != nil, nil
	return !s.boundAhead
}
