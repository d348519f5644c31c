package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A revert of a descendant's work is the target's verdict on it, and travels like any write. What it undoes of other branches' work is a gap.
// If a merge brought both, a descendant's version may hold such work too. So the revert asks those branches which of its keys they wrote,
// and leaves a gap in the descendants at just those. Where it cannot ask, that gap is whole.

// undone returns the receipts that a revert's merge gave.
func (s *State) undone(plan *branch.Merge) (given []receipt) {
	of := s.receipts.of[plan.Target.Branch]
	for _, id := range slices.Sorted(maps.Keys(of)) {
		if i := slices.IndexFunc(of[id], func(r receipt) bool { return r.At == plan.Undo.Before.Index }); i >= 0 && !of[id][i].Restated {
			given = append(given, of[id][i])
		}
	}
	return given
}

// isForeign reports whether a receipt's branch is not known to descend from its target.
func (s *State) isForeign(r receipt) bool {
	return !r.Descendant && !s.descends(r.Cut.Branch, r.Target)
}

// foreignWork returns a revert's Foreign.
func (s *State) foreignWork(plan *branch.Merge) (work []branch.Work) {
	given := s.undone(plan)
	if !slices.ContainsFunc(given, func(r receipt) bool { return !r.Undone && !s.isForeign(r) }) {
		return nil
	}
	for _, r := range given {
		if !s.isForeign(r) {
			continue
		}
		if r.Took == nil {
			return nil
		}
		until := s.instant(r.Took.To)
		if until == nil || s.node(r.Cut.Branch).Phase != Live || r.Took.From != nil && s.instant(r.Took.From) == nil {
			return nil
		}
		work = append(work, branch.Work{Since: r.Took.From, Until: *until})
	}
	return work
}

// ancestorsOf returns those of a branch, but for main. If it is forgotten, a receipt for it may say. That may be nil.
func (s *State) ancestorsOf(id branch.ID, known *receipt) (ids []branch.ID) {
	if n := s.node(id); n != nil {
		for n = n.parent; n != nil && n.ID != branch.Main; n = n.parent {
			ids = append(ids, n.ID)
		}
	} else if known != nil {
		ids = known.Ancestors
	}
	return ids
}
