package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// The past of each branch.Part is kept with the receipts, a branch at a time. A merge adds to it what it brings, unless its report
// says otherwise. So a part that was left out keeps the past that it had, just as a row or a file does.

// pasts returns a lineage's, for some branches. Those must be in order.
func (rs receipts) pasts(layers []*branch.Cut, ids []branch.ID) branch.Pasts {
	each := make([]branch.Pasts, len(ids))
	for i, id := range ids {
		each[i] = rs.standing(layers, id).pasts()
	}
	return branch.Derive(func(part branch.Part) (all branch.Stretches) {
		for _, pasts := range each {
			all = append(all, pasts.Of(part)...)
		}
		return all
	}, each...)
}

// involved returns the last cut of each branch that has had a part in making a plan's source, but for the receipts that both sides inherit and still have.
func (s *State) involved(plan *branch.Merge) branch.Knowledge {
	source := sourceCuts(plan)
	all := s.receipts.knowledge(plan.Layers, (*receipt).last)
	for _, cut := range source {
		all.Learn(cut)
	}
	if !s.replaying {
		for _, cut := range s.givenBack(source, now(plan.Target).Cuts()) {
			all.Learn(cut)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		// Before format 6, what a merge's Since left out got no receipt.
		if r := s.receipts.standing(source, id); !r.Recorded && s.instant(r.Cut) != nil {
			cuts := s.instant(r.Cut).Cuts()
			for other, cut := range s.receipts.knowledge(cuts[:len(cuts)-1], (*receipt).last) {
				if all[other] == nil {
					all.Learn(cut)
				}
			}
		}
	}
	return all
}

// givenBack returns the source's last cut of each branch of which the target may have less than both inherited, as after a revert.
func (s *State) givenBack(source, target []*branch.Cut) (cuts []*branch.Cut) {
	inherited := knowledgeOf(source)
	for _, layer := range target {
		if layer.Branch == branch.Main || !isNow(layer) && inherited.Covers(layer) { // main gives nothing back
			break
		}
		for id := range s.receipts.of[layer.Branch] {
			if ours, theirs := s.receipts.standing(source, id), s.receipts.standing(target, id); ours.Cut != nil && ours != theirs && theirs.Partial != nil {
				cuts = append(cuts, ours.Cut)
			}
		}
	}
	return cuts
}

// findParts gives a plan the pasts of its source, of its Since and of a target.
func (s *State) findParts(plan *branch.Merge, target []*branch.Cut) {
	involved := s.involved(plan)
	ids := slices.Sorted(maps.Keys(involved))
	if own := involved[target[0].Branch]; own != nil && isNow(target[0]) { // no later write of the target's matters
		target = slices.Clone(target)
		target[0] = &branch.Cut{Branch: own.Branch, Rows: own.Rows, Index: target[0].Index}
	}
	plan.Involved, plan.Ours, plan.Theirs = involved.Stretches(), s.receipts.pasts(sourceCuts(plan), ids), s.receipts.pasts(target, ids)
	if plan.Since != nil {
		plan.Omitted = s.receipts.pasts(plan.Since.Cuts(), ids)
	}
	for _, id := range ids {
		standing := s.receipts.standing(target, id)
		plan.Offered, plan.Passed = append(plan.Offered, standing.offered()...), append(plan.Passed, standing.declinedBeyondGap()...)
	}
}

// findMainTook sets a plan's MainTook and MainHad. They go beyond the branches that are Involved: main's writes also bring back
// the work of one whose receipt both sides inherit.
func (s *State) findMainTook(plan *branch.Merge) {
	atEnds := map[*branch.Cut]branch.Pasts{}
	brought := branch.Derive(func(part branch.Part) branch.Stretches {
		own := plan.Brings(part).Of(branch.Main)
		for _, end := range endsOf(own) {
			if _, known := atEnds[end]; !known {
				atEnds[end] = s.receipts.pasts([]*branch.Cut{end}, slices.Sorted(maps.Keys(s.receipts.of[branch.Main])))
			}
		}
		return own
	}, plan.Ours, plan.Theirs, plan.Omitted)
	inputs := append(slices.Collect(maps.Values(atEnds)), brought)
	plan.MainTook = branch.Derive(func(part branch.Part) (took branch.Stretches) {
		for _, stretch := range brought.Of(part) {
			took = took.Union(atEnds[stretch.Through].Of(part).Without(atEnds[stretch.After].Of(part)))
		}
		return took
	}, inputs...)
	plan.MainHad = branch.Derive(func(part branch.Part) branch.Stretches {
		if own := brought.Of(part); len(own) > 0 {
			return atEnds[own[0].After].Of(part)
		}
		return nil
	}, inputs...)
}

func branchesOf(stretches branch.Stretches) (ids []branch.ID) {
	for _, stretch := range stretches {
		ids = append(ids, stretch.Branch)
	}
	return slices.Compact(ids)
}

func endsOf(stretches branch.Stretches) (ends []*branch.Cut) {
	for _, stretch := range stretches {
		if stretch.After != nil {
			ends = append(ends, stretch.After)
		}
		ends = append(ends, stretch.Through)
	}
	return ends
}

// receiptsFor returns those that a merge gives its target, but for their version.
func (s *State) receiptsFor(plan *branch.Merge, report Report) (given []receipt) {
	source, target := sourceCuts(plan), now(plan.Target).Cuts()
	s.findParts(plan, target)
	gains := branch.Derive(func(part branch.Part) branch.Stretches {
		if gain, reported := report.Gains[part]; reported {
			return gain
		}
		return plan.Brings(part)
	}, plan.Ours, plan.Theirs, plan.Omitted, branch.Pasts{Own: report.Gains})
	altered := report.Written.Generation != "" || slices.ContainsFunc(slices.Collect(maps.Keys(report.Gains)), branch.Part.IsDefinition)

	for _, involved := range plan.Involved {
		id := involved.Branch
		earlier, passed := s.receipts.standing(target, id), s.receipts.standing(source, id)
		if id == plan.Target.Branch || passed.Cut == nil {
			continue
		}
		if s.node(plan.Target.Branch).Moved.Pending == nil { // the heir of a rebase is the same branch
			passed = passed.passedOn(earlier)
		}
		gained := branch.Derive(func(part branch.Part) branch.Stretches { return gains.Of(part).Of(id) }, gains)
		r := receipt{Cut: later(earlier.Cut, passed.Cut), Declined: earlier.Declined, GivenBack: earlier.GivenBack.Union(passed.GivenBack), Picked: plan.Since != nil || report.Dropped}
		floor := earlier.floor()
		if !r.Picked {
			floor = later(floor, passed.floor())
			r.Declined = r.Declined.Union(passed.Declined.Without(earlier.offered()).Without(earlier.pasts().Any))
		}
		if !r.Picked && report.LeftOut {
			r.Declined = r.Declined.Union(gained.Any)
		}
		if r.Declined.Equal(earlier.Declined) {
			r.Decliner = earlier.Decliner
		} else if !report.LeftOut && (earlier.Declined == nil || earlier.Decliner == passed.Target) {
			r.Decliner = passed.Target
		}
		r.Restated = id != plan.Source.Branch && floor == earlier.floor() && gained.Any == nil && gained.Own == nil && r.Declined.Equal(earlier.Declined)
		if r.Restated && earlier.Cut != nil {
			continue
		}
		r.set(floor, branch.Derive(func(part branch.Part) branch.Stretches {
			return earlier.pasts().Of(part).Union(gained.Of(part))
		}, earlier.pasts(), gained))
		if plan.Target.Branch != branch.Main { // which gives nothing back
			r.Gained = &gained
		}

		if passed.Target != 0 {
			r.Plain = passed.Plain && r.Cut == passed.Cut || earlier.Plain && r.Cut == earlier.Cut
		} else { // only the merge says what the branch did, and only if it has brought all the rest
			r.Plain = !altered && (earlier.Cut == nil || earlier.Plain) && gained.Any.Holds(branch.Through(r.Cut).Without(branch.Through(earlier.Cut)))
		}
		r.inheritDoubts(earlier, passed)
		r.Ancestors, r.kinship = s.ancestorsOf(id, passed), s.kinshipFor(plan, report, id, earlier, passed)
		r.Descendant = plan.Target.Branch == branch.Main || slices.Contains(r.Ancestors, plan.Target.Branch)
		given = append(given, r)
	}
	return given
}

// later returns a, unless b is a later cut of its branch. Either may be nil.
func later(a, b *branch.Cut) *branch.Cut {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}

// ancestorsOf returns those of a branch, but for main. If it is forgotten, a receipt for it may say.
func (s *State) ancestorsOf(id branch.ID, known *receipt) (ids []branch.ID) {
	n := s.node(id)
	if n == nil {
		return known.Ancestors
	}
	for n = n.parent; n != nil && n.ID != branch.Main; n = n.parent {
		ids = append(ids, n.ID)
	}
	return ids
}
