package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// findShift sets a plan's Shift, if the one instant on which its sides last agreed differs from what they share by just an ancestor's work.
// Either that instant has the work and the target took it with Since, or a rebased source has the work and Since leaves it out.
func (s *State) findShift(plan *branch.Merge, agreed []branch.Instant) {
	if len(agreed) == 1 {
		plan.Shift = s.shiftFrom(plan, agreed[0], plan.Rebased)
	}
	if plan.Shift == nil {
		if plan.Since != nil && len(plan.Agreed) == 2 {
			plan.LeftShift = s.shiftFrom(plan, plan.Left, true)
		}
		return
	}
	plan.Agreed, plan.Base, plan.Tangled = agreed, agreed[0], false
	ancestor, before := plan.Shift.From, plan.Shift.To
	if plan.Shift.Adds {
		ancestor, before = before, ancestor
	}
	for _, at := range []branch.Instant{plan.Base, ancestor, before} {
		if !slices.Contains(plan.Candidates, at) {
			plan.Candidates = append(plan.Candidates, at)
		}
	}
}

// shiftFrom returns the change by which an instant differs from what the sides share, or nil. Pulled says that the source has taken that instant in.
func (s *State) shiftFrom(plan *branch.Merge, at branch.Instant, pulled bool) *branch.Shift {
	ids := branchesOf(plan.Involved)
	pastOf := func(layers []*branch.Cut) branch.Stretches { return s.receipts.pasts(layers, ids).Any }
	shared, has := plan.Ours.Any.Shared(plan.Theirs.Any.Union(plan.Omitted.Any)), pastOf(at.Cuts())
	extra, missing := has.Without(shared), shared.Without(has)
	var ancestor *branch.Instant
	switch {
	case !s.Keeps(at.Cut) || (extra == nil) == (missing == nil):
	case missing == nil && plan.Since == nil && s.neverOffered(plan, extra):
		ancestor = s.soleTip(plan, extra, pastOf)
	case extra == nil && pulled && plan.Omitted.Any.Holds(missing):
		ancestor = plan.Since
	}
	if ancestor == nil {
		return nil
	}
	rest := pastOf(ancestor.Cuts()).Without(extra).Without(missing)
	before := s.soleTip(plan, rest, pastOf)
	switch {
	case before == nil || !pastOf(before.Cuts()).Equal(rest):
		return nil
	case missing == nil:
		return &branch.Shift{From: *ancestor, To: *before}
	}
	return &branch.Shift{From: *before, To: *ancestor, Adds: true}
}

// neverOffered reports whether a plan's target has had no offer of some writes, rather than given them back.
func (s *State) neverOffered(plan *branch.Merge, writes branch.Stretches) bool {
	return !slices.ContainsFunc(branchesOf(writes), func(id branch.ID) bool {
		r := s.receipts.standing(now(plan.Target).Cuts(), id)
		return r.Undone || r.Target == 0 || !r.Recorded || r.offered().Shared(writes) != nil
	})
}

// soleTip returns an instant that holds all of some writes, and that is kept while the plan's merge runs, or nil.
func (s *State) soleTip(plan *branch.Merge, writes branch.Stretches, pastOf func([]*branch.Cut) branch.Stretches) *branch.Instant {
	tips := s.tips(writes, nil, pastOf)
	if len(tips) != 1 || tips[0].instant == nil {
		return nil
	}
	id := tips[0].cut.Branch
	forkedFrom := func(layer *branch.Cut) bool { return s.forkCuts(s.node(layer.Branch), id) != nil }
	spared := s.node(id).holder != nil && slices.ContainsFunc(slices.Concat(sourceCuts(plan), now(plan.Target).Cuts()), forkedFrom)
	if !spared && !s.lasts(plan, id) {
		return nil
	}
	return tips[0].instant
}
