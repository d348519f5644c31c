package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Nothing says which of the cuts that a merge brought made a change to the schema, so the pieces that it left out are in the gap of each.

// pieces returns those in a receipt's gaps. The receipt may be nil.
func (r *receipt) pieces() []branch.Piece {
	if r == nil {
		return nil
	}
	return r.Gaps.Pieces()
}

// leftOutOf returns the pieces that any instant of a base has left out.
func (s *State) leftOutOf(base *branch.Common) (pieces []branch.Piece) {
	for _, at := range base.Instants() {
		for _, id := range slices.Sorted(maps.Keys(s.receipts.knowledge(at.Cuts()))) {
			pieces = append(pieces, s.receipts.latest(at.Cuts(), id).pieces()...)
		}
	}
	return pieces
}

// withLeftOut returns a base with the changes that an instant has left out, if both sides have them.
func (f *commonFinder) withLeftOut(base *branch.Common, at *branch.Instant) *branch.Common {
	for _, id := range f.branches {
		r := f.receipts.latest(at.Cuts(), id)
		if r == nil {
			continue
		}
		for _, gap := range r.Gaps {
			only := slices.DeleteFunc(slices.Clone(gap.Of.Pieces), func(p branch.Piece) bool { return slices.Contains(f.leftOut, p) })
			if had := f.instant(gap.To); len(only) > 0 && had != nil {
				base = &branch.Common{Ours: &branch.Common{At: had}, Theirs: base, Only: only}
			}
		}
	}
	return base
}

// findUnshared returns what the source has left out, where the target has not received all the cuts that may have made it.
func (f *commonFinder) findUnshared(unseen branch.Gaps, shared memory) (all []branch.Unshared) {
	for _, gap := range unseen {
		pieces := gap.Of.Pieces
		if !slices.ContainsFunc(pieces, func(p branch.Piece) bool { return p.Kept != "" }) ||
			slices.ContainsFunc(all, func(u branch.Unshared) bool { return slices.Equal(u.Pieces, pieces) }) {
			continue
		}
		gaps := unseen.Where(func(o branch.Omission) bool { return slices.Equal(o.Pieces, pieces) })
		if !slices.ContainsFunc(gaps, func(g branch.Gap) bool { return !shared.covers(g.To) }) {
			continue
		}
		unshared := branch.Unshared{Pieces: pieces}
		if shared.enters(gaps) {
			f.steps, f.found = 0, nil
			unshared.Before = f.common(shared.before(gaps))
			unshared.Blurred = slices.ContainsFunc(unshared.Before.Instants(), func(at branch.Instant) bool { return f.receipts.memory(at.Cuts()).enters(gaps) })
		}
		all = append(all, unshared)
	}
	return all
}

// findPartway returns a plan's Partway, and the gaps that it is for. A gap's pieces say how its two ends differ, and nothing of what was made and dropped in between.
func (f *commonFinder) findPartway(unseen branch.Gaps, shared memory) (*branch.Common, branch.Gaps) {
	gaps := slices.DeleteFunc(slices.Clone(unseen), func(gap branch.Gap) bool {
		return !gap.Of.All && gap.Of.Definitions == nil || shared.covers(gap.To) || !shared.enters(branch.Gaps{gap})
	})
	if len(gaps) == 0 {
		return nil, nil
	}
	f.steps, f.found = 0, nil
	return f.common(shared.before(gaps)), gaps
}

// enters reports whether m has any write that lies in some gaps.
func (m memory) enters(gaps branch.Gaps) bool {
	return slices.ContainsFunc(gaps, func(gap branch.Gap) bool {
		cut := m(gap.To.Branch)
		return cut != nil && (gap.From == nil || !gap.From.Covers(cut))
	})
}

// before returns m, up to where each of some gaps begins.
func (m memory) before(gaps branch.Gaps) memory {
	return func(id branch.ID) *branch.Cut {
		cut := m(id)
		for _, gap := range gaps {
			if cut != nil && gap.To.Branch == id && (gap.From == nil || cut.Covers(gap.From)) {
				cut = gap.From
			}
		}
		return cut
	}
}

// fill returns the receipts that a merge gives, without some pieces. It restates the target's others that have any.
func (s *State) fill(plan *branch.Merge, given []receipt, filled []branch.Piece) []receipt {
	if len(filled) == 0 {
		return given
	}
	isFilled := func(p branch.Piece) bool { return slices.Contains(filled, p) }
	target := now(plan.Target).Cuts()
	var own []branch.Piece
	for _, id := range slices.Sorted(maps.Keys(s.receipts.knowledge(target))) {
		r := s.receipts.latest(target, id)
		if !slices.ContainsFunc(r.pieces(), isFilled) {
			continue
		}
		own = append(own, r.pieces()...)
		if !slices.ContainsFunc(given, func(g receipt) bool { return g.Cut.Branch == id }) {
			restated := *r
			restated.Took, restated.Undone, restated.Restated = nil, false, true
			given = append(given, restated)
		}
	}
	for i := range given {
		r := &given[i]
		var gaps branch.Gaps
		for _, gap := range r.Gaps {
			for _, p := range gap.Of.Pieces {
				if isFilled(p) && gap.Of.Definitions != nil {
					gap.Of.Settled = slices.Sorted(slices.Values(append(slices.Clone(gap.Of.Settled), p.Key)))
				}
			}
			gap.Of.Pieces = slices.DeleteFunc(slices.Clone(gap.Of.Pieces), isFilled)
			if len(gap.Of.Pieces) == 0 {
				gap.Of.Pieces = nil
			}
			if !gap.Of.Empty() {
				gaps = append(gaps, gap)
			}
		}
		r.Gaps = gaps
		if r.Took != nil { // a revert opens them again
			r.Took.Of.Pieces = slices.DeleteFunc(slices.Clone(filled), func(p branch.Piece) bool { return !slices.Contains(own, p) })
		}
	}
	return given
}
