package merge

import (
	"cmp"
	"context"
	"maps"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// landed is one space of a target whose transaction has a merge's records. What is left is to set what nobody chose: times and inode numbers.
type landed struct {
	*pasts
	txn  index.Txn
	made map[string][]byte // as in joiner
	// restate writes an entry. The version keeps its identity, so later merges see no new write.
	restate func(key string, entry *index.Entry)
}

// land writes the outcome's records, and returns the conflicts in the result's shape.
func (*Merger) land(ctx context.Context, txn index.Txn, pasts *pasts, o *outcome) (conflicts []branch.Conflict, err error) {
	if o.made == nil {
		o.made = map[string][]byte{}
	}
	var failure error
	l, plan, space := &landed{pasts: pasts, txn: txn, made: o.made}, pasts.plan, pasts.space.id
	l.restate = func(key string, entry *index.Entry) {
		record := txn.Get(space, key)
		if written := record.Stamp == (index.Stamp{Branch: plan.Target.Branch}); !written {
			record.Origin, failure = originOf(plan, record), cmp.Or(failure, pasts.restate(ctx, txn, key))
		}
		if space == index.Files {
			tree.MarkWritten(txn)
		}
		txn.Land(space, key, entry, record.Origin)
	}
	keys, replaced := make([]string, len(o.landing)), make(map[string]*index.Entry, len(o.landing))
	for i, record := range o.landing {
		keys[i], replaced[record.Key] = record.Key, l.merged(record.Key)
	}

	stays := plan.ID != 0 && len(o.Conflicts) == 0
	var unused map[uint64]bool
	if stays && space == index.Files && !plan.Rebasing { // which sets all numbers afterwards
		if unused, err = l.unusedNumbers(ctx, tree.NewNumbers(txn, o.landing)); err != nil {
			return nil, err
		}
	}
	if len(unused) > 0 && plan.Target.Branch == branch.Main && plan.Undo == nil { // a revert brings only main's own numbers back
		if err := l.numbers.dropTaken(ctx, l.Index, plan.Target, unused); err != nil {
			return nil, err
		}
	}
	if space == index.Files {
		conflicts = tree.Land(txn, o.landing, unused)
	} else {
		landObjects(txn, o.landing)
	}

	switch {
	case !stays || len(conflicts) > 0:
	case plan.Rebasing:
		err = l.takePlace(ctx, keys)
	case space == index.Files && len(keys) > 0:
		for key := range pasts.renewed {
			l.restate(key, l.merged(key))
		}
		err = l.Index.ReadCut(ctx, plan.Source, plan.Layers[0], func(ours index.Reader) error {
			used := func(read func(index.Reader) error) error { return l.Index.Read(ctx, plan.Target, read) }
			return (&timekeeper{landed: l, ours: ours, used: used, replaced: replaced}).setTimes(ctx, keys)
		})
	}
	return conflicts, cmp.Or(err, failure)
}

func (l *landed) merged(key string) *index.Entry { return l.txn.Get(l.space.id, key).Entry }

func (l *landed) source() branch.Instant {
	return branch.Instant{View: l.plan.Source, Cut: l.plan.Layers[0]}
}

// unusedNumbers returns those of some of the source's inode numbers that the target does not have. Nothing is indexed by number.
// But a source whose clients draw them fairly has each only once, so the target can have it elsewhere only at a key in which the two differ.
//
// That read is no part of the transaction, which would run again for any edit. It need not be: a number that the target lacks at
// one instant can come only by a merge, and none that shares unlanded work with this one goes ahead beside it.
func (l *landed) unusedNumbers(ctx context.Context, numbers map[uint64]bool) (unused map[uint64]bool, _ error) {
	if own, err := l.onlySourceHas(ctx, numbers); own || err != nil {
		return numbers, err
	}
	err := l.Index.Read(ctx, l.plan.Target, func(target index.Reader) error {
		keys, err := l.Index.Apart(ctx, l.source(), l.plan.Target, index.Files)
		unused = maps.Clone(numbers)
		for _, key := range keys {
			if entry := target.Get(index.Files, key).Entry; entry != nil {
				delete(unused, entry.Inode)
			}
		}
		return err
	})
	return unused, err
}

// onlySourceHas reports whether all of some numbers are those of files that the source has made, and that no merge has yet taken.
// That spares a fork's first merge from reading what the target has changed.
func (l *landed) onlySourceHas(ctx context.Context, numbers map[uint64]bool) (bool, error) {
	source := l.plan.Source
	if len(numbers) == 0 || !l.plan.Untouched || !l.plan.Unmerged || source.Parent == nil {
		return len(numbers) == 0, nil
	}
	own, err := l.Index.WrittenBetween(ctx, source, 0, l.plan.Layers[0].Index, index.Files)
	if err != nil {
		return false, err
	}
	var made map[uint64]bool
	err = l.Index.ReadCut(ctx, source.Parent, source.Cut, func(inherited index.Reader) error {
		made = tree.NewNumbers(inherited, own)
		return nil
	})
	for number := range numbers {
		if !made[number] {
			return false, err
		}
	}
	return true, err
}
