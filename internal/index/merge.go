package index

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Stage is Update for a merge: the writes stay unseen until Reveal, and what fn
// wrote or read is locked against other writers. Leases on the target are
// recalled if it writes files. Staging an id again replaces its writes. While
// another merge is staged, or once this one is over, it returns ErrBusy.
func (x *Index) Stage(ctx context.Context, target *branch.View, id branch.MergeID, fn func(Txn) error) error {
	if id == 0 {
		return branch.ErrInvalid.Withf("a merge needs an id to be staged")
	}
	return x.transact(ctx, target, shard.Commit{Branch: target.Branch, Merge: id}, fn)
}

var closeMerge = onLeader("close-merge", func(r *replica, ctx context.Context, step *shard.MergeStep) (*branch.Version, error) {
	leave, err := r.gates.acquire(ctx, step.Target, 1) // so as not to spoil a cut in progress
	if err != nil {
		return nil, err
	}
	defer leave()
	result, err := r.change(ctx, shard.Command{Close: step}, 0)
	return &result.Version, err
})

// CloseMerge holds cuts of the target, and reads of the keys that the merge
// staged, if any. Every earlier cut precedes the result, and no later one does.
func (x *Index) CloseMerge(ctx context.Context, target *branch.View, id branch.MergeID) (branch.Version, error) {
	version, err := closeMerge.call(ctx, x, target.Shard, &shard.MergeStep{Target: target.Branch, ID: id})
	if err != nil {
		return 0, err
	}
	return *version, nil
}

// Reveal shows what the merge staged and opens the target. It may be repeated.
// Afterwards neither this merge nor an earlier one can be staged or closed.
// Until the next merge, it returns the version of what it showed, or zero for nothing.
func (x *Index) Reveal(ctx context.Context, target *branch.View, id branch.MergeID) (branch.Version, error) {
	return x.apply(ctx, target.Shard, shard.Command{Reveal: &shard.MergeStep{Target: target.Branch, ID: id}})
}

// Unstage is Reveal for an aborted merge: it throws away what was staged.
func (x *Index) Unstage(ctx context.Context, target *branch.View, id branch.MergeID) error {
	_, err := x.apply(ctx, target.Shard, shard.Command{Unstage: &shard.MergeStep{Target: target.Branch, ID: id}})
	return err
}
