package manifest

import (
	"maps"
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Two branches that have both taken main, or a third branch, last agreed at a cut that is in neither lineage.
// From a base that lacks a write which both sides have, one side's undoing of that write would go unseen, and be lost.

// maxBases is how many bases a join can compare.
const maxBases = 2

// untangle gives a tangled plan the latest cuts that both sides have, if those are fit to be its bases.
func (s *State) untangle(plan *branch.Merge) {
	bases := s.latestShared(plan)
	if bases == nil || s.sinceMeetsGap(plan) || s.bothOverruled(plan, bases) || slices.ContainsFunc(bases, func(base branch.Instant) bool { return !s.lasts(plan, base.View) || !s.isExact(plan, base) }) {
		return
	}
	plan.Agreed, plan.Base, plan.Tangled = bases, bases[0], false
	s.findAlike(plan)
}

// findAlike sets a plan's Alike and its gaps.
func (s *State) findAlike(plan *branch.Merge) {
	plan.Alike = branch.Knowledge{}
	source, target := sourceCuts(plan), now(plan.Target).Cuts()
	for _, base := range plan.Agreed {
		for _, cut := range base.Cuts() {
			ours, theirs := s.receipts.latest(source, cut.Branch), s.receipts.latest(target, cut.Branch)
			if plan.Known[cut.Branch] == nil && ours != nil && theirs != nil && ours.Sure && theirs.Sure && ours.Cut.Covers(cut) && theirs.Cut.Covers(cut) {
				plan.Alike.Learn(cut)
				plan.AlikeGaps = slices.Concat(plan.AlikeGaps, ours.Gaps, theirs.Gaps)
			}
		}
	}
}

// mayBeOfSince reports whether a gap may be an earlier Since's, which a later one treats in a way of its own.
func mayBeOfSince(o branch.Omission) bool { return o.All || o.Over != nil }

// sinceMeetsGap reports whether a plan's Since may hold what the target has left out. From a base
// that lacks it too, that would look like the source's own change, and land.
func (s *State) sinceMeetsGap(plan *branch.Merge) bool {
	if plan.Since == nil {
		return false
	}
	holds := s.receipts.memory(plan.Since.Cuts())
	return slices.ContainsFunc(plan.Declined, func(gap branch.Gap) bool {
		cut := holds(gap.To.Branch)
		return mayBeOfSince(gap.Of) || cut != nil && (gap.From == nil || !gap.From.Covers(cut))
	})
}

// latestShared returns the cuts that both sides of a tangled plan have, and that no other of them holds.
// It is nil if there are too many, or if one can no longer be read.
func (s *State) latestShared(plan *branch.Merge) (bases []branch.Instant) {
	if !plan.Tangled || plan.SinceIsNews() {
		return nil
	}
	var tips []tip
	// A cut need not hold all that those in it do, since a merge with Since leaves ancestors out. So one that
	// gave way to a tip may be needed again when that tip gives way in turn. Each round settles at least one more for good.
	for round, settled := 0, false; !settled; round++ {
		if round > len(plan.Received) {
			return nil
		}
		settled = true
		for _, id := range slices.Sorted(maps.Keys(plan.Received)) { // main comes first, and holds most
			cut := plan.Received[id]
			if cut.Covers(plan.Known[id]) {
				cut = plan.Known[id]
			}
			if n := s.node(id); n != nil && n.ReadOnly || slices.ContainsFunc(tips, func(t tip) bool { return t.cut == cut || t.instant != nil && t.holds.covers(cut) }) {
				continue
			}
			next := tip{cut: cut, instant: s.instant(cut)}
			if next.instant != nil {
				next.holds = s.receipts.memory(next.instant.Cuts())
				tips = slices.DeleteFunc(tips, func(t tip) bool { return next.holds.covers(t.cut) })
			}
			tips, settled = append(tips, next), false
		}
	}
	for _, t := range tips {
		if t.instant == nil || len(tips) > maxBases {
			return nil
		}
		bases = append(bases, *t.instant)
	}
	return bases
}

// lasts reports whether a branch is sure to be kept until a plan's merge ends. Reclaim may be at work on any other. See spareBases.
func (s *State) lasts(plan *branch.Merge, view *branch.View) bool {
	return s.node(view.Branch).Phase == Live || plan.Source.DescendsFrom(view.Branch) || plan.Target.DescendsFrom(view.Branch) || view.Branch == plan.Source.Branch
}

// isExact reports whether both sides have all that an instant has, and one of them has left out whatever it has.
func (s *State) isExact(plan *branch.Merge, base branch.Instant) bool {
	source, target, layers := sourceCuts(plan), now(plan.Target).Cuts(), base.Cuts()
	shared := s.shared(source, target, plan.Received)
	// What both sides inherit is alike in all three, so only the branches in Known matter.
	for id, cut := range s.receipts.among(layers, plan.Known) {
		if !shared.covers(cut) {
			return false
		}
		r := s.receipts.latest(layers, id)
		if r == nil {
			continue
		}
		var gaps branch.Gaps
		for _, side := range [][]*branch.Cut{source, target} {
			if own := s.receipts.latest(side, id); own != nil {
				gaps = append(gaps, own.Gaps...)
			}
		}
		if r.doubted() != nil || slices.ContainsFunc(r.Gaps, func(gap branch.Gap) bool { return !hasGap(gaps, gap) }) {
			return false
		}
	}
	return !slices.ContainsFunc(layers, func(cut *branch.Cut) bool { return !s.node(cut.Branch).ReadOnly && !shared.covers(cut) })
}

// bothOverruled reports whether each side has a choice against what some bases hold, which none of them has. The bases
// may then have a version that neither side has ever had, and a side's writing of that would look like no change.
func (s *State) bothOverruled(plan *branch.Merge, bases []branch.Instant) bool {
	overruled := func(side []*branch.Cut) bool {
		for _, base := range bases {
			for id := range s.receipts.among(base.Cuts(), plan.Known) {
				r := s.receipts.latest(side, id)
				if r.doubted() != nil { // an earlier release recorded no choices
					return true
				}
				for _, merge := range r.overruled() {
					if !slices.ContainsFunc(bases, func(b branch.Instant) bool {
						return slices.Contains(s.receipts.latest(b.Cuts(), id).overruled(), merge)
					}) {
						return true
					}
				}
			}
		}
		return false
	}
	return overruled(sourceCuts(plan)) && overruled(now(plan.Target).Cuts())
}

// hasGap reports whether one of some gaps leaves out all that another does.
func hasGap(gaps branch.Gaps, gap branch.Gap) bool {
	return gaps.Hide(gap) || slices.ContainsFunc(gaps, func(own branch.Gap) bool {
		return own.To.Covers(gap.To) && (own.From == nil || gap.From != nil && gap.From.Covers(own.From)) && reflect.DeepEqual(own.Of, gap.Of)
	})
}

// spareBases takes out of unneeded each branch that a merge may be reading as its base, and its ancestors.
func (s *State) spareBases(unneeded map[*node]bool) {
	for _, m := range s.merges.Values() {
		if len(unneeded) == 0 || !m.DryRun && !s.HasTurn(m) {
			continue
		}
		for _, base := range s.latestShared(s.Plan(m.ID)) {
			for n := s.node(base.View.Branch); unneeded[n]; n = n.parent {
				unneeded[n] = false
			}
		}
	}
}
