package manifest

import (
	"maps"
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A receipt says what really landed: its gaps are the writes in its cut that the target has never seen.
// Each receipt has all the gaps of the one before it, and those that the merge's source had in what it brought.

// findGaps gives a plan those of both sides.
func (s *State) findGaps(plan *branch.Merge, source, target []*branch.Cut) {
	for _, id := range slices.Sorted(maps.Keys(plan.Known)) {
		if r := s.receipts.latest(source, id); r != nil {
			plan.Unseen = append(plan.Unseen, r.Gaps...)
		}
		if r := s.receipts.latest(target, id); r != nil {
			plan.Declined = append(plan.Declined, r.Gaps...)
		}
	}
	plan.Unseen, plan.Declined = withLater(plan.Unseen, plan.Known), withLater(plan.Declined, plan.Known)
	s.findDoubts(plan, source, target)
}

// findDoubts counts as a gap all that the source received before gaps were recorded, unless the target can have no more of it.
func (s *State) findDoubts(plan *branch.Merge, source, target []*branch.Cut) {
	own, targets := knowledgeOf(source), knowledgeOf(target[1:])
	var inherited []*branch.Cut // by both
	for _, cut := range source {
		if cut.Branch == plan.Target.Branch || targets.Covers(cut) {
			inherited = append(inherited, cut)
		} else if targets[cut.Branch] != nil {
			inherited = append(inherited, targets[cut.Branch])
		}
	}
	certain := s.receipts.memory(inherited).or(func(id branch.ID) *branch.Cut { return own[id] })
	var doubts branch.Gaps
	for _, id := range slices.Sorted(maps.Keys(plan.Received)) {
		if cut := s.receipts.latest(source, id).doubted(); cut != nil && !certain.covers(cut) {
			doubts = append(doubts, branch.Gap{From: certain(id), To: cut, Of: branch.Omission{All: true}})
			plan.Unsure = plan.Unsure || id == plan.Target.Branch || targets[id] != nil
		}
	}
	for _, gap := range doubts {
		// A third branch's cut that one side has handed to the other since is alike in both.
		if plan.Unsure || !sameCut(gap.To, s.receipts.latest(target, gap.To.Branch).doubted()) {
			plan.Unseen = append(plan.Unseen, gap)
		}
	}
}

// receiptsFor returns those that a merge gives its target, but for their version.
func (s *State) receiptsFor(plan *branch.Merge, report Report) (given []receipt) {
	source, target := branch.Instant{View: plan.Source, Cut: plan.Layers[0]}.Cuts(), now(plan.Target).Cuts()
	had, omitted := plan.Received, report.Omitted
	omitted.Chosen = nil
	if plan.Since != nil {
		had = plan.Had
	}
	separable := omitted.Separable
	omitted.Separable, omitted.Over = false, joinedOver(plan, report)
	passedOver := s.passedOver(plan)
	for _, cut := range brought(plan) {
		from := had[cut.Branch]
		r := receipt{Cut: cut, Took: &branch.Gap{From: from, To: cut}, Plain: report.Written.Generation == "" && omitted.Pieces == nil}
		if earlier := s.receipts.latest(target, cut.Branch); earlier != nil {
			r.Gaps, r.Doubted, r.Plain = slices.Clone(earlier.Gaps), earlier.doubted(), r.Plain && earlier.Plain
		} else if from != nil {
			r.Plain = false // nothing says what the branch did before the target was forked from it
		}
		if passed := s.receipts.latest(source, cut.Branch); passed != nil {
			r.Plain = passed.Plain
			if doubted := passed.doubted(); doubted != nil && (from == nil || !from.Covers(doubted)) {
				r.Doubted = doubted
			}
			for _, gap := range passed.Gaps {
				if from != nil && (gap.From == nil || from.Covers(gap.From)) {
					gap.From = from
				}
				r.addGap(gap)
			}
		}
		if declined := plan.Received[cut.Branch]; declined != nil {
			gap := branch.Gap{From: from, To: declined, Of: leftWhole(cut.Branch, separable), Owed: leavesForLater(plan, cut.Branch)}
			if !gap.Owed {
				gap.Of.Over = declinedOver(plan)
			}
			r.addGap(gap)
		}
		for _, gap := range passedOver {
			if gap, ok := gap.Within(branch.Gap{From: plan.Received[cut.Branch], To: cut}); ok {
				r.addGap(gap)
			}
		}
		r.addGap(branch.Gap{From: from, To: cut, Of: omitted})
		if report.Idle && r.Gaps == nil {
			r.Idle = &branch.Gap{From: from, To: cut}
			if earlier := s.receipts.latest(target, cut.Branch); earlier != nil && earlier.Idle != nil {
				r.Idle.From = earlier.Idle.From
			}
		}
		r.Chosen = chosen(cut, report.Omitted.Chosen, s.receipts.latest(target, cut.Branch), s.receipts.latest(source, cut.Branch))
		r.Overruled = slices.Concat(s.receipts.latest(target, cut.Branch).overruled(), s.receipts.latest(source, cut.Branch).overruled())
		if report.Overruled {
			r.Overruled = append(r.Overruled, plan.ID)
		}
		r.Overruled = slices.Compact(slices.Sorted(slices.Values(r.Overruled)))
		r.Ancestors = s.ancestorsOf(cut.Branch, s.receipts.latest(source, cut.Branch))
		r.Sure, r.Descendant = r.Doubted == nil, s.descends(cut.Branch, plan.Target.Branch) || slices.Contains(r.Ancestors, plan.Target.Branch)
		given = append(given, r)
	}
	return s.settleOwed(plan, given, omitted, report.Omitted.Chosen, separable)
}

// receiptsForRevert returns new receipts for what a revert's merge took from the target's ancestors or cousins,
// which have it still. The target has no longer seen that, or has again if it is a revert that is undone. The revert follows a cut of its target.
func (s *State) receiptsForRevert(plan *branch.Merge, report Report, follows *branch.Cut) (given []receipt) {
	undone := s.undone(plan)
	if !slices.ContainsFunc(undone, func(r receipt) bool { return r.Undone || s.isForeign(r) }) {
		return nil
	}
	made := branch.Made{Branch: plan.Target.Branch, Xid: plan.Undo.Rows.Xid, Revealed: plan.Undo.Revealed}
	narrow := plan.Foreign != nil && report.Omitted.Mixed != nil && len(report.Omitted.Pieces) == 0 &&
		!slices.ContainsFunc(undone, func(r receipt) bool { return r.Took == nil || len(r.Took.Of.Pieces) > 0 })
	var later branch.Gaps
	if over := report.Omitted.Overwritten; over != nil && !undone[0].Undone && (!narrow || !report.Omitted.Mixed.Empty()) {
		made.Later = &branch.Gap{From: plan.Undo.Before, To: follows, Of: *over}
		later = s.takenDuring(*made.Later)
	}
	for _, earlier := range undone {
		of := earlier.Cut.Branch
		list := s.receipts.of[plan.Target.Branch][of]
		r := list[len(list)-1]
		r.Gaps, r.Took, r.Undone, r.Restated, r.Mixed = slices.Clone(r.Gaps), earlier.Took, !earlier.Undone, false, nil
		if r.Took == nil { // an earlier release did not record where the merge began
			r.Took = &branch.Gap{From: knowledgeOf(now(plan.Target).Cuts()[1:])[of], To: earlier.Cut}
		}
		if r.Undone { // a redo hands these on to its own revert
			r.Took = new(*r.Took)
			r.Took.Of.Made = append(slices.Clone(r.Took.Of.Made), made)
		}
		left := branch.Omission{All: true, Pieces: slices.Concat(report.Omitted.Pieces, r.Took.Of.Pieces), Made: r.Took.Of.Made}
		if narrow && s.isForeign(earlier) {
			left.Made = nil // the descendants' gaps have it, for just the keys that matter
		} else if narrow && r.Undone {
			left = *report.Omitted.Mixed
			left.Made, r.Mixed = r.Took.Of.Made, &left
		}
		if r.Undone && !left.Empty() {
			r.Gaps = append(r.Gaps, branch.Gap{From: r.Took.From, To: r.Took.To, Of: left})
		} else if !r.Undone && report.Omitted.Tables == nil && report.Omitted.Names == nil {
			// The revert's own gap comes last. Any like it came with the merge.
			for j, g := range slices.Backward(r.Gaps) {
				like := earlier.Mixed == nil && g.Of.All || reflect.DeepEqual(earlier.Mixed, &g.Of)
				if like && sameCut(g.From, r.Took.From) && sameCut(g.To, r.Took.To) {
					r.Gaps = slices.Delete(r.Gaps, j, j+1)
					break
				}
			}
		}
		given = append(given, r)
	}
	return s.withGaps(plan.Target.Branch, given, later)
}

// descends reports whether a branch, which may be forgotten, is known to descend from another.
func (s *State) descends(id, ancestor branch.ID) bool {
	return ancestor == branch.Main && id != branch.Main || s.node(id) != nil && s.node(id).descendsFrom(s.node(ancestor))
}

// addGap adds one unless it is empty. One that continues another lengthens it, so repeating an exclusion costs nothing.
func (r *receipt) addGap(gap branch.Gap) {
	if gap.Of.Empty() || gap.From != nil && gap.From.Covers(gap.To) {
		return
	}
	i := slices.IndexFunc(r.Gaps, func(g branch.Gap) bool {
		return !g.Of.All && sameCut(g.To, gap.From) && reflect.DeepEqual(g.Of, gap.Of)
	})
	if i >= 0 {
		r.Gaps[i].To = gap.To
	} else {
		r.Gaps = append(r.Gaps, gap)
	}
}

func sameCut(a, b *branch.Cut) bool {
	return a == b || a != nil && b != nil && a.Rows.Marker == b.Rows.Marker
}

// undeclined returns what a plan's target counts as having received, without the writes that its Since declines for good.
// It is nil if there are none: an ancestor that is left out whole gets no receipt.
func undeclined(plan *branch.Merge) (had branch.Knowledge) {
	for _, cut := range brought(plan) {
		id := cut.Branch
		if plan.Since == nil || plan.Received[id] == nil || plan.Had.Covers(plan.Received[id]) {
			continue
		} else if had == nil {
			had = maps.Clone(plan.Received)
		}
		delete(had, id)
		if plan.Had[id] != nil {
			had.Learn(plan.Had[id])
		}
	}
	return had
}
