package filecache

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// overtaken reports whether the cache has passed to another branch since it began a call in one. If the call's error says that it should, it first does.
func (c *Cache) overtaken(ctx context.Context, in branch.ID, err *error) bool {
	if errors.Is(*err, branch.ErrMoved) && c.Branch.Branch == in {
		if failure := c.pass(ctx); failure != nil {
			*err = failure
		}
	}
	return c.Branch.Branch != in
}

// pass makes the cache one of the branch to which its handle has moved.
func (c *Cache) pass(ctx context.Context) (err error) {
	from := c.Branch.Branch
	if c.warned == 0 {
		c.warned = c.Tick()
	}
	var reply *filewire.PassReply
	var next *Cache
	c.owner.Unlocked(func() {
		next, reply, err = c.successor(ctx, from, 0)
		fault.Point("mount.pass")
	})
	moved := func(Ticket) {}
	if err == nil && c.Moving != nil && c.Branch.Branch == from {
		by := reply.Move
		if reply.Relocated && by == branch.Rebase {
			by = branch.Relocation
		}
		moved, err = c.Moving(ctx, by, next.Branch.Branch)
	}
	if c.Branch.Branch != from { // another caller has got there first
		return nil
	}
	warned := c.warned
	c.warned = 0
	if err != nil {
		return err
	}
	ended := c.lease.ended
	c.End()
	c.Branch, c.lineage = next.Branch, next.lineage
	c.Session.Pin.Store(uint64(c.Branch.Branch))
	moved(warned)
	if c.Edited != nil {
		holders := append(slices.Clone(c.predecessors), c.tenancy.holder)
		for i, holder := range holders {
			holders[i] = filewire.MovedHolder(holder, c.Branch.Branch)
		}
		c.predecessors = holders
		go c.guarded(c.CatchUpForPredecessors)
	}
	if !ended {
		c.lease.restart()
		c.follower.recalled = 0
		c.tenancy = c.host.join(c)
		c.Insist()
	}
	return nil
}

// restart forgets the leases of another branch, whose numbers are another shard's.
func (l *lease) restart() {
	l.id, l.recalled, l.vacating, l.vacated, l.rest, l.restUntil, l.ended = 0, 0, 0, 0, 0, time.Time{}, false
	l.latest.Store(0)
}

// successor returns a cache, as OpenOwned does, of the branch that has replaced one. It needs no lock.
func (c *Cache) successor(ctx context.Context, from branch.ID, owner filewire.Owner) (*Cache, *filewire.PassReply, error) {
	reply, err := filewire.Call(ctx, c.Session.Pinned(from), filewire.PassCall, owner)
	if err != nil {
		return nil, nil, err
	}
	next := &Cache{Session: c.Session.Pinned(reply.Branch.Branch), Branch: reply.Branch, Scratch: c.Scratch, Broken: c.Broken, host: c.host, reader: c.reader, ctx: c.ctx, cancel: c.cancel}
	next.lineage = c.host.lineageOf(ctx, next)
	return next, reply, nil
}

// Successor is OpenOwned for an owner whose handle has moved. The same stop ends both caches.
func (c *Cache) Successor(ctx context.Context, owner filewire.Owner) (*Cache, *filewire.PassReply, error) {
	return c.successor(ctx, c.Branch.Branch, owner)
}
