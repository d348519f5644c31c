package session

import (
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
)

// A route is the way that a planned call tries first. One that declines a call leaves no trace, and the call then goes to a backend.
type route uint8

const (
	onABackend route = iota
	atTheDoor        // a read whose answer the door may have or compose; see recall.go
	asADraft         // a write of one row that the door may work out, or the start or end of a block of those; see draft.go
	byFreight        // a write of one row that may share its commit; see freight.go
)

// maxQuestion bounds the parameters of a read that the door answers.
const maxQuestion = 4 << 10

func (s *Session) routeOf(c *call) route {
	switch p := &s.pipe; {
	case p.failed(): // so the call may have no plan
	case !s.state.portable(), s.state.unsettled: // only the session's own backend has all its state
	case c.parse != nil && c.statement.alias != "": // the door must learn what a named statement takes and returns
	case c.plan.Read != nil && s.mayRecall(c):
		return atTheDoor
	case s.mayDraft(c):
		return asADraft
	case c.plan.OneRow && s.maySend(c):
		return byFreight
	}
	return onABackend
}

// mayRecall reports whether a read needs nothing of a backend, and would leave nothing there.
func (s *Session) mayRecall(c *call) bool {
	switch p := &s.pipe; {
	case !p.watching(), !p.branch.KeepsDefaults(): // values may be printed otherwise than those that the door holds
	case !c.isWhole(), !c.last: // a portal would be left
	case !p.synced, len(p.replies) > 0: // earlier statements have yet to be answered
	case len(c.values) > maxQuestion, !isLight(c):
	case p.status == idle:
		return true
	default:
		return s.transaction.seesLatest()
	}
	return false
}

// seesLatest reports whether the client is in a block that sees all that is committed, and that the server need not hear from to time it.
func (t *transaction) seesLatest() bool {
	return t.pipe.status == open && !t.pipe.implicit && t.fresh && !t.state.settings.timesTransactions
}

// maySend reports whether a direct write of one row could run on any backend, in others' transaction.
func (s *Session) maySend(c *call) bool {
	switch p, grounded := &s.pipe, s.tenant.groundedAt.Get(); {
	case p.status != idle, p.backend != nil: // it is not a whole transaction
	case s.state.settings.hidesWarnings: // by which the server says that a commit has not reached its standby
	case c.statement.Has(sqltext.ReadsClock): // a literal such as 'now' is read when the statement is prepared
	default:
		return grounded == 0 || grounded.Age() > fault.Wait("grounded", groundedFor)
	}
	return false
}
