package index

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Stage is Update for a merge: the writes stay unseen until Reveal, and what fn
// wrote or read is locked against other writers. Leases on the target are
// recalled if it writes files. Staging an id again replaces its writes. It waits
// while another merge is staged, and returns ErrBusy once this one is over.
//
// It calls ready once, when fn has first succeeded and nothing is locked yet. An error from that ends it.
func (x *Index) Stage(ctx context.Context, target *branch.View, id branch.MergeID, fn func(Txn) error, ready func() error) error {
	if id == 0 {
		return branch.ErrInvalid.Withf("a merge needs an id to be staged")
	}
	u := updater{index: x, view: target, fn: fn, ready: ready, template: shard.Commit{Branch: target.Branch, Merge: id}, nameLimit: x.config.NameBytes}
	return u.transact(ctx)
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

// Reveal shows what the merge staged, opens the target, and calls Announce. It may be repeated.
// Afterwards it cannot be staged or closed, nor can any merge with a lower id but those in earlier.
// It returns the versions of what it showed, in order: none for nothing, and several only for very many objects.
func (x *Index) Reveal(ctx context.Context, target *branch.View, id branch.MergeID, earlier ...branch.MergeID) ([]branch.Version, error) {
	for {
		reply, err := reveal.call(ctx, x, target.Shard, &shard.MergeStep{Target: target.Branch, ID: id, Earlier: earlier})
		switch {
		case err != nil || reply.Version == 0:
			return nil, err
		case !reply.More:
			return append(slices.Clip(reply.Stepped), reply.Version), x.Announce(ctx, target, 0)
		}
		fault.Point("index.stepped")
	}
}

type revealReply struct {
	_       struct{} `cbor:",toarray"`
	Version branch.Version
	Stepped []branch.Version
	More    bool
}

var reveal = onLeader("reveal", func(r *replica, ctx context.Context, step *shard.MergeStep) (*revealReply, error) {
	result, err := r.change(ctx, shard.Command{Reveal: step}, 0)
	return &revealReply{Version: result.Version, Stepped: result.Stepped, More: result.More}, err
})

// Unstage is Reveal for an aborted merge: it throws away what was staged.
func (x *Index) Unstage(ctx context.Context, target *branch.View, id branch.MergeID, earlier ...branch.MergeID) error {
	_, err := x.apply(ctx, target.Shard, shard.Command{Unstage: &shard.MergeStep{Target: target.Branch, ID: id, Earlier: earlier}})
	return err
}

// queueToStage returns once no other merge is staged in the commit's target, and keeps later ones waiting until
// leave is called. So a large merge is proposed once, and is not overtaken each time. No promise rests on this.
func (r *replica) queueToStage(ctx context.Context, c *shard.Commit) (leave func(), err error) {
	if leave, err = r.stagings.acquire(ctx, c.Branch, wholeGate); err != nil {
		return nil, err
	}
	if err := r.await(ctx, c.Branch, func(b shard.Branch) bool { return b.Merge == 0 || b.Merge == c.Merge || b.Fenced }); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}
