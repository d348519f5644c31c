package manifest

import (
	"maps"
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A revert of a descendant's work is the target's verdict on it, and travels like any write. What it undoes of other branches' work is a gap.
// If a merge brought both, a descendant's version may hold such work too. So the revert asks those branches which of its keys they wrote,
// and leaves a gap in the descendants at just those. Where it cannot ask, that gap is whole.
//
// A later version that a revert replaces was built on what it undoes, and another branch may hold it, or one in between. So at
// those keys all since the merge is a gap as well. A branch has no receipt for itself, so its own part goes with the revert's gap.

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

// takenDuring returns a like gap in each branch of which a gap's own has taken more in that stretch.
func (s *State) takenDuring(own branch.Gap) (gaps branch.Gaps) {
	view := &s.node(own.To.Branch).view
	had := s.receipts.memory(branch.Instant{View: view, Cut: own.From}.Cuts())
	for _, id := range slices.Sorted(maps.Keys(s.receipts.of[view.Branch])) {
		if r := s.receipts.latest([]*branch.Cut{own.To}, id); r != nil && !had.covers(r.Cut) {
			gaps = append(gaps, branch.Gap{From: had(id), To: r.Cut, Of: own.Of})
		}
	}
	return gaps
}

// withGaps adds some to the receipts that a target is given, or else to its own, which it restates.
func (s *State) withGaps(target branch.ID, given []receipt, gaps branch.Gaps) []receipt {
	for _, gap := range gaps {
		i := slices.IndexFunc(given, func(r receipt) bool { return r.Cut.Branch == gap.To.Branch })
		if i < 0 {
			r := *s.receipts.latest(now(&s.node(target).view).Cuts(), gap.To.Branch)
			r.Gaps, r.Took, r.Undone, r.Restated = slices.Clone(r.Gaps), nil, false, true
			i, given = len(given), append(given, r)
		}
		given[i].addGap(gap)
	}
	return given
}

// withLater returns some gaps, and those that go with them in the branches of some knowledge.
func withLater(gaps branch.Gaps, of branch.Knowledge) branch.Gaps {
	var later branch.Gaps
	for _, gap := range gaps {
		for _, made := range gap.Of.Made {
			if made.Later != nil && of[made.Branch] != nil && !slices.ContainsFunc(later, func(g branch.Gap) bool { return reflect.DeepEqual(g, *made.Later) }) {
				later = append(later, *made.Later)
			}
		}
	}
	return append(gaps, later...)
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
