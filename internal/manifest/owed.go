package manifest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// An ancestor that Since leaves out can be merged later. But a receipt holds all of a branch up to one cut. So if the source has taken
// later writes of a branch than that ancestor had, the earlier ones become a gap, which is owed. A merge whose source has them
// reopens the gap, and lands them. If they cannot land by themselves, it is a conflict until it is told to go ahead without them.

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

// leftWhole says that all of a branch's writes are left out. Main's have no versions by which to find them again.
func leftWhole(id branch.ID, separable bool) branch.Omission {
	return branch.Omission{All: true, Separable: separable && id != branch.Main}
}

// gapsIn returns a lineage's gaps in the branches of some knowledge.
func (s *State) gapsIn(layers []*branch.Cut, of branch.Knowledge) (gaps branch.Gaps) {
	for id := range of {
		if r := s.receipts.latest(layers, id); r != nil {
			gaps = append(gaps, r.Gaps...)
		}
	}
	slices.SortStableFunc(gaps, func(a, b branch.Gap) int { return cmp.Compare(a.To.Branch, b.To.Branch) })
	return gaps
}

// postponed returns those of them that can still land.
func (s *State) postponed(layers []*branch.Cut, of branch.Knowledge) branch.Gaps {
	return slices.DeleteFunc(s.gapsIn(layers, of), func(gap branch.Gap) bool { return !gap.Postponed() })
}

// seenPart returns as much of a stretch as a lineage has received, and whether it may have seen any of that.
func (s *State) seenPart(layers []*branch.Cut, gap branch.Gap) (branch.Gap, bool) {
	id := gap.To.Branch
	has := s.receipts.memory(layers)(id)
	if has == nil {
		return gap, false
	}
	part, ok := gap.Within(branch.Gap{To: has})
	return part, ok && !s.gapsIn(layers, branch.Knowledge{id: has}).Hide(part)
}

func sourceCuts(plan *branch.Merge) []*branch.Cut {
	return branch.Instant{View: plan.Source, Cut: plan.Layers[0]}.Cuts()
}

// owed returns the parts of the target's owed gaps that a plan's source has seen, and that the plan does not leave out again.
func (s *State) owed(plan *branch.Merge) (offered branch.Gaps) {
	if plan.Undo != nil {
		return nil
	}
	for _, gap := range s.gapsIn(now(plan.Target).Cuts(), plan.Known) {
		if part, ok := s.offers(plan, gap); ok {
			offered = append(offered, part)
		}
	}
	return offered
}

// offers is owed, for one gap.
func (s *State) offers(plan *branch.Merge, gap branch.Gap) (branch.Gap, bool) {
	if !gap.Owed {
		return gap, false
	}
	part, ok := s.seenPart(sourceCuts(plan), gap)
	if !ok || plan.Since != nil && s.receipts.among(plan.Since.Cuts(), plan.Known).Covers(part.To) {
		return part, false
	}
	return part, !s.takenIn(plan, func(g branch.Gap) bool { return !g.Owed }).Hide(part)
}

// findOwed sets a plan's Owed, or else its Reopened.
func (s *State) findOwed(plan *branch.Merge) {
	owed := s.owed(plan)
	if s.reopens(plan, owed) {
		plan.Reopened, owed = owed, nil
	}
	for _, gap := range slices.Concat(owed, s.stranded(plan), s.filledSince(plan)) {
		plan.Owed = append(plan.Owed, gap.To.Branch)
	}
	slices.Sort(plan.Owed)
	plan.Owed = slices.Compact(plan.Owed)
}

