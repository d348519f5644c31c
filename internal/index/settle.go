package index

// To settle a tail takes a command of a few bytes, and thousands of writes on every copy, behind which the shard's
// other commands wait. So the leader admits settles by their cost, and those beyond wait outside the log.

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index/shard"
)

const (
	settlingRoom = 4096 // the cost of one shard's settles that are yet to be applied; about that of the longest tail
	cheapSettle  = 256  // one that costs no more is left to the command that needs it
)

func settleCost(t *shard.Tail) int64 { return int64(min(t.Versions+t.Commits, settlingRoom)) }

func (r *replica) tailCost(id branch.ID) int64 {
	now := r.applied()
	defer now.Close()
	b := now.Branch(id)
	return settleCost(&b.Tail)
}

var settleTail = onLeader("settle", func(r *replica, ctx context.Context, id *branch.ID) (*branch.Version, error) {
	version, err := r.settle(ctx, *id)
	return &version, err
})

// settle waits its turn, and returns a version that has applied all that was in the branch's tail.
func (r *replica) settle(ctx context.Context, id branch.ID) (branch.Version, error) {
	cost := r.tailCost(id)
	if err := r.settling.Acquire(ctx, cost); err != nil {
		return 0, consensus.ErrNotLeader
	}
	return r.settleAdmitted(ctx, id, cost)
}

// settleAdmitted gives its cost back to r.settling once the command has been applied, even if the caller has left by then.
func (r *replica) settleAdmitted(ctx context.Context, id branch.ID, cost int64) (branch.Version, error) {
	type outcome struct {
		version branch.Version
		err     error
	}
	done := make(chan outcome, 1)
	go func() { //nolint:contextcheck // the command outlives its caller
		ctx, cancel := context.WithTimeout(r.index.ctx, callTimeout)
		defer cancel()
		result, err := r.propose(ctx, shard.Command{Settle: id})
		r.settling.Release(cost)
		done <- outcome{result.Version, err}
	}()
	select {
	case o := <-done:
		return o.version, o.err
	case <-ctx.Done():
		return 0, consensus.ErrNotLeader
	}
}

// settleAhead comes before a command that would settle the branches' tails on its way.
func (r *replica) settleAhead(ctx context.Context, ids ...branch.ID) error {
	for _, id := range ids {
		if r.tailCost(id) <= cheapSettle {
			continue
		}
		if _, err := r.settle(ctx, id); err != nil {
			return err
		}
	}
	return nil
}
