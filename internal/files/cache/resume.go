package filecache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/journal"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// identity is what another process needs to carry on as this client. What is cached is not kept.
type identity struct {
	Branch  filewire.OpenReply
	Doors   []string // as last learnt, since those that the mount was given may have been replaced
	Holders []uint64 // that may have leases in its name
}

// recorded tells whether a Cache's identity has changed.
type recorded struct {
	branch       branch.ID
	doors        *filewire.Cluster
	tenancy      *tenancy
	predecessors int
}

// Record keeps the cache's identity in its owner's journal, if that has changed or all is set.
func (c *Cache) Record(log *journal.Log, all bool) {
	now := recorded{c.Branch.Branch, c.Session.Cluster.Present(), c.tenancy, len(c.predecessors)}
	if now == c.recorded && !all {
		return
	}
	c.recorded = now
	id := identity{c.Branch, now.doors.Addrs(), slices.Clone(c.predecessors)}
	if c.tenancy != nil {
		id.Holders = append(id.Holders, c.tenancy.holder)
	}
	log.Put(journal.OfCache, func(c *journal.Coder) { journal.Value(c, &id) })
}

// Resume is Open for a client whose process has died. It needs no answer from the cluster.
func (h *Host) Resume(log *journal.Log, session filewire.Session, owner Owner) *Cache {
	var id identity
	for kind, c := range log.Records {
		if kind == journal.OfCache {
			journal.Value(c, &id)
		}
	}
	c := h.newCache(session.Through(id.Doors), id.Branch, owner)
	c.predecessors = id.Holders
	c.edits.Store(1) // its last may not have been announced
	return c
}

// lineageWait is how long a client that is being resumed waits to learn which listings it can share.
const lineageWait = 500 * time.Millisecond

// ResumeOwned is to Resume as OpenOwned is to Open.
func (h *Host) ResumeOwned(log *journal.Log, session filewire.Session) (c *Cache, stop func()) {
	c = h.Resume(log, session, nil)
	ctx, cancel := context.WithTimeout(c.ctx, lineageWait)
	defer cancel()
	c.lineage = h.lineageOf(ctx, c)
	return c, c.cancel
}

// Succeed precedes Start for a cache from Resume. It can then commit and follow, but takes no lease before Start.
func (c *Cache) Succeed(ctx context.Context) {
	c.tenancy, c.lease.acquiring = c.host.join(c), true
	begun := c.tenancy.begun
	var found *lineage
	c.owner.Unlocked(func() {
		found = c.host.lineageOf(ctx, c)
		<-begun
	})
	c.lineage = found
}

// ReleaseForPredecessors saves the branch's writers, this client among them, from waiting for the leases of processes that have died.
func (c *Cache) ReleaseForPredecessors() {
	holders := c.predecessors
	c.owner.Unlocked(func() { endAll(holders, c.release) })
}

// CatchUpForPredecessors follows that, or a move. It has the owner take in the edits that they were to hear of, and ends their
// following. It takes the owner's lock itself.
func (c *Cache) CatchUpForPredecessors() {
	var holders []uint64
	var begun chan struct{}
	c.locked(func() { holders, begun = c.predecessors, c.tenancy.begun })
	<-begun // or it could not follow in its own name, and would miss the next edit
	c.Edited()
	endAll(holders, c.unfollow)
	c.locked(func() {
		for _, holder := range holders {
			if i := slices.Index(c.predecessors, holder); i >= 0 {
				c.predecessors = slices.Concat(c.predecessors[:i], c.predecessors[i+1:])
			}
		}
	})
}

func endAll(holders []uint64, end func(holder, lease uint64)) {
	var calls sync.WaitGroup
	for _, holder := range holders {
		calls.Go(func() { end(holder, 0) })
	}
	calls.Wait()
}
