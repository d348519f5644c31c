package session

import (
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// maxDirect bounds the direct writes of one block. Each has a subtransaction, and takes locks that tine_run.lock does not count.
const maxDirect = 32

// tryDirectly gives a call the direct form of its plan, if it has one. As a whole transaction, that form takes the commit lock
// itself and needs no context, so nothing of the door's goes with it. In a block it runs in a savepoint.
func (s *Session) tryDirectly(c *call) {
	p, t := &s.pipe, &s.transaction
	if !c.isWhole() || !c.last || !p.synced || c.indirect || c.asWritten || p.failed() {
		return
	}
	inBlock := p.status == open && !p.implicit && t.fresh && t.directs < maxDirect && !fault.Slow("direct-in-block")
	if !inBlock && (p.status != idle || !strings.HasPrefix(t.defaultIsolation(), "read ")) {
		return
	}
	direct := c.plan.Directly()
	if inBlock && direct != nil {
		if !direct.OneRow || direct.Draws || direct.Defers {
			return
		}
		direct.NeedsContext, direct.Retryable = true, true
		t.directs++
	}
	// What is wrong with the client's parameters is for the general form to say.
	if direct != nil && c.values.Count() == direct.Params && len(c.statement.types) <= 4*direct.Params {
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
