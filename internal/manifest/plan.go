package manifest

import (
	"maps"
	"math"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Plan returns a merge's sides and what each knows, or nil if it has finished.
// Once the merge has its turn, the plan no longer changes.
func (s *State) Plan(id branch.MergeID) *branch.Merge {
	m, ok := s.merges.Get(id)
	if !ok {
		return nil
	}
	plan := &branch.Merge{Source: &s.node(m.Cut.Branch).view, Target: &s.node(m.Target).view}
	if !m.DryRun {
		plan.ID = id
	}
	switch {
	case m.Undoing != nil:
		plan.Source = s.View(m.Undoing.Before.Branch)
		planRevert(plan, m.Undoing)
		s.findEchoed(plan, m.Reverts)
	case m.Against != nil:
		planComparison(plan, m)
	default:
		s.planMerge(plan, m)
	}
	return plan
}

// planRevert takes the target as it was before a merge for the source, and as that merge left it for the base.
// Both are of a former self of the target's, if that has been relocated since.
func planRevert(plan *branch.Merge, undo *branch.Undo) {
	after := branch.Instant{View: plan.Source, Cut: undo.After().ForRevert()}
	plan.Undo, plan.Layers, plan.Known = undo, []*branch.Cut{undo.Before.ForRevert()}, knowledgeOf(after.Cuts())
	plan.Base, plan.Left, plan.Agreed = after, after, []branch.Instant{after}
	plan.Candidates, plan.Ours.Any = plan.Agreed, plan.Known.Stretches()
}

func planComparison(plan *branch.Merge, m *Merge) {
	plan.Base, plan.Comparing = branch.Instant{View: plan.Target, Cut: m.Against}, true
	plan.Layers = branch.Instant{View: plan.Source, Cut: m.Cut}.Cuts()
	plan.Known, plan.Received = knowledgeOf(plan.Layers), knowledgeOf(plan.Base.Cuts())
}

// now returns a branch with all that it has written. Only the cut's Index says so.
func now(view *branch.View) branch.Instant {
	return branch.Instant{View: view, Cut: &branch.Cut{Branch: view.Branch, Index: math.MaxUint64}}
}

func isNow(cut *branch.Cut) bool { return cut.Index == math.MaxUint64 }

func sourceCuts(plan *branch.Merge) []*branch.Cut {
	return branch.Instant{View: plan.Source, Cut: plan.Layers[0]}.Cuts()
}

func (s *State) planMerge(plan *branch.Merge, m *Merge) {
	source, target := branch.Instant{View: plan.Source, Cut: m.Cut}, now(plan.Target)
	plan.Layers = unshared(source.Cuts(), target.Cuts())
	// What both sides inherit has brought nothing that either could meet again, so its receipts are left out.
	plan.Known = s.receipts.knowledge(plan.Layers, (*receipt).reached)
	for _, cut := range source.Cuts() {
		plan.Known.Learn(cut)
	}
	plan.Left = latestIn(target, plan.Known)
	if m.Diffing {
		plan.Base, plan.Received = plan.Left, s.receipts.among(plan.Left.Cuts(), plan.Known, (*receipt).floor)
		return
	}
	if m.Since != nil {
		plan.Since = &branch.Instant{View: &s.node(m.Since.Branch).view, Cut: m.Since}
	}
	plan.Received = s.settled(plan, (*receipt).floor)
	s.findBase(plan)
}

// settled returns a reading of what a plan's target or its Since has of the branches that its source knows.
func (s *State) settled(plan *branch.Merge, read reading) branch.Knowledge {
	known := s.receipts.among(now(plan.Target).Cuts(), plan.Known, read)
	if own := plan.Known[plan.Target.Branch]; own != nil {
		known[own.Branch] = own
	}
	if plan.Since != nil {
		for _, cut := range s.receipts.among(plan.Since.Cuts(), plan.Known, read) {
			known.Learn(cut)
		}
	}
	return known
}

func (s *State) reached(plan *branch.Merge) branch.Knowledge {
	return s.settled(plan, (*receipt).reached)
}

// PlanToStage is Plan, with the rest of what staging reads, but for its Reclaim.
func (s *State) PlanToStage(id branch.MergeID) *branch.Merge {
	plan := s.Plan(id)
	switch {
	case plan == nil || plan.Undo != nil || plan.Comparing:
		return plan
	case plan.Agreed == nil: // a diff
		s.findParts(plan, plan.Left.Cuts())
	default:
		s.findParts(plan, now(plan.Target).Cuts())
		plan.Untouched = s.receipts.of[plan.Source.Branch] == nil
		plan.Unmerged = s.receipts.holders[plan.Source.Branch] == nil
		plan.Rebasing, plan.Rebased = s.heirs[plan.Target.Branch] != nil, s.hasCopies(plan)
		s.findDoubts(plan)
		s.findSchemas(plan)
		agreed := plan.Agreed
		s.findCandidates(plan)
		s.findShift(plan, agreed)
		s.reopenAncestors(plan)
	}
	s.findMainTook(plan)
	return plan
}

// reopenAncestors sets a plan's Reopened and Owed. If the target has left out nothing of such an ancestor, all that one's own writes
// are in its past and cannot land twice. So the receipt is then set aside, which also offers what a join wrote at other keys.
func (s *State) reopenAncestors(plan *branch.Merge) {
	source, target := sourceCuts(plan), now(plan.Target).Cuts()
	for i, layer := range plan.Layers {
		took := s.receipts.standing(target, layer.Branch)
		if i == 0 || layer.Branch == branch.Main || took.Cut.Compare(layer) <= 0 || !took.Recorded { // main gives nothing back
			continue
		}
		held := s.receipts.pasts(source[i:], slices.Sorted(maps.Keys(s.receipts.of[layer.Branch])))
		owed := held.Any.Shared(plan.Brings(branch.AnyPart))
		if len(owed) == 0 {
			continue
		}
		plan.Reopened, plan.Owed = plan.Reopened.Union(branch.Through(layer).Without(plan.Omitted.Any)), plan.Owed.Union(owed)
		if plan.Since == nil && !plan.Target.DescendsFrom(layer.Branch) && took.Partial == nil && took.Declined == nil {
			delete(plan.Received, layer.Branch)
		}
	}
}

// findBase chooses between the latest instant of the source's lineage that the target has, and the reverse.
func (s *State) findBase(plan *branch.Merge) {
	reached := s.reached(plan)
	ours := latestIn(branch.Instant{View: plan.Source, Cut: plan.Layers[0]}, reached)
	has := func(at branch.Instant) branch.Knowledge {
		return s.receipts.among(at.Cuts(), plan.Known, (*receipt).reached)
	}
	holds := func(a, b branch.Instant) bool { return has(a).Covers(b.Cut) }
	switch {
	case plan.Since != nil, holds(ours, plan.Left):
		plan.Agreed = []branch.Instant{ours}
	case holds(plan.Left, ours):
		plan.Agreed = []branch.Instant{plan.Left}
	default:
		plan.Agreed = []branch.Instant{ours, plan.Left}
	}
	plan.Base = plan.Agreed[0]
	if s.cuts[plan.Base.Cut.Rows.Marker] == nil { // a receipt of an earlier release
		plan.Base, plan.Tangled = plan.Left, true
	}
	rest := plan.Known.Stretches().Shared(reached.Stretches())
	for _, instant := range plan.Agreed {
		rest = rest.Without(has(instant).Stretches())
	}
	plan.Tangled = plan.Tangled || rest != nil
}

// unshared returns the cuts of the source's lineage that hold more than the target's lineage does.
func unshared(source, target []*branch.Cut) []*branch.Cut {
	inherited := knowledgeOf(target[1:])
	for i, cut := range source {
		if i > 0 && (cut.Branch == target[0].Branch || inherited.Covers(cut)) {
			return source[:i]
		} else if inherited[cut.Branch] != nil {
			return source[:i+1]
		}
	}
	return source
}

// latestIn returns the latest instant of a lineage that some knowledge holds.
func latestIn(lineage branch.Instant, known branch.Knowledge) branch.Instant {
	for known[lineage.View.Branch] == nil {
		lineage = branch.Instant{View: lineage.View.Parent, Cut: lineage.View.Cut}
	}
	if cut := known[lineage.View.Branch]; isNow(lineage.Cut) || !cut.Covers(lineage.Cut) {
		lineage.Cut = cut
	}
	return lineage
}

func knowledgeOf(cuts []*branch.Cut) branch.Knowledge {
	known := branch.Knowledge{}
	for _, cut := range cuts {
		known.Learn(cut)
	}
	return known
}

// brought returns the cuts that a plan's target takes in, in the order of their branches.
func brought(plan *branch.Merge) (cuts []*branch.Cut) {
	if plan.Undo != nil {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(plan.Known)) {
		if !plan.Received.Covers(plan.Known[id]) {
			cuts = append(cuts, plan.Known[id])
		}
	}
	return cuts
}

// Precedes returns the cut at which a base stands in the history of a branch: an ancestor, or a snapshot of it or of one.
func (s *State) Precedes(base branch.ID, view *branch.View) *branch.Cut {
	for _, cut := range view.Ancestors() {
		if cut.Branch == base {
			return cut
		}
	}
	taken := s.View(base)
	if !taken.ReadOnly {
		return nil
	}
	for taken.Parent.ReadOnly {
		taken = taken.Parent
	}
	if taken.Parent == view {
		return taken.Cut
	}
	for _, cut := range view.Ancestors() {
		if cut.Covers(taken.Cut) {
			return taken.Cut
		}
	}
	return nil
}
