package index

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index/shard"
)

// lessor is a leader's knowledge of holders' terms. The leases themselves are in
// the log, so a new leader has nothing to recover: it assumes that every holder
// got a full term just before it took over, which matters only to a write that
// has to recall a lease from a holder that does not answer.
//
// A recall's deadline is the end of the term that the holder had when it was
// issued. Every later Renewal carries the recall, so by that deadline the holder
// has either heard of it or had a gap in its terms.
type lessor struct {
	mu      sync.Mutex
	term    uint64    // of Raft, in which the rest was learned
	since   time.Time // when this node first acted as leader in that term
	holders map[shard.Holder]*tenant
	wanted  map[branch.ID]int // the number of writes that wait for a recall
	pruned  time.Time
	vacant  atomic.Uint64 // the term of Raft in which the shard is known to have no lease
}

type tenant struct {
	until   time.Time
	recalls map[shard.Lease]time.Time // and their deadlines
	seq     uint64
	news    chan struct{} // closed when seq changes
}

// tenant returns the holder's record, with the lessor locked.
func (r *replica) tenant(term uint64, holder shard.Holder) (*tenant, error) {
	l, now := &r.lessor, time.Now()
	l.mu.Lock()
	if term < l.term {
		l.mu.Unlock()
		return nil, consensus.ErrNotLeader
	}
	if term > l.term {
		l.term, l.since, l.holders = term, now, map[shard.Holder]*tenant{}
	}
	if now.Sub(l.pruned) > r.index.config.LeaseTerm {
		maps.DeleteFunc(l.holders, func(_ shard.Holder, t *tenant) bool { return now.Sub(t.until) > callTimeout })
		l.pruned = now
	}
	t := l.holders[holder]
	if t == nil {
		t = &tenant{until: l.since.Add(r.index.config.LeaseTerm), seq: 1 + rand.Uint64N(1<<62), news: make(chan struct{})}
		l.holders[holder] = t
	}
	return t, nil
}

// confirm returns the Raft term in which this node led at an instant during the call.
func (r *replica) confirm(ctx context.Context) (uint64, error) {
	term, led := r.group.Leading()
	if _, err := r.group.Barrier(ctx); err != nil {
		return 0, err
	}
	if still, leads := r.group.Leading(); !led || !leads || still != term {
		return 0, consensus.ErrNotLeader
	}
	return term, nil
}

type renewRequest struct {
	Holder shard.Holder
	After  uint64
	Check  []Recall
}

// lost returns the leases to check that have ended.
func (r *replica) lost(req *renewRequest) []Recall {
	if len(req.Check) == 0 {
		return nil
	}
	now := r.applied()
	defer now.Close()
	return slices.DeleteFunc(slices.Clone(req.Check), func(c Recall) bool {
		b := now.Branch(c.Branch)
		return b.Holds(shard.Lease{Branch: c.Branch, Holder: req.Holder, Granted: branch.Version(c.Lease), Follows: c.Follows})
	})
}

var renewTerm = onLeader("renew", func(r *replica, ctx context.Context, req *renewRequest) (*Renewal, error) {
	term, err := r.confirm(ctx)
	if err != nil {
		return nil, err
	}
	lost := r.lost(req)
	t, err := r.tenant(term, req.Holder)
	if err != nil {
		return nil, err
	}
	mu := &r.lessor.mu
	defer mu.Unlock()
	t.until = time.Now().Add(r.index.config.LeaseTerm)
	t.prolong(req)
	if news := t.news; t.seq == req.After && len(lost) == 0 {
		mu.Unlock()
		select {
		case <-news:
		case <-time.After(r.index.config.LeaseTerm / 5):
		case <-ctx.Done():
		}
		mu.Lock()
	}
	renewal := &Renewal{Term: r.index.config.LeaseTerm, Seq: t.seq, Lost: lost}
	now := r.applied()
	defer now.Close()
	for lease := range t.recalls {
		if b := now.Branch(lease.Branch); b.Holds(lease) {
			renewal.Recalls = append(renewal.Recalls, Recall{lease.Branch, Lease(lease.Granted), lease.Follows})
		} else {
			delete(t.recalls, lease)
		}
	}
	return renewal, nil
})

var grantLease = onLeader("grant", func(r *replica, ctx context.Context, lease *shard.Lease) (*Grant, error) {
	if !lease.Follows && r.lessor.want(lease.Branch, 0) > 0 {
		return nil, branch.ErrBusy.Withf("a write to the branch is waiting for a lease to end")
	}
	result, err := r.propose(ctx, shard.Command{Grant: lease})
	r.lessor.vacant.Store(0)
	now := r.applied()
	defer now.Close()
	leases := slices.DeleteFunc(slices.Clone(now.Branch(lease.Branch).Leases), func(l shard.Lease) bool { return l.Follows })
	return &Grant{Lease(result.Version), len(leases) > 0 && leases[0].Granted == result.Version}, err
})

// want adds n to the writes that wait for the branch's leases, and returns their number.
func (l *lessor) want(id branch.ID, n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted == nil {
		l.wanted = map[branch.ID]int{}
	}
	n += l.wanted[id]
	l.wanted[id] = n
	if n == 0 {
		delete(l.wanted, id)
	}
	return n
}

// recall ends the branch's leases, bar the writer's.
func (r *replica) recall(ctx context.Context, id branch.ID, writer shard.Holder) error {
	now := r.applied()
	b := now.Branch(id)
	now.Close()
	return r.endAll(ctx, b.LeasesAgainst(writer))
}

func (r *replica) endAll(ctx context.Context, leases []shard.Lease) error {
	var group errgroup.Group
	for _, lease := range leases {
		group.Go(func() error { return r.end(ctx, lease) })
	}
	return group.Wait()
}

func (r *replica) end(ctx context.Context, lease shard.Lease) error {
	term, leading := r.group.Leading()
	if !leading {
		return consensus.ErrNotLeader
	}
	t, err := r.tenant(term, lease.Holder)
	if err != nil {
		return err
	}
	deadline := t.recall(lease)
	r.lessor.mu.Unlock()
	fault.Point("index.recall")

	wait, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if r.await(wait, lease.Branch, func(b shard.Branch) bool { return !b.Holds(lease) }) != nil {
		if time.Now().Before(deadline) {
			return consensus.ErrNotLeader
		}
		if r.lessor.prolonged(t, lease, deadline) {
			return r.end(ctx, lease)
		}
		// A later leader may have renewed the term without knowing of this recall.
		if still, err := r.confirm(ctx); err != nil || still != term {
			return consensus.ErrNotLeader
		}
		_, err = r.propose(ctx, shard.Command{Release: &lease})
	}
	return err
}

// recall tells the holder, if it has not been told, and returns the deadline.
func (t *tenant) recall(lease shard.Lease) time.Time {
	if _, told := t.recalls[lease]; !told {
		if t.recalls == nil {
			t.recalls = map[shard.Lease]time.Time{}
		}
		t.recalls[lease] = t.until
		close(t.news)
		t.seq, t.news = t.seq+1, make(chan struct{})
	}
	return t.recalls[lease]
}
