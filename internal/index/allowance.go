package index

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// smallUpload is the most that is stored without first asking whether it could be committed.
const smallUpload = 256 << 10

var fetchWritten = onLeader("written", func(r *replica, ctx context.Context, id *branch.ID) (*int64, error) {
	if _, err := r.confirm(ctx); err != nil {
		return nil, err
	}
	now := r.applied()
	defer now.Close()
	return new(now.Branch(*id).Written), nil
})

// BytesLeft returns how many more a branch may write, and how many past that an Update that overdraws may.
func (x *Index) BytesLeft(ctx context.Context, view *branch.View) (left, overdraft int64, err error) {
	written, err := fetchWritten.call(ctx, x, view.Shard, &view.Branch)
	if err != nil {
		return 0, 0, err
	}
	left = view.Allowance(x.config.WriteLimit) - *written
	if view.MaxBytes != 0 {
		left = min(left, maxIntake(view)-x.intakeOf(view).Load())
	}
	return left, bytesOverdraft(view), nil
}

// bytesOverdraft is also twice how far a local mount goes between questions, so it must hold several of the kernel's writes.
func bytesOverdraft(view *branch.View) int64 { return min(max(view.MaxBytes/16, 8<<20), 64<<20) }

// CheckUpload refuses contents for which a branch with MaxBytes has no room, before they are stored. The commit is what decides.
func (x *Index) CheckUpload(ctx context.Context, view *branch.View, size int64) error {
	if view.MaxBytes == 0 || size <= smallUpload {
		return nil
	}
	return x.checkFits(ctx, view, size)
}

func (x *Index) checkFits(ctx context.Context, view *branch.View, size int64) error {
	written, err := fetchWritten.call(ctx, x, view.Shard, &view.Branch)
	if err != nil {
		return err
	}
	return shard.CheckLimit(view.Allowance(x.config.WriteLimit), *written, size)
}

// holdsData tells a user's write from a lock or the record of a local mount, without which a full branch could not be read, forked or reset.
func holdsData(v shard.Version) bool { return Space(v.Key[0]) != Claims && !v.Deleted() }
