package session

import (
	"strings"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// tryDirectly gives a call the direct form of its plan, if it has one and is a whole transaction. That form takes the
// commit lock itself and needs no context, so nothing of the door's goes with it.
func (s *Session) tryDirectly(c *call) {
	p := &s.pipe
	whole := c.values != nil && c.execute && c.last && c.limit == 0 && c.portal == "" && p.betweenTransactions()
	if !whole || c.indirect || p.failed() || !strings.HasPrefix(s.transaction.defaultIsolation(), "read ") {
		return
	}
	// What is wrong with the client's parameters is for the general form to say.
	if direct := c.plan.Directly(); direct != nil && c.values.Count() == direct.Params && len(c.statement.types) <= 4*direct.Params {
		c.plan, c.args = direct, p.branch.Args(direct)
	}
	if c.plan.Draws {
		c.args = append(c.args, c.spare)
	}
}

// failedDirectly reports whether the call's failure says only that it needs its general form.
func (p *pipe) failedDirectly(c *call) bool {
	described := p.failure.Routine == errResultChanged.Routine // otherwise than the general form
	return c.plan.Direct && (p.culprit == c || described) && !onlyWaited(p.failure.Code)
}

// onlyWaited reports whether an error is one that the general form would do nothing to avoid.
func onlyWaited(code string) bool {
	return code == sqlstate.Canceled || code == sqlstate.LockNotAvailable
}
