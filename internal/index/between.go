package index

import (
	"context"
	"iter"
	"slices"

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
	for part := range apart(a, *end, b) {
		if part.view.Branch == branch.Main {
			return x.MainChanges(ctx, space, part.after, part.through, func(key string, _ branch.Version) bool { return visit(key) })
		}
		records, err := x.WrittenBetween(ctx, part.view, part.after, part.through, space)
		if err != nil || slices.ContainsFunc(records, func(record Record) bool { return !visit(record.Key) }) {
			return false, err
		}
	}
	return true, nil
}

// Apart returns, in order, all the keys in which a cut of one branch may differ from another branch as it is now.
func (x *Index) Apart(ctx context.Context, a branch.Instant, b *branch.View, space Space) (keys []string, _ error) {
	for part := range apart(a.View, a.Cut.Index, b) {
		records, err := x.WrittenBetween(ctx, part.view, part.after, part.through, space)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			keys = append(keys, record.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// stretch is what one branch has written between two of its versions.
type stretch struct {
	view           *branch.View
	after, through branch.Version
}

// apart yields what only one of two lineages has: a's up to a version, or b's. Main's comes last.
func apart(a *branch.View, atA branch.Version, b *branch.View) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		visit := func(s stretch) bool { return s.view.ReadOnly || s.after == s.through || yield(s) }
		atB := shard.Latest
		for a.Branch != b.Branch {
			if a.Branch < b.Branch { // ids rise, so the greater is not the other's ancestor
				a, b, atA, atB = b, a, atB, atA
			}
			if !visit(stretch{a, 0, atA}) {
				return
			}
			a, atA = a.Parent, a.Cut.Index
		}
		visit(stretch{a, min(atA, atB), max(atA, atB)})
	}
}