// stranded returns what a plan's layers took from other branches in writes that the target has received without it.
// A Since that leaves out an ancestor also skips a third branch's copies of its work. So a merge of that branch cannot bring it.
func (s *State) stranded(plan *branch.Merge) (gaps branch.Gaps) {
	if plan.Undo != nil {
		return nil
	}
	skipped := s.takenIn(plan, func(branch.Gap) bool { return true })
	for _, layer := range plan.Layers {
		had := plan.Received[layer.Branch]
		if had == nil {
			continue
		} else if had.Covers(layer) {
			had = layer
		}
		for id := range s.receipts.of[layer.Branch] {
			r := s.receipts.latest([]*branch.Cut{had}, id)
			if r == nil || plan.Known[id] == nil || plan.Received.Covers(r.Cut) || r.Idle != nil && (r.Idle.From == nil || plan.Received.Covers(r.Idle.From)) {
				continue
			}
			gap := branch.Gap{From: plan.Received[id], To: r.Cut, Of: branch.Omission{All: true}}
			if !r.Gaps.Hide(gap) && !slices.ContainsFunc(skipped, func(g branch.Gap) bool { return g.To.Covers(gap.To) }) {
				gaps = append(gaps, gap)
			}
		}
	}
	slices.SortStableFunc(gaps, func(a, b branch.Gap) int { return cmp.Compare(a.To.Branch, b.To.Branch) })
	return gaps
}

// filledSince returns what the source has landed in the postponed gaps of a plan's Since, and the target lacks.
// The merge is asked to bring that, but would skip it with all else in the receipts of its Since.
func (s *State) filledSince(plan *branch.Merge) (filled branch.Gaps) {
	if plan.Since == nil {
		return nil
	}
	unseen, lacks := s.gapsIn(sourceCuts(plan), plan.Known).Whole(), s.postponed(now(plan.Target).Cuts(), plan.Known)
	for _, gap := range s.postponed(plan.Since.Cuts(), plan.Known) {
		if unseen.Hide(gap) {
			continue
		}
		for _, rest := range unseen { // a gap is filled from its start
			if _, ok := rest.Within(gap); ok && rest.From != nil && gap.To.Covers(rest.From) {
				gap.To = rest.From
			}
		}
		if _, some := gap.Within(gap); some && (!plan.Had.Covers(gap.To) || overlaps(lacks, gap)) {
			filled = append(filled, gap)
		}
	}
	return filled
}

// reopens reports whether a merge lands what is owed. It lands all or none, since one branch's versions may hide another's.
func (s *State) reopens(plan *branch.Merge, owed branch.Gaps) bool {
	return !slices.ContainsFunc(owed, func(gap branch.Gap) bool {
		// These are not read again, or not as the source's news.
		skipped := s.takenIn(plan, func(g branch.Gap) bool { return !g.Owed })
		if doubted := s.receipts.latest(sourceCuts(plan), gap.To.Branch).doubted(); doubted != nil {
			skipped = append(skipped, branch.Gap{To: doubted})
		}
		main := plan.Received[branch.Main]
		if main.Covers(plan.Known[branch.Main]) {
			main = plan.Known[branch.Main]
		}
		_, seen := s.seenPart([]*branch.Cut{main}, gap)
		if plan.Since != nil && !seen {
			_, seen = s.seenPart(plan.Since.Cuts(), gap)
		}
		return seen || !gap.Postponed() || overlaps(skipped, gap)
	})
}

func overlaps(gaps branch.Gaps, stretch branch.Gap) bool {
	return slices.ContainsFunc(gaps, func(gap branch.Gap) bool {
		_, ok := gap.Within(stretch)
		return ok
	})
}

// passedOver returns what the source has only by way of writes that the merge skips, and that the target has never seen.
func (s *State) passedOver(plan *branch.Merge) branch.Gaps {
	reopens := s.reopens(plan, s.owed(plan))
	return append(s.stranded(plan), s.takenIn(plan, func(gap branch.Gap) bool {
		_, offered := s.offers(plan, gap)
		return !offered || !reopens
	})...)
}

