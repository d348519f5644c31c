package merge

import (
	"cmp"
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// Diff is what a branch has changed since it left an ancestor, or how it differs from any other.
type Diff struct {
	Against string
	Changes []branch.Change // at most the limit for each store
	Counts  map[branch.Store]int
}

// Diff compares a cut of source with what it inherited from the ancestor named
// against, by default the nearest live one, or with a cut of any other branch. It runs as a dry run of a merge, so
// that its cut is kept from reclaim for as long as it reads.
func (m *Merger) Diff(ctx context.Context, source, against string, limit int, patch bool) (Diff, error) {
	var diff Diff
	request := Request{Source: source, Target: against, DryRun: true, readOnly: true}
	record, err := m.run(ctx, request, func(ctx context.Context, plan *branch.Merge, _ *marker) (_ manifest.Report, err error) {
		diff.Changes, diff.Counts, err = m.Rows.Diff(ctx, plan, limit)
		for _, space := range m.Spaces {
			if err == nil {
				err = m.diffSpace(ctx, plan, space, limit, patch, &diff)
			}
		}
		return manifest.Report{}, err
	})
	if err != nil {
		return Diff{}, err
	}
	diff.Against = record.TargetName
	return diff, nil
}

func (m *Merger) diffSpace(ctx context.Context, plan *branch.Merge, space Space, limit int, patch bool, diff *Diff) error {
	records, err := m.ours(ctx, plan, space)
	if err != nil {
		return err
	}
	bases, err := m.bases(ctx, plan, space, records)
	if err != nil {
		return err
	}
	count, patcher, scope := 0, patcher{space: space}, manifest.BearerOf(ctx).Scope
	for i, ours := range records {
		key, shown := shownKey(scope, space.store, ours.Key)
		if !shown {
			continue
		}
		if space.id == index.Files {
			ours.Entry, bases[i] = tree.AsDiffed(ours.Entry, bases[i])
		}
		ours.Key, ours.Entry, bases[i] = key, shownEntry(scope, ours.Entry), shownEntry(scope, bases[i])
		if same, err := space.same(ctx, ours.Entry, bases[i]); err != nil {
			return err
		} else if same {
			continue
		}
		op := branch.Modified
		switch {
		case bases[i] == nil:
			op = branch.Added
		case ours.Entry == nil:
			op = branch.Deleted
		}
		count++
		if count > limit {
			continue
		}
		name := cmp.Or(space.name(ours.Key), ".") // the tree's root
		change := branch.Change{Store: space.store, Op: op, Key: name, Before: space.describe(bases[i]), After: space.describe(ours.Entry)}
		if patch {
			if change.Patch, err = patcher.patch(ctx, ours.Key, bases[i], ours.Entry); err != nil {
				return err
			}
		}
		diff.Changes = append(diff.Changes, change)
	}
	diff.Counts[space.store] = count
	return nil
}
