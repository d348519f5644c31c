package filecache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// follower is a client's leases from FollowCall. It takes the next before it gives back one that was recalled, so no edit falls between them.
type follower struct {
	latest   uint64
	term     *term           // in which that was granted
	recalled uint64          // the highest so far
	held     map[uint64]bool // true once Edited has been called for it
	asking   chan struct{}   // closed once the call for the next has ended
	leaving  sync.WaitGroup
	standing atomic.Uint64 // latest, until it is recalled; for the tenancy to check
}

func (f *follower) stands() bool { return f.latest > f.recalled && f.term.left() > 0 }

// Follow returns once Edited will be called for the next edit, or the cluster has failed to arrange that.
func (c *Cache) Follow() {
	for f := &c.follower; !f.stands() && !c.lease.ended; {
		if asking := f.asking; asking != nil {
			c.owner.Unlocked(func() { <-asking })
		} else if !c.askToFollow() {
			return
		}
	}
}

func (c *Cache) askToFollow() (granted bool) {
	f, tenancy := &c.follower, c.tenancy
	term := tenancy.term.Load()
	if term == nil || term.left() <= 0 {
		return false
	}
	f.asking = make(chan struct{})
	id, err := Ask(context.WithoutCancel(c.ctx), c, filewire.FollowCall, filewire.LeaseRequest{Holder: tenancy.holder})
	close(f.asking)
	f.asking = nil
	switch {
	case err != nil:
	case c.lease.ended || tenancy != c.tenancy:
		go c.unfollow(tenancy.holder, *id)
	case *id > f.recalled: // or its recall has overtaken it
		f.latest, f.term, f.held[*id] = *id, term, false
		f.standing.Store(*id)
	}
	return err == nil
}

// catchUp answers a recall, which is repeated until then. It takes the owner's lock itself.
func (c *Cache) catchUp(holder, id uint64) {
	f, begun := &c.follower, false
	c.locked(func() {
		begun, f.held[id] = f.held[id], true
		if holder == c.tenancy.holder { // or the number may be another shard's
			f.recalled = max(f.recalled, id)
			f.standing.CompareAndSwap(id, 0)
		}
	})
	if begun {
		return
	}
	if c.Edited != nil { // or an earlier cache of the tenancy left the lease behind
		c.Edited()
	}
	c.unfollow(holder, id)
	c.locked(func() { delete(f.held, id) })
}

// stopFollowing is for a cache that is leaving its tenancy, and so would not hear of recalls.
func (c *Cache) stopFollowing() {
	f, holder := &c.follower, c.tenancy.holder
	for id := range f.held {
		f.leaving.Go(func() { c.unfollow(holder, id) })
	}
	clear(f.held)
	f.latest = 0
	f.standing.Store(0)
}

// unfollow saves writers from waiting for the term to run out.
func (c *Cache) unfollow(holder, id uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), longestRest)
	defer cancel()
	_, _ = filewire.Call(ctx, c.Session, filewire.UnfollowCall, filewire.LeaseRequest{Holder: holder, Lease: id})
}

// NoteCommit takes note of whether a commit, which may have failed, needs announcing. It needs no lock.
func (c *Cache) NoteCommit(reply *filewire.ApplyReply) {
	if reply != nil && reply.Unannounced {
		c.edits.Add(1)
	}
}

// Announce returns once other clients have taken in this one's edits, and waits inside slowly. That is no part of a commit, since their
// questions may have to wait for it. After a failure the edits are stored, but must not be acknowledged.
func (c *Cache) Announce(slowly func(func())) (err error) {
	edits := c.edits.Load()
	if c.announced.Load() >= edits {
		return nil
	}
	var request filewire.LeaseRequest
	if c.tenancy != nil {
		request.Holder = c.tenancy.holder
	}
	slowly(func() { _, err = filewire.Call(c.ctx, c.Session, filewire.AnnounceCall, request) })
	if errors.Is(err, branch.ErrUnavailable) { // after any other, nobody reads the branch
		return err
	}
	c.announced.Store(max(c.announced.Load(), edits))
	return nil
}
