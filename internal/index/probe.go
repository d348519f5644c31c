package index

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
)

var confirmLeader = onLeader("confirm", func(r *replica, ctx context.Context, _ *struct{}) (*struct{}, error) {
	_, err := r.confirm(ctx)
	return &struct{}{}, err
})

// Probe fails unless this node can reach a leader of the shard whom a quorum follows. Callers share
// each question, since clients probe most when a node has least time for it.
func (x *Index) Probe(ctx context.Context, id branch.ShardID) error {
	err := x.probes[id].Do(ctx, func(ctx context.Context) error {
		_, err := confirmLeader.call(ctx, x, id, &struct{}{})
		return err
	})
	if err != nil {
		return branch.ErrUnavailable.Withf("shard %d does not answer: %v", id, err)
	}
	return nil
}