// takenIn returns, as owed gaps, what a plan's layers took from other branches during those of the target's gaps that are chosen.
func (s *State) takenIn(plan *branch.Merge, chosen func(branch.Gap) bool) (taken branch.Gaps) {
	source := sourceCuts(plan)
	for i, layer := range plan.Layers {
		for _, whole := range s.gapsIn(now(plan.Target).Cuts(), branch.Knowledge{layer.Branch: layer}) {
			gap, ok := whole.Within(branch.Gap{To: layer})
			if !ok || !gap.Of.All || !chosen(whole) {
				continue
			}
			before := source[i+1:]
			if gap.From != nil {
				before = slices.Concat([]*branch.Cut{gap.From}, before)
			}
			for _, id := range slices.Sorted(maps.Keys(s.receipts.of[layer.Branch])) {
				if r := s.receipts.latest([]*branch.Cut{gap.To}, id); r != nil {
					taken = append(taken, branch.Gap{From: s.receipts.memory(before)(id), To: r.Cut, Of: leftWhole(id, gap.Of.Separable), Owed: true})
				}
			}
		}
	}
	return taken
}

// leftAgain returns the target's postponed gaps of which a plan's Since has any.
func (s *State) leftAgain(plan *branch.Merge) branch.Gaps {
	if plan.Since == nil {
		return nil
	}
	return slices.DeleteFunc(s.postponed(now(plan.Target).Cuts(), plan.Known), func(gap branch.Gap) bool {
		_, seen := s.seenPart(plan.Since.Cuts(), gap)
		return !seen
	})
}

// settleOwed records what a merge has done with the target's owed gaps, in the receipts that it gives or in further ones.
func (s *State) settleOwed(plan *branch.Merge, given []receipt, omitted branch.Omission, choices []uint32, separable bool) []receipt {
	owed := s.owed(plan)
	reopens := s.reopens(plan, owed)
	var blurred branch.Gaps
	if !separable {
		blurred = s.leftAgain(plan)
	}
	changed := branch.Knowledge{}
	for _, gap := range slices.Concat(owed, blurred) {
		changed.Learn(gap.To)
	}
	for _, id := range slices.Sorted(maps.Keys(changed)) {
		earlier := s.receipts.latest(now(plan.Target).Cuts(), id)
		i := slices.IndexFunc(given, func(r receipt) bool { return r.Cut.Branch == id })
		if i < 0 {
			r := *earlier
			r.Took, r.Undone, r.Restated = nil, false, true
			i, given = len(given), append(given, r)
		}
		r := &given[i]
		gaps := r.Gaps
		r.Gaps = nil
		for _, gap := range gaps {
			part, offered := gap, false
			if gap.Owed && earlier.Cut.Covers(gap.To) { // any other has come with this merge
				part, offered = s.offers(plan, gap)
				gap.Of.Separable = gap.Of.Separable && !overlaps(blurred, gap)
			}
			switch {
			case offered && reopens:
				r.reopen(part, s.gapsIn(sourceCuts(plan), branch.Knowledge{id: part.To}), omitted)
				r.Chosen = chosen(part.To, choices, r, s.receipts.latest(sourceCuts(plan), id))
				gap.From = part.To
			case offered:
				gap.Owed, gap.Of.Separable = false, false
			}
			if gap.From == nil || !gap.From.Covers(gap.To) {
				r.Gaps = append(r.Gaps, gap)
			}
		}
	}
	return given
}

// reopen records that a stretch has landed, but for the source's own gaps and what the merge left out. It has no pieces.
func (r *receipt) reopen(stretch branch.Gap, unseen branch.Gaps, omitted branch.Omission) {
	omitted.Filled = nil
	for _, gap := range append(unseen, branch.Gap{To: stretch.To, Of: omitted}) {
		gap.Of.Pieces = nil
		if gap, ok := gap.Within(stretch); ok && !gap.Of.Empty() {
			r.Gaps = append(r.Gaps, gap)
		}
	}
	if r.Took == nil {
		r.Took, r.Restated = &branch.Gap{From: stretch.From, To: stretch.To}, false
	}
	if r.Took.From != nil && (stretch.From == nil || r.Took.From.Covers(stretch.From)) {
		r.Took.From = stretch.From
	}
	if stretch.To.Covers(r.Took.To) {
		r.Took.To = stretch.To
	}
}
