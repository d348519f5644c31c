package index

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/index/shard"
)

// endLapsed ends the leases whose holders' terms have run out. Only this leader
// knows that they have, and its successor would give each a whole term again.
func (r *replica) endLapsed(ctx context.Context) error {
	term, _ := r.group.Leading()
	if r.lessor.vacant.Swap(term) == term {
		return nil
	}
	now := r.applied()
	leases := now.Leases()
	now.Close()
	if len(leases) > 0 {
		r.lessor.vacant.Store(0)
	}
	return r.endAll(ctx, slices.DeleteFunc(leases, func(lease shard.Lease) bool {
		t, err := r.tenant(term, lease.Holder)
		if err != nil {
			return true
		}
		defer r.lessor.mu.Unlock()
		if time.Now().Before(t.until) {
			return true
		}
		t.recall(lease) // with a deadline that has passed, even if the holder is back in a moment
		return false
	}))
}
