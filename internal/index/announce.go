package index

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// A recall comes before a write, when nobody knows what that will leave. A kernel must be told an open file's new size,
// so a mount also takes a lease that follows writes: it bars none, and is recalled once one has taken effect.
// The writer is not answered until then. Such a lease has the same holder, term and deadline as any other.

// FollowEdits grants a lease that Announce recalls. A holder may have several, so that it is never without.
func (x *Index) FollowEdits(ctx context.Context, view *branch.View, holder Holder) (Lease, error) {
	grant, err := x.acquire(ctx, view, holder, true)
	return grant.Lease, err
}

// UnfollowEdits is Release for a lease from FollowEdits.
func (x *Index) UnfollowEdits(ctx context.Context, view *branch.View, holder Holder, lease Lease) error {
	return x.release(ctx, view, holder, lease, true)
}

// Announce returns once every lease from FollowEdits that stood at the call has ended, bar the writer's.
func (x *Index) Announce(ctx context.Context, view *branch.View, writer Holder) error {
	if _, err := announce.call(ctx, x, view.Shard, &shard.Lease{Branch: view.Branch, Holder: shard.Holder(writer)}); err != nil {
		return branch.ErrUnavailable.Withf("mounts that have files open could not be told of a write: %v", err)
	}
	return nil
}

var announce = onLeader("announce", func(r *replica, ctx context.Context, writer *shard.Lease) (*struct{}, error) {
	if _, err := r.confirm(ctx); err != nil {
		return nil, err
	}
	return &struct{}{}, r.endAll(ctx, r.followers(writer.Branch, writer.Holder))
})

// CarryFollowers has the holders that follow one branch, and are in a term, follow another too. They do so under other names, for one new term.
func (x *Index) CarryFollowers(ctx context.Context, from, to *branch.View, rename func(Holder) Holder) error {
	holders, err := liveFollowers.call(ctx, x, from.Shard, &from.Branch)
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, holder := range *holders {
		group.Go(func() error {
			_, err := x.Renew(ctx, to.Shard, rename(holder), 0)
			if err == nil {
				_, err = x.FollowEdits(ctx, to, rename(holder))
			}
			return err
		})
	}
	return group.Wait()
}

var liveFollowers = onLeader("followers", func(r *replica, ctx context.Context, id *branch.ID) (*[]Holder, error) {
	term, err := r.confirm(ctx)
	if err != nil {
		return nil, err
	}
	holders := []Holder{}
	for _, lease := range r.followers(*id, 0) {
		t, err := r.tenant(term, lease.Holder)
		if err != nil {
			return nil, err
		}
		if time.Now().Before(t.until) && !slices.Contains(holders, Holder(lease.Holder)) {
			holders = append(holders, Holder(lease.Holder))
		}
		r.lessor.mu.Unlock()
	}
	return &holders, nil
})

func (r *replica) followers(id branch.ID, writer shard.Holder) []shard.Lease {
	now := r.applied()
	defer now.Close()
	b := now.Branch(id)
	return b.Followers(writer)
}

// prolong gives a holder a new term for each announcement that it says it is still at work on. Unlike a cache,
// a size in its kernel does not expire by itself, so only a holder that has fallen silent may be left behind.
func (t *tenant) prolong(req *renewRequest) {
	for _, c := range req.Check {
		lease := shard.Lease{Branch: c.Branch, Holder: req.Holder, Granted: branch.Version(c.Lease), Follows: true}
		if _, recalled := t.recalls[lease]; recalled && c.Follows {
			t.recalls[lease] = t.until
		}
	}
}

func (l *lessor) prolonged(t *tenant, lease shard.Lease, past time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return t.recalls[lease].After(past)
}
