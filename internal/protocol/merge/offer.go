package merge

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// offer is what a source has for its target in one space, parted by the merge's exclusions.
type offer struct {
	news, leftOut []index.Record
	// These are by key, and only for a merge that leaves out what git ignores.
	ignored map[string]bool // of leftOut
	tracked map[string]bool // the removals among news of files that git tracked
}

func (m *Merger) offer(ctx context.Context, plan *branch.Merge, space Space) (o offer, _ error) {
	all, err := m.ours(ctx, plan, space)
	if err == nil && space.id == index.Files {
		all, err = m.withNewlyTracked(ctx, plan, space, all)
	}
	if err == nil {
		o.news, err = space.exclude(ctx, all, plan.Options.Exclude)
	}
	if err == nil && space.id == index.Files && plan.Options.Exclude != nil {
		o.news, err = m.excludeWithDatabases(ctx, plan, space, o.news)
	}
	if err == nil && space.id == index.Files && len(o.news) > 0 && slices.Contains(plan.Options.Exclude, branch.GitIgnored) {
		err = m.dropIgnored(ctx, plan, space, &o)
	}
	if err != nil {
		return o, err
	}
	kept := o.news
	for _, record := range all {
		if len(kept) > 0 && kept[0].Key == record.Key {
			kept = kept[1:]
		} else {
			o.leftOut = append(o.leftOut, record)
		}
	}
	return o, nil
}
