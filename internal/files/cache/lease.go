package filecache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// After a recall a client goes without a lease for a while, and for longer if it
// had not held it long, so that it does not slow the writers of a busy branch.
const (
	shortestRest = 100 * time.Millisecond
	longestRest  = 10 * time.Second
)

type lease struct {
	id        uint64        // the last granted, until it is recalled
	latest    atomic.Uint64 // the last granted, for whoever lacks the lock
	since     Ticket
	sole      bool
	granted   time.Time
	recalled  uint64 // no lease up to this one may be used
	vacating  uint64 // the latest that the owner has been told to vacate
	vacated   uint64 // and that it has
	rest      time.Duration
	restUntil time.Time
	acquiring bool
	ended     bool
}

// Leased reports whether the client may cache. If not, it sees about a lease.
func (c *Cache) Leased() bool {
	if term := c.term.Load(); term != nil {
		if term == c.standing || term.left() > 0 {
			if c.LooksOnce {
				c.standing = term
			}
			return true
		}
		c.DropLease()
	}
	if !c.Resting() {
		c.Insist()
	}
	return false
}

// LookAgain is for an owner that has set LooksOnce.
func (c *Cache) LookAgain() { c.standing = nil }

// Resting reports whether the client would rather go without a lease.
func (c *Cache) Resting() bool {
	return !c.lease.restUntil.IsZero() && time.Until(c.lease.restUntil) >= 0
}

// Insist sees about a lease even during a rest. It reports whether there can be one.
func (c *Cache) Insist() bool {
	l := &c.lease
	if !l.acquiring && !l.ended {
		l.acquiring = true
		go c.guarded(func() { c.acquire(c.ctx) })
	}
	return !l.ended
}

// Current reports whether the answer to a question asked at that ticket still stands.
func (c *Cache) Current(asked Ticket) bool { return c.Leased() && asked > c.lease.since }

// Sole reports whether the client has the oldest of the branch's leases.
func (c *Cache) Sole() bool { return c.Leased() && c.lease.sole }

// Granted returns the version of the branch at which its latest lease began.
func (c *Cache) Granted() branch.Version { return branch.Version(max(c.lease.id, c.lease.recalled)) }

// Left is how long the lease is sure to last. It needs no lock.
func (c *Cache) Left() time.Duration {
	if term := c.term.Load(); term != nil {
		return max(term.left(), 0)
	}
	return 0
}

// CheckTerm ends a lease that ran out in a long pause of the process. It takes the owner's lock itself.
func (c *Cache) CheckTerm() {
	if term := c.term.Load(); term != nil && term.left() <= 0 {
		c.owner.Lock()
		defer c.owner.Unlock()
		c.Leased()
	}
}

// acquire tries once for a lease.
func (c *Cache) acquire(ctx context.Context) {
	c.owner.Lock()
	tenancy, in := c.tenancy, c.Branch.Branch
	c.touched, c.own, c.changes = nil, map[string]map[string]*filewire.File{}, 0 // the reply will cover all that came before
	c.owner.Unlock()
	select {
	case <-tenancy.begun:
	case <-ctx.Done():
	}
	var reply *filewire.AcquireReply
	term := tenancy.term.Load()
	if term != nil && term.left() > 0 {
		// A failure only means going without.
		reply, _ = filewire.Call(context.WithoutCancel(ctx), c.Session.Pinned(in), filewire.AcquireCall, filewire.LeaseRequest{Holder: tenancy.holder})
	}

	c.owner.Lock()
	defer c.owner.Unlock()
	l := &c.lease
	l.acquiring = false
	switch {
	case in != c.Branch.Branch:
		c.Insist()
	case reply == nil || reply.Lease <= l.recalled:
		l.restUntil = time.Now().Add(max(l.rest, shortestRest))
	case l.ended || tenancy != c.tenancy:
		go c.release(tenancy.holder, reply.Lease)
	default:
		l.id, l.sole, l.since, l.granted = reply.Lease, reply.Sole, c.Tick(), time.Now()
		c.touched = reply.Touched
		l.latest.Store(reply.Lease)
		c.term.Store(term)
	}
}

// DropLease forgets all that the lease covered, here and in the owner.
func (c *Cache) DropLease() { c.dropLease(0) }

func (c *Cache) dropLease(grace time.Duration) {
	if c.term.Load() != nil {
		c.dropListings()
		c.owner.LeaseEnded(grace)
		c.term.Store(nil)
	}
}

func (c *Cache) recall(holder, id uint64) {
	c.owner.Lock()
	defer c.owner.Unlock()
	if holder != c.tenancy.holder { // which it has left
		return
	}
	l := &c.lease
	l.recalled = max(l.recalled, id)
	if l.id != 0 && l.id <= id {
		c.dropLease(c.Left())
		if time.Since(l.granted) > max(l.rest, time.Second) {
			l.rest = 0
		}
		l.id, l.rest = 0, min(max(2*l.rest, shortestRest), longestRest)
		l.restUntil = time.Now().Add(l.rest)
	}
	switch { // a recall is repeated until it is answered
	case id > l.vacating:
		l.vacating = id
		go c.vacate(holder, id)
	case id <= l.vacated:
		go c.release(holder, id)
	}
}

// lose ends a lease that the shard has ended already. Nobody is waiting, so nothing that it covered can be trusted for a moment longer.
func (c *Cache) lose(_, id uint64) {
	c.locked(func() {
		if c.lease.id == id {
			c.DropLease()
			c.lease.id, c.lease.recalled = 0, max(c.lease.recalled, id)
		}
	})
}

func (c *Cache) vacate(holder, id uint64) {
	c.guarded(func() {
		c.owner.Vacate()
		c.locked(func() {
			if holder == c.tenancy.holder {
				c.lease.vacated = max(c.lease.vacated, id)
			}
		})
		c.release(holder, id)
	})
}

// GiveBack ends the lease, as a recall would, and returns once others may write. It takes the owner's lock itself.
func (c *Cache) GiveBack() {
	var holder, id uint64
	c.locked(func() {
		holder, id = c.tenancy.holder, c.lease.id
		c.DropLease()
		c.lease.id, c.lease.recalled, c.lease.restUntil = 0, max(c.lease.recalled, id), time.Now().Add(time.Second)
	})
	if id != 0 {
		c.vacate(holder, id)
	}
}

// release saves the branch's writers from waiting for the lease to run out.
func (c *Cache) release(holder, id uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), longestRest)
	defer cancel()
	_, _ = filewire.Call(ctx, c.Session, filewire.ReleaseCall, filewire.LeaseRequest{Holder: holder, Lease: id})
}

// Disown disowns a write whose outcome is unknown, so that if it lands
// later it recalls this client's lease as anyone else's would.
func (c *Cache) Disown() {
	c.own = nil
	c.DropLease()
	if c.lease.ended {
		return
	}
	if c.lease.id != 0 {
		go c.vacate(c.tenancy.holder, c.lease.id)
	}
	c.stopFollowing()
	c.host.leave(c.tenancy, c.Branch.Branch, false)
	c.tenancy, c.lease.id = c.host.join(c), 0
}
