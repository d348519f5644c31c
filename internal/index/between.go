package index

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

var present = onLeader("present", func(r *replica, ctx context.Context, _ *struct{}) (*branch.Version, error) {
	now, err := r.latest(ctx)
	if err != nil {
		return nil, err
	}
	defer now.Close()
	return new(now.version()), nil
})

// Between visits the keys that one of two forks has, by its own writes or its ancestors', in a version that the other lacks. It goes on for as long
// as visit returns true, and reports whether that was all of them. The first may be fenced, but not retired.
func (x *Index) Between(ctx context.Context, a, b *branch.View, space Space, visit func(key string) bool) (bool, error) {
	end, err := present.call(ctx, x, a.Shard, &struct{}{}) // a fence refuses the latest, but no cut
	if err != nil {
		return false, err
	}
	atA, atB := *end, shard.Latest
	layer := func(view *branch.View, since, at branch.Version) (bool, error) {
		if view.ReadOnly || since == at {
			return true, nil
		}
		if view.Branch == branch.Main {
			return x.MainChanges(ctx, space, since, at, func(key string, _ branch.Version) bool { return visit(key) })
		}
		records, err := x.WrittenBetween(ctx, view, since, at, space)
		for _, record := range records {
			if !visit(record.Key) {
				return false, nil
			}
		}
		return err == nil, err
	}
	for a.Branch != b.Branch {
		if a.Branch < b.Branch { // ids rise, so the greater is not the other's ancestor
			a, b, atA, atB = b, a, atB, atA
		}
		if complete, err := layer(a, 0, atA); !complete {
			return false, err
		}
		a, atA = a.Parent, a.Cut.Index
	}
	return layer(a, min(atA, atB), max(atA, atB))
}
