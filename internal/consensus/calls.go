package consensus

import (
	"context"
	"sync"
	"time"
)

// call is a LeaderMethod's, while it waits for one leader. A timer and a hook on the route's context for each would cost more than most calls do.
type call struct {
	began  time.Time
	limit  time.Duration // zero for none
	cancel context.CancelFunc
	slot   int
}

// calls has those that are waiting on a route.
type calls struct {
	mu      sync.Mutex
	waiting []*call
}

func (cs *calls) add(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.slot = len(cs.waiting)
	cs.waiting = append(cs.waiting, c)
}

func (cs *calls) remove(c *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	last := len(cs.waiting) - 1
	cs.waiting[c.slot] = cs.waiting[last]
	cs.waiting[c.slot].slot = c.slot
	cs.waiting[last] = nil
	cs.waiting = cs.waiting[:last]
}

// end cancels the calls that are due, or with nil all.
func (cs *calls) end(due func(*call) bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.waiting {
		if due == nil || due(c) {
			c.cancel()
		}
	}
}

func (h *Host) isOverdue(c *call) bool {
	return c.limit != 0 && time.Since(c.began) >= c.limit && !h.FrozenWithin(c.limit)
}

// endCalls cancels calls as they become overdue, and all when the host closes.
func (h *Host) endCalls() {
	for due, ticker := h.isOverdue, time.Tick(time.Second); due != nil; {
		select {
		case <-h.ctx.Done():
			due = nil
		case <-ticker:
		}
		for _, slot := range h.routes {
			slot.Load().calls.end(due)
		}
	}
}
