package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// An ancestor that Since leaves out can be merged later. But a receipt holds all of a branch up to one cut. So if the source has taken
// later writes of a branch than that ancestor had, the earlier ones become a gap, and no merge can land them. One that would is a
// conflict, until it is told to go ahead without them.

// leavesForLater reports whether nobody has declined those of a branch's writes that a plan's Since leaves out.
// A snapshot declines only those of the branch that it was taken of.
func leavesForLater(plan *branch.Merge, id branch.ID) bool {
	return plan.Since != nil && (id != plan.Since.Cut.Branch || leavesAncestor(plan))
}

// leavesAncestor reports whether a plan's Since is an ancestor as the source inherited it, rather than a snapshot that was taken on the way.
func leavesAncestor(plan *branch.Merge) bool {
	inherited := branch.Instant{View: plan.Source, Cut: plan.Layers[0]}.Cuts()[1:]
	return slices.ContainsFunc(inherited, func(cut *branch.Cut) bool { return cut.Branch == plan.Since.Cut.Branch && sameCut(cut, plan.Since.Cut) }) &&
		!isOwnSnapshot(plan)
}

// isOwnSnapshot reports whether the source is a snapshot of the branch that Since is a cut of.
func isOwnSnapshot(plan *branch.Merge) bool {
	source := plan.Source
	for source.ReadOnly {
		source = source.Parent
	}
	return source.Branch == plan.Since.Cut.Branch
}

// owed returns the branches of which a plan's source offers writes that are in such a gap of the target's.
func (s *State) owed(plan *branch.Merge) (ids []branch.ID) {
	target := now(plan.Target).Cuts()
	for _, id := range slices.Sorted(maps.Keys(plan.Known)) {
		if r := s.receipts.latest(target, id); r != nil && slices.ContainsFunc(r.Gaps, func(gap branch.Gap) bool { return s.offers(plan, gap) }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// offers reports whether the source has seen some of a gap that is owed, and the plan does not leave that out again.
func (s *State) offers(plan *branch.Merge, gap branch.Gap) bool {
	id := gap.To.Branch
	end := plan.Known[id]
	if end.Covers(gap.To) {
		end = gap.To
	}
	if !gap.Owed || gap.From != nil && gap.From.Covers(end) || plan.Since != nil && s.receipts.among(plan.Since.Cuts(), plan.Known).Covers(end) {
		return false
	}
	own := s.receipts.latest(branch.Instant{View: plan.Source, Cut: plan.Layers[0]}.Cuts(), id)
	return own == nil || !slices.ContainsFunc(own.Gaps, func(g branch.Gap) bool {
		return g.Of.All && g.To.Covers(end) && (g.From == nil || gap.From != nil && gap.From.Covers(g.From))
	})
}

// waive makes declined the gaps that a merge has gone ahead without, in the receipts that it gives or in further ones.
func (s *State) waive(plan *branch.Merge, given []receipt) []receipt {
	for _, id := range s.owed(plan) {
		i := slices.IndexFunc(given, func(r receipt) bool { return r.Cut.Branch == id })
		if i < 0 {
			r := *s.receipts.latest(now(plan.Target).Cuts(), id)
			r.Gaps, r.Took, r.Undone, r.Restated = slices.Clone(r.Gaps), nil, false, true
			i, given = len(given), append(given, r)
		}
		for j, gap := range given[i].Gaps {
			given[i].Gaps[j].Owed = gap.Owed && !s.offers(plan, gap)
		}
	}
	return given
}
