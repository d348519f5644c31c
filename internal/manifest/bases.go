package manifest

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Two branches that have both taken main, or a third branch, last agreed at a cut that is in neither lineage.

// maxCandidates bounds the instants at which a merge looks for the base of a key.
const maxCandidates = 10

// tip is a cut that holds some of a set of writes.
type tip struct {
	cut     *branch.Cut
	instant *branch.Instant // nil if it can no longer be read
	holds   branch.Stretches
}

// instant returns that of a cut, or nil if it can no longer be read.
func (s *State) instant(cut *branch.Cut) *branch.Instant {
	if n, held := s.node(cut.Branch), s.cuts[cut.Rows.Marker]; n != nil && held != nil {
		return &branch.Instant{View: &n.view, Cut: held.Cut}
	}
	return nil
}

// tips returns a few cuts that between them hold all of some writes. It tries those of the likely branches first.
func (s *State) tips(writes branch.Stretches, likely []branch.ID, pastOf func(layers []*branch.Cut) branch.Stretches) (tips []tip) {
	var held, order branch.Stretches
	for _, id := range likely {
		order = append(order, writes.Of(id)...)
	}
	for _, readable := range []bool{true, false} {
		for _, stretch := range slices.Concat(order, writes) { // in which main comes first, and holds most
			next := tip{cut: stretch.Through, instant: s.instant(stretch.Through)}
			if readable != (next.instant != nil) || held.Holds(branch.Stretches{stretch}) {
				continue
			}
			layers := []*branch.Cut{next.cut}
			if readable {
				layers = next.instant.Cuts()
			}
			next.holds = writes.Shared(pastOf(layers))
			tips = append(slices.DeleteFunc(tips, func(t tip) bool { return readable && next.holds.Holds(t.holds) }), next)
			held = held.Union(next.holds)
		}
	}
	return tips
}

// latestShared returns the tips of what both sides of a tangled plan have, and whether those that can be read are all.
func (s *State) latestShared(plan *branch.Merge) (bases []branch.Instant, all bool) {
	if !plan.Tangled {
		return nil, false
	}
	tips := s.tips(plan.Known.Stretches().Shared(s.reached(plan).Stretches()), nil, func(layers []*branch.Cut) branch.Stretches {
		return s.receipts.among(layers, plan.Known, (*receipt).reached).Stretches()
	})
	for _, t := range tips {
		if t.instant != nil {
			bases = append(bases, *t.instant)
		}
	}
	return bases[:min(len(bases), maxCandidates)], len(bases) == len(tips)
}

// findCandidates sets a plan's Candidates. A tangled plan gets the latest cuts that both sides have for its Agreed, if a join can compare them all.
func (s *State) findCandidates(plan *branch.Merge) {
	earlier := plan.Agreed
	shared, all := s.latestShared(plan)
	lasting := slices.DeleteFunc(slices.Clone(shared), func(at branch.Instant) bool { return !s.lasts(plan, at.View.Branch) })
	if all && len(lasting) == len(shared) && len(shared) <= 2 {
		plan.Agreed, plan.Base, plan.Tangled = shared, shared[0], false
	}
	var cuts []*branch.Cut
	for _, at := range slices.Concat(plan.Agreed, []branch.Instant{*cmp.Or(plan.Since, &plan.Left), plan.Left}, earlier) {
		cuts = append(cuts, at.Cut)
	}
	// The base of a key that was left out may be where the lineages parted.
	source, target := sourceCuts(plan), knowledgeOf(now(plan.Target).Cuts())
	parted := source[slices.IndexFunc(source, func(cut *branch.Cut) bool { return target[cut.Branch] != nil })]
	if other := target[parted.Branch]; parted.Covers(other) {
		parted = other
	}
	cuts = append(cuts, parted)
	for _, at := range lasting {
		cuts = append(cuts, at.Cut)
	}
	for _, cut := range endsOf(plan.Ours.Any.Shared(plan.Theirs.Any)) {
		if isInLineage(plan, cut.Branch) && !slices.Contains(source[len(plan.Layers):], cut) {
			cuts = append(cuts, cut)
		}
	}
	for _, cut := range cuts {
		if at := s.instant(cut); at != nil && !slices.Contains(plan.Candidates, *at) && len(plan.Candidates) < maxCandidates {
			plan.Candidates = append(plan.Candidates, *at)
		}
	}
}

func isInLineage(plan *branch.Merge, id branch.ID) bool {
	return id == plan.Source.Branch || id == plan.Target.Branch || plan.Source.DescendsFrom(id) || plan.Target.DescendsFrom(id)
}

// lasts reports whether a branch is sure to be kept until a plan's merge ends. Reclaim may be at work on any other. See spareBases.
func (s *State) lasts(plan *branch.Merge, id branch.ID) bool {
	return s.node(id).Phase == Live || isInLineage(plan, id) || s.isSparedFor(plan, s.node(id))
}

// spareBases takes out of unneeded each branch that a merge may be reading as its base, and its ancestors.
func (s *State) spareBases(unneeded map[*node]bool) {
	for _, m := range s.merges.Values() {
		if len(unneeded) == 0 || !m.DryRun && !s.HasTurn(m) {
			continue
		}
		bases, _ := s.latestShared(s.Plan(m.ID))
		for _, base := range bases {
			for n := s.node(base.View.Branch); unneeded[n]; n = n.parent {
				unneeded[n] = false
			}
		}
	}
}
