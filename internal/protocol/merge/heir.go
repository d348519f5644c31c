package merge

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// A rebase merges a branch into a copy of main, but it is the branch's programs that go on. To them it must be a merge of main
// into the branch. The contents come out the same either way. Inode numbers and times do not, so they are set here, the other way round:
//
//   - What main has not changed is exactly as the branch had it, even if it now comes from main, where an earlier merge has landed it.
//   - What main has changed in place keeps its number.
//   - What main has renamed is among the heir's own writes, which is where an open file is sought.
//   - Main's changes are what lands, and get their times as in any merge.
//
// See journal/a-file-keeps-its-identity.md.

// takePlace makes an heir, in which some keys have landed, fit to take its source's place.
func (l *landed) takePlace(ctx context.Context, written []string) error {
	if l.space.id != index.Files {
		own, err := l.beyond(ctx, l.source(), branch.Knowledge{branch.Main: l.main().Cut}, l.space)
		if err == nil {
			_, err = l.keepOwn(ctx, own)
		}
		return err
	}
	apart, err := l.Index.Apart(ctx, l.source(), l.plan.Target, index.Files)
	if err != nil {
		return err
	}
	keys := slices.DeleteFunc(slices.Concat(apart, written), func(key string) bool { return !tree.Mergeable(key) })
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return l.Index.ReadCut(ctx, l.plan.Source, l.plan.Layers[0], func(old index.Reader) error {
		t := timekeeper{landed: l, replaced: map[string]*index.Entry{}, used: func(read func(index.Reader) error) error { return read(old) }}
		had := make([]index.Record, len(keys))
		for i, key := range keys {
			had[i] = old.Get(index.Files, key)
		}
		restored, err := l.keepOwn(ctx, had)
		if err != nil {
			return err
		}
		for _, record := range tree.KeepNumbers(l.txn, old, keys) {
			l.restate(record.Key, record.Entry)
		}
		var changed []string
		for _, record := range had {
			if !reflect.DeepEqual(record.Entry, l.merged(record.Key)) {
				changed, t.replaced[record.Key] = append(changed, record.Key), record.Entry
			}
		}
		for _, record := range restored { // a git index that comes from main has other stat data for it
			t.replaced[record.Key] = record.Entry
		}
		err = l.Index.ReadCut(ctx, l.main().View, l.main().Cut, func(main index.Reader) error {
			t.ours = main
			return t.setTimes(ctx, changed)
		})
		l.restateRenamed(had)
		tree.KeepDirTimes(l.txn, old, slices.AppendSeq(slices.Concat(apart, written), maps.Keys(t.replaced)))
		return err
	})
}

// restateRenamed writes each file that the source had at one of some keys, and that is now at another.
func (l *landed) restateRenamed(had []index.Record) {
	numbers := map[uint64]bool{}
	for _, record := range had {
		if isRegular(record.Entry) {
			numbers[record.Entry.Inode] = true
		}
	}
	for _, record := range had {
		if is := l.merged(record.Key); isRegular(is) && numbers[is.Inode] && (record.Entry == nil || record.Entry.Inode != is.Inode) {
			l.restate(record.Key, is)
		}
	}
}

// main returns the instant from which the heir was forked.
func (l *landed) main() branch.Instant {
	return branch.Instant{View: l.plan.Target.Parent, Cut: l.plan.Target.Cut}
}

// keepOwn puts back, and returns, each of the source's records that the heir has under another number or time. It leaves out those
// that main has written since it had them, as by touch: a merge of main would bring that.
func (l *landed) keepOwn(ctx context.Context, records []index.Record) (restored []index.Record, _ error) {
	records = slices.DeleteFunc(slices.Clone(records), func(record index.Record) bool {
		was, is := record.Entry, l.merged(record.Key)
		_, joined := l.made[record.Key]
		return was == nil || is == nil || joined || was.Inode == is.Inode && was.Modified == is.Modified && was.Changed == is.Changed
	})
	ours, err := l.at(ctx, l.source(), records)
	if err != nil {
		return nil, err
	}
	mains, err := l.at(ctx, l.main(), records)
	if err != nil {
		return nil, err
	}
	horizon, unchanged := l.horizon(), map[string]bool{}
	compare := joiner{space: l.space, staged: map[*index.Entry]string{}}
	for i, record := range records {
		if horizon.PruneAll(ancestry.Merge{Source: mains[i], Target: ours[i]}, nil).Verdict() == ancestry.Land {
			continue
		}
		name := l.space.name(record.Key)
		if unchanged[name], err = compare.alike(ctx, name, record.Entry, l.merged(record.Key)); err != nil {
			return nil, err
		}
	}
	for _, record := range records {
		if !slices.ContainsFunc(tree.PathsOf(l.space.name(record.Key), record.Entry), func(link string) bool { return !unchanged[link] }) {
			l.restate(record.Key, record.Entry)
			restored = append(restored, record)
		}
	}
	return restored, nil
}
