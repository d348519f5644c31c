package merge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// foreignTimeout bounds how long a revert waits for the shards of its plan's Foreign, which it can do without.
const foreignTimeout = 5 * time.Second

// mixedNames returns those of a revert's news that its plan's Foreign wrote too. If it cannot tell, that is the whole store.
func (m *Merger) mixedNames(ctx context.Context, plan *branch.Merge, space Space, news []index.Record) (names []branch.Exclusion) {
	if len(news) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, foreignTimeout)
	defer cancel()
	for _, work := range plan.Foreign {
		if kept, err := m.keptInPlace(ctx, plan, space, work); err != nil || !kept {
			return []branch.Exclusion{{Store: space.store}}
		}
		found, err := m.read(ctx, work.Until, space, news)
		for i, record := range found {
			name := branch.Exclusion{Store: space.store, Name: space.name(news[i].Key)}
			if record.Stamp.Branch == work.Until.Cut.Branch && (work.Since == nil || work.Since.Index < record.Stamp.From) && !slices.Contains(names, name) {
				names = append(names, name)
			}
			if len(names) > maxNames {
				break
			}
		}
		if err != nil || len(names) > maxNames {
			return []branch.Exclusion{{Store: space.store}}
		}
	}
	return names
}

// keptInPlace reports whether the reverted merge left all of some work under its own names. If not, a rename may have taken it to any other.
func (m *Merger) keptInPlace(ctx context.Context, plan *branch.Merge, space Space, work branch.Work) (bool, error) {
	var since branch.Version
	if work.Since != nil {
		since = work.Since.Index
	}
	written, err := m.Index.WrittenBetween(ctx, work.Until.View, since, work.Until.Cut.Index, space.id)
	if err != nil {
		return false, err
	}
	written = slices.DeleteFunc(written, func(r index.Record) bool { return !space.mergeable(r.Key) || r.Entry == nil || r.Entry.Mode.IsDir() })
	after, err := m.read(ctx, plan.Base, space, written)
	return slices.EqualFunc(written, after, func(a, b index.Record) bool { return cmp.Or(a.Origin, a.Stamp) == cmp.Or(b.Origin, b.Stamp) }), err
}
