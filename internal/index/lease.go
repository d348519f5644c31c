package index

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Holder names a process that caches files, such as a mount. It is random and
// not zero. A holder may trust what it has cached of a branch only while:
//
//  1. it has a Lease on the branch, acquired before it read what it cached;
//  2. no Recall has named that Lease or a later one of the branch; and
//  3. its term in the branch's shard has run without a gap since it asked for
//     the Lease. A term runs from when a successful Renew was sent, and follows
//     on from the previous term only if the reply arrives within that one.
type Holder uint64

// Lease identifies one grant. Later grants in a shard are greater.
type Lease uint64

// Recall asks a holder to drop what it has cached of a branch, and then to
// Release the lease. If it does not, the shard waits out the holder's term.
type Recall struct {
	Branch  branch.ID
	Lease   Lease
	Follows bool // it came from FollowEdits
}

// Renewal is a new term.
type Renewal struct {
	Term    time.Duration
	Seq     uint64   // for the next Renew
	Recalls []Recall // all that are unanswered
	Lost    []Recall // those of the leases to check that have ended
}

// Grant is a new lease.
type Grant struct {
	Lease Lease
	Sole  bool // the branch has no older one
}

// Acquire grants a lease on the branch's files: nobody else's write to them
// takes effect before the lease has ended. It returns ErrBusy while such a
// write, or a merge, is waiting.
func (x *Index) Acquire(ctx context.Context, view *branch.View, holder Holder) (Grant, error) {
	return x.acquire(ctx, view, holder, false)
}

func (x *Index) acquire(ctx context.Context, view *branch.View, holder Holder, follows bool) (Grant, error) {
	if holder == 0 {
		return Grant{}, branch.ErrInvalid.Withf("a lease needs a holder")
	}
	lease, err := grantLease.call(ctx, x, view.Shard, &shard.Lease{Branch: view.Branch, Holder: shard.Holder(holder), Follows: follows})
	if err != nil {
		return Grant{}, err
	}
	return *lease, nil
}

// Release ends a lease, if it still stands.
func (x *Index) Release(ctx context.Context, view *branch.View, holder Holder, lease Lease) error {
	return x.release(ctx, view, holder, lease, false)
}

func (x *Index) release(ctx context.Context, view *branch.View, holder Holder, lease Lease, follows bool) error {
	held := shard.Lease{Branch: view.Branch, Holder: shard.Holder(holder), Granted: branch.Version(lease), Follows: follows}
	if lease == 0 {
		_, err := releaseAll.call(ctx, x, view.Shard, &held)
		return err
	}
	_, err := x.apply(ctx, view.Shard, shard.Command{Release: &held})
	return err
}

// Renew gives the holder a new term for all its leases in a shard. Given the Seq
// of the previous Renewal, it first waits up to a fifth of a term for a new recall.
//
// A holder whose clock has stood still sees no gap in its terms, and never hears of a recall that was waited out.
// But Seq has then changed, so it names its leases in check after each change, and each new one once.
func (x *Index) Renew(ctx context.Context, id branch.ShardID, holder Holder, after uint64, check ...Recall) (Renewal, error) {
	if int(id) > x.config.Shards {
		return Renewal{}, branch.ErrInvalid.Withf("there is no shard %d", id)
	}
	renewal, err := renewTerm.call(ctx, x, id, &renewRequest{shard.Holder(holder), after, check})
	if err != nil {
		return Renewal{}, err
	}
	return *renewal, nil
}
