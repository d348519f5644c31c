package filecache

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/expiry"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// term is an unbroken run of renewals. Leases end with the one they were granted in.
type term struct{ end atomic.Pointer[time.Time] }

func (t *term) left() time.Duration {
	if fault.Planted("clocks-stand-still") {
		return time.Second
	}
	return expiry.Left(*t.end.Load())
}

// overslept reports whether the term has ended by the wall clock alone, as after a suspension.
// The kernel's caches expire by the other clock, and so still answer.
func (t *term) overslept() bool { return t.left() <= 0 && time.Until(*t.end.Load()) > 0 }

// wakeCheck is how often a tenancy looks for such terms.
const wakeCheck = 200 * time.Millisecond

type shard struct {
	cluster uint64
	id      branch.ShardID
}

// tenancy renews, with one call, the leases of a process's caches in one shard.
// A holder's writes do not recall its own lease, so two caches of one branch
// never share a tenancy.
type tenancy struct {
	holder uint64
	shard  shard
	term   atomic.Pointer[term]
	begun  chan struct{} // closed after the first attempt to renew
	stop   context.CancelFunc

	// checked are the leases that the shard has vouched for since its number last changed. Only renew uses it.
	checked, checkedFollows map[branch.ID]uint64
	// heard are the last reply's recalls, likewise.
	heard []filewire.Recall

	// Guarded by Host.mu.
	caches map[branch.ID]*Cache
	barred map[branch.ID]bool // a write in this holder's name may yet land
}

func (h *Host) join(c *Cache) *tenancy {
	h.mu.Lock()
	defer h.mu.Unlock()
	id, shard := c.Branch.Branch, shard{c.Branch.Base.Cluster, c.Branch.Shard}
	for _, t := range h.tenancies[shard] {
		if t.caches[id] == nil && !t.barred[id] {
			t.caches[id] = c
			return t
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	t := &tenancy{
		holder: filewire.NewSecret(), shard: shard, begun: make(chan struct{}), stop: stop,
		caches: map[branch.ID]*Cache{id: c}, barred: map[branch.ID]bool{}, checked: map[branch.ID]uint64{}, checkedFollows: map[branch.ID]uint64{},
	}
	h.tenancies[shard] = append(h.tenancies[shard], t)
	go h.renew(ctx, t)
	go h.watchForWaking(ctx, t)
	return t
}

// leave takes a branch out of a tenancy: for good, unless all its writes are settled.
func (h *Host) leave(t *tenancy, id branch.ID, settled bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(t.caches, id)
	if !settled {
		t.barred[id] = true
	}
	if len(t.caches) == 0 {
		t.stop()
		h.tenancies[t.shard] = slices.DeleteFunc(h.tenancies[t.shard], func(other *tenancy) bool { return other == t })
	}
}

func (h *Host) renew(ctx context.Context, t *tenancy) {
	seq := h.renewOnce(ctx, t, 0)
	close(t.begun)
	for ctx.Err() == nil {
		seq = h.renewOnce(ctx, t, seq)
		if seq == 0 {
			retry.Sleep(ctx, 20*time.Millisecond)
		}
	}
}

func (h *Host) watchForWaking(ctx context.Context, t *tenancy) {
	for ctx.Err() == nil {
		retry.Sleep(ctx, wakeCheck)
		h.mu.Lock()
		for _, c := range t.caches {
			if term := c.term.Load(); term != nil && term.overslept() {
				go c.guarded(c.CheckTerm)
			}
		}
		h.mu.Unlock()
	}
}

// renewOnce returns the reply's number, or zero after a failure.
func (h *Host) renewOnce(ctx context.Context, t *tenancy, after uint64) uint64 {
	var session filewire.Session
	var in branch.ID
	request := filewire.RenewRequest{Holder: t.holder, After: after}
	h.mu.Lock()
	for _, lease := range t.heard {
		if lease.Follows && t.caches[lease.Branch] != nil && len(request.Check) < filewire.MaxCheck {
			request.Check = append(request.Check, lease)
		}
	}
	for id, c := range t.caches {
		session, in = c.Session, id // any branch's credentials will do, and the next try may have others
		if lease := c.lease.latest.Load(); c.term.Load() != nil && t.checked[id] != lease && len(request.Check) < filewire.MaxCheck {
			request.Check = append(request.Check, filewire.Recall{Branch: id, Lease: lease})
		}
		if lease := c.follower.standing.Load(); lease != 0 && t.checkedFollows[id] != lease && len(request.Check) < filewire.MaxCheck {
			request.Check = append(request.Check, filewire.Recall{Branch: id, Lease: lease, Follows: true})
		}
	}
	left := func(id branch.ID, _ uint64) bool { return t.caches[id] == nil }
	maps.DeleteFunc(t.checked, left)
	maps.DeleteFunc(t.checkedFollows, left)
	h.mu.Unlock()
	if session.Cluster == nil {
		return 0
	}
	sent := time.Now()
	reply, err := filewire.Call(ctx, session.Pinned(in), filewire.RenewCall, request)
	if err != nil {
		return 0
	}
	// Recalls come first: the new term is not for what they end.
	h.tell(t, slices.DeleteFunc(reply.Lost, func(l filewire.Recall) bool { return l.Follows && slices.Contains(t.heard, l) }), (*Cache).lose)
	h.tell(t, reply.Recalls, (*Cache).recall)
	for _, lease := range request.Check {
		if lease.Follows {
			t.checkedFollows[lease.Branch] = lease.Lease
		} else {
			t.checked[lease.Branch] = lease.Lease
		}
	}
	t.heard = reply.Recalls
	if reply.Seq != after {
		clear(t.checked)
		clear(t.checkedFollows)
	}
	current := t.term.Load()
	if current == nil || current.left() <= 0 {
		current = new(term)
	}
	// The margin covers clocks that run at different rates, and the kernel's coarse one.
	current.end.Store(new(sent.Add(reply.Term - reply.Term/16)))
	t.term.Store(current)
	return reply.Seq
}

// tell passes the news of each lease to its cache.
func (h *Host) tell(t *tenancy, leases []filewire.Recall, hear func(c *Cache, holder, lease uint64)) {
	for _, lease := range leases {
		h.mu.Lock()
		c := t.caches[lease.Branch]
		h.mu.Unlock()
		switch {
		case c == nil:
		case lease.Follows:
			go c.guarded(func() { c.catchUp(t.holder, lease.Lease) })
		default:
			c.guarded(func() { hear(c, t.holder, lease.Lease) })
		}
	}
}
