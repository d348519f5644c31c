package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

// A choice between two versions of a key is a write of the target's. If it were none, two branches that chose
// differently would both have received both versions, and no merge would compare that key again.
//
// But it brings nothing new, so it must not conflict with work that was built on what it kept. The version therefore
// names the one that it kept and the one that it rejected. It gives way to a side that has seen the first and not the
// second. That side might still have chosen an earlier version of the second over the first, but then the two would share
// two lines of work that no one instant holds. So nothing gives way unless the merge has one base, at
// which both sides have seen the key's version.
// Whoever loses or ignores those names gets a conflict, and no worse.
//
// Package land does the same for rows.

// choose returns a new write that holds what kept does.
func choose(kept index.Record, rejected index.Identity) index.Record {
	choices := append([]index.Choice{{Kept: kept.Identity(), Rejected: rejected}}, kept.Choices...)
	return index.Record{Key: kept.Key, Entry: kept.Entry, Choices: choices[:min(len(choices), branch.MaxChoices)]}
}

// again returns the version that a removal or a directory leaves if the target has made the same change. Merges know
// it as either side's, and a revert of what wrote theirs finds a later write.
func again(plan *branch.Merge, ours, theirs index.Record) index.Record {
	both := choose(theirs, index.Identity{})
	both.Origin, both.Choices[0].Again = originOf(plan, ours), true
	return both
}

// givesWay reports whether a version is only a choice of one that a side has seen, over others that it has not.
// Based says that the two sides have one base for its key.
func (s Space) givesWay(plan *branch.Merge, version index.Record, based bool, known branch.Knowledge, gaps branch.Gaps) bool {
	saw := func(id index.Identity) bool {
		return s.seenBy(known, gaps, index.Record{Key: version.Key, Stamp: id.Stamp, Origin: id.Origin})
	}
	for _, choice := range version.Choices {
		doubtful := choice.Rejected != index.Identity{} && !based
		if doubtful || saw(choice.Rejected) || choice.Again && plan.Undo != nil {
			return false
		} else if saw(choice.Kept) {
			return true
		}
	}
	return false
}

// agree reports whether two versions are choices of the same write.
func agree(a, b index.Record) bool {
	first := func(r index.Record) index.Stamp {
		kept := r.Choices[len(r.Choices)-1].Kept
		return cmp.Or(kept.Origin, kept.Stamp)
	}
	return a.Choices != nil && b.Choices != nil && first(a) == first(b) && first(a) != index.Stamp{}
}

// weigh reports whether both sides have changed a key, and whether ours has anything to land. Where ours
// is a choice that changes nothing, it adds to kept the version by which the target remembers that.
func (m *Merger) weigh(ctx context.Context, plan *branch.Merge, s Space, ours, theirs index.Record, kept map[string]index.Record) (contended, lands bool, err error) {
	unseen, based := theirs.Stamp != (index.Stamp{}) && !s.saw(plan, theirs), plan.HasOneBase()
	if unseen && based && len(ours.Choices)+len(theirs.Choices) > 0 && len(plan.Unseen)+len(plan.Declined) > 0 {
		base, err := m.read(ctx, plan.Base, s, []index.Record{ours})
		if err != nil {
			return false, false, err
		}
		based = s.shared(plan, base[0])
	}
	contended = unseen && !s.givesWay(plan, theirs, based, plan.Known, plan.Unseen)
	switch {
	case ours.Choices == nil:
		return contended, true, nil
	case plan.Undo != nil: // see replaced
		if !unseen {
			kept[ours.Key] = ours
		}
		return false, false, nil
	case unseen && agree(ours, theirs):
		kept[ours.Key] = choose(theirs, ours.Choices[0].Rejected)
		return false, false, nil
	case unseen:
		return contended, !contended || !s.givesWay(plan, ours, based, plan.Holds(), plan.Declined), nil
	}
	same, err := s.same(ctx, ours.Entry, theirs.Entry)
	if same {
		ours.Origin = originOf(plan, ours)
		kept[ours.Key] = ours
	}
	return false, !same, err
}

// keptOut names the files that were to land, until theirs left them out for the sake of a rename or the tree's shape. Nobody chose
// what the target has at such a path over them, so there is nothing to write. It has not seen them, as after an exclusion.
func (j *joiner) keptOut(offered map[string]index.Record) (names []branch.Exclusion) {
	for _, key := range slices.Sorted(maps.Keys(offered)) {
		entry, name := offered[key].Entry, j.space.name(key)
		// A directory's name would stand for all that is in it.
		if _, lands := j.landing[key]; !lands && j.plan.Undo == nil && entry != nil && !isDir(entry) {
			names = append(names, branch.Exclusion{Store: j.space.store, Name: name})
		}
	}
	if len(names) > maxNames {
		return []branch.Exclusion{{Store: j.space.store}}
	}
	return names
}

// landChoices runs once all else has landed. A choice stands unless a join or the tree's shape has decided its key otherwise.
func (s Space) landChoices(txn index.Txn, landed []index.Record, kept, taken map[string]index.Record) {
	restate := func(r index.Record) { txn.Land(s.id, r.Key, txn.Get(s.id, r.Key).Entry, r.Origin, r.Choices...) }
	for _, record := range landed {
		delete(kept, record.Key)
		if choice, ok := taken[record.Key]; ok && record.Origin != (index.Stamp{}) {
			restate(choice)
		} else if record.Choices != nil {
			restate(record)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(kept)) {
		restate(kept[key])
	}
}
