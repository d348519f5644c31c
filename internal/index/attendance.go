package index

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// Attend is Await for a process whose waiting also shows the shard's leader that it is alive.
func (x *Index) Attend(ctx context.Context, view *branch.View, space Space, key string, after branch.Version, limit time.Duration) error {
	_, err := awaitKey.call(ctx, x, view.Shard, &awaitRequest{Branch: view.Branch, Key: keyOf(space, key), After: after, For: limit, Attends: true})
	return err
}

// Attendance returns the branches for which this node has answered Attend since the last call.
func (x *Index) Attendance() (ids []branch.ID) {
	for id := range x.bells.attended.Range {
		x.bells.attended.Delete(id)
		ids = append(ids, id.(branch.ID))
	}
	return ids
}

// Leads returns the term in which this node believes that it leads a shard, or zero.
func (x *Index) Leads(id branch.ShardID) uint64 {
	if r := x.replica(id); r != nil {
		if term, leading := r.group.Leading(); leading {
			return term
		}
	}
	return 0
}
