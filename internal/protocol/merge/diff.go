package merge

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// Diff is what a branch has changed since it left an ancestor, or how it differs from any other.
type Diff struct {
	Against string
	Changes []branch.Change // at most the limit for each store
	Counts  map[branch.Store]int
	LeftOut map[branch.Store]int // by the options
}

// DiffOptions say what a Diff covers and lists.
type DiffOptions struct {
	Limit   int
	Patch   bool
	Paths   []string // the only files, if any
	Exclude []branch.Exclusion
}

// Unlisted counts the changes that are past the limit.
func (d Diff) Unlisted() map[branch.Store]int {
	unlisted := maps.Clone(d.Counts)
	for _, change := range d.Changes {
		unlisted[change.Store]--
	}
	maps.DeleteFunc(unlisted, func(_ branch.Store, count int) bool { return count == 0 })
	return unlisted
}

// Diff compares a cut of source with what it inherited from the ancestor named
// against, by default the nearest live one, or with a cut of any other branch. It runs as a dry run of a merge, so
// that its cut is kept from reclaim for as long as it reads.
func (m *Merger) Diff(ctx context.Context, source, against string, o DiffOptions) (Diff, error) {
	var diff Diff
	request := Request{Source: source, Target: against, DryRun: true, readOnly: true}
	record, err := m.run(ctx, request, func(ctx context.Context, plan *branch.Merge, _ *marker) (_ manifest.Report, err error) {
		diff.LeftOut = map[branch.Store]int{}
		narrowed := *plan
		narrowed.Options.Exclude = o.Exclude
		diff.Changes, diff.Counts, err = m.Rows.Diff(ctx, &narrowed, o.Limit)
		for _, space := range m.Spaces {
			if err == nil {
				err = m.diffSpace(ctx, plan, space, o, &diff)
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

// A difference is one key in which the two sides of a diff differ. Key and the entries are as the caller's scope shows them.
type difference struct {
	index.Record
	before  *index.Entry
	stored  string // its key in the space
	ignored bool   // by git, if that was asked
}

func (m *Merger) diffSpace(ctx context.Context, plan *branch.Merge, space Space, o DiffOptions, diff *Diff) error {
	all, err := m.differences(ctx, plan, space)
	if err != nil {
		return err
	}
	total := len(all)
	exists := func(name string) (bool, error) {
		key := tree.Key(filewire.Join(manifest.BearerOf(ctx).Scope.Path, fromRoot(name)))
		found, err := m.read(ctx, branch.Instant{View: plan.Source, Cut: plan.Layers[0]}, space, []index.Record{{Key: key}})
		return err == nil && len(found) > 0 && found[0].Entry != nil, err
	}
	if all, err = space.narrow(ctx, all, o, exists); err != nil {
		return err
	}
	dropsIgnored := slices.Contains(o.Exclude, branch.GitIgnored)
	if space.id == index.Files && len(all) > 0 && (dropsIgnored || len(all) > o.Limit) {
		if err := m.markIgnored(ctx, plan, space, all); err != nil && dropsIgnored { // or else the order is only less useful
			return err
		}
	}
	isIgnored := func(d difference) bool { return d.ignored }
	kept := slices.DeleteFunc(slices.Clone(all), isIgnored)
	if !dropsIgnored { // they come last, so that what a build has made hides nothing
		kept = append(kept, slices.DeleteFunc(all, func(d difference) bool { return !isIgnored(d) })...)
	}
	diff.Counts[space.store] = len(kept)
	if total > len(kept) {
		diff.LeftOut[space.store] = total - len(kept)
	}
	patcher := patcher{space: space}
	for _, d := range kept[:min(len(kept), o.Limit)] {
		op := branch.Modified
		switch {
		case d.before == nil:
			op = branch.Added
		case d.Entry == nil:
			op = branch.Deleted
		}
		name := cmp.Or(space.name(d.Key), ".") // the tree's root
		change := branch.Change{Store: space.store, Op: op, Key: name, Before: space.describe(d.before), After: space.describe(d.Entry)}
		if o.Patch {
			if change.Patch, err = patcher.patch(ctx, d.Key, d.before, d.Entry); err != nil {
				return err
			}
		}
		diff.Changes = append(diff.Changes, change)
	}
	return nil
}

func (m *Merger) differences(ctx context.Context, plan *branch.Merge, space Space) (all []difference, _ error) {
	records, err := m.ours(ctx, plan, space)
	if err != nil {
		return nil, err
	}
	bases, err := m.bases(ctx, plan, space, records)
	if err != nil {
		return nil, err
	}
	scope := manifest.BearerOf(ctx).Scope
	for i, ours := range records {
		key, shown := shownKey(scope, space.store, ours.Key)
		if !shown {
			continue
		}
		d := difference{Record: ours, before: bases[i], stored: ours.Key}
		if space.id == index.Files && tree.Path(key) == "" {
			d.Entry, d.before = tree.AsDiffed(d.Entry, d.before)
		}
		d.Key, d.Entry, d.before = key, shownEntry(scope, d.Entry), shownEntry(scope, d.before)
		if same, err := space.same(ctx, d.Entry, d.before); err != nil {
			return nil, err
		} else if !same || (d.Entry == nil) != (d.before == nil) {
			all = append(all, d)
		}
	}
	return all, nil
}

// narrow keeps those that the options' paths name and their exclusions do not. It refuses a name that looks like a mistake, as a merge does.
// A path that exists is none, though nothing in it has changed.
func (s Space) narrow(ctx context.Context, all []difference, o DiffOptions, exists func(name string) (bool, error)) ([]difference, error) {
	records := make([]index.Record, len(all))
	for i, d := range all {
		records[i] = index.Record{Key: d.Key, Entry: cmp.Or(d.Entry, d.before)}
	}
	keys := func(kept []index.Record, err error) (map[string]bool, error) {
		found := make(map[string]bool, len(kept))
		for _, record := range kept {
			found[record.Key] = true
		}
		return found, err
	}
	var paths []branch.Exclusion
	for _, name := range o.Paths {
		paths = append(paths, branch.Exclusion{Store: branch.Files, Name: name})
	}
	kept, excludeErr := keys(s.exclude(ctx, records, o.Exclude))
	unnamed, pathsErr := keys(s.without(ctx, records, paths, func(name string) error {
		if found, err := exists(name); found || err != nil {
			return err
		}
		return s.checkIdle(ctx, records, name)
	}))
	narrowed := s.id == index.Files && paths != nil
	return slices.DeleteFunc(all, func(d difference) bool { return !kept[d.Key] || narrowed && unnamed[d.Key] }), cmp.Or(excludeErr, pathsErr)
}

// markIgnored spares a .gitignore unless its directory is ignored, or it could hide itself with all else that it names.
func (m *Merger) markIgnored(ctx context.Context, plan *branch.Merge, space Space, all []difference) error {
	var o offer
	isList := func(d difference) bool { return path.Base(tree.Path(d.stored)) == ".gitignore" }
	for _, d := range all {
		if isList(d) && d.Entry != nil {
			o.news = append(o.news, index.Record{Key: parentKey(d.stored), Entry: &index.Entry{Mode: fs.ModeDir}})
		} else if isList(d) {
			o.news = append(o.news, index.Record{Key: parentKey(d.stored)})
		}
	}
	for _, d := range all {
		o.news = append(o.news, index.Record{Key: d.stored, Entry: d.Entry})
	}
	if err := m.dropIgnored(ctx, plan, space, &o); err != nil {
		return err
	}
	for i, d := range all {
		all[i].ignored = o.ignored[d.stored] && (!isList(d) || o.ignored[parentKey(d.stored)])
	}
	return nil
}
