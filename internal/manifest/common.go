package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Rows have identities, but schemas merge from a base, which must hold exactly the changes that both sides have.
// No one instant does if those came by several routes, or if a merge has left out an ancestor.

// maxCommon bounds the steps in describing one base. What lies beyond them counts as not known.
const maxCommon = 48

// memory returns the latest cut of a branch that something has taken in, or nil.
type memory func(branch.ID) *branch.Cut

func (m memory) covers(cut *branch.Cut) bool {
	had := m(cut.Branch)
	return had != nil && had.Covers(cut)
}

// and returns what both have.
func (m memory) and(other memory) memory {
	return func(id branch.ID) *branch.Cut {
		cut := m(id)
		if cut == nil || other.covers(cut) {
			return cut
		}
		return other(id)
	}
}

// or returns what either has.
func (m memory) or(other memory) memory {
	return func(id branch.ID) *branch.Cut {
		if cut := m(id); cut != nil && !other.covers(cut) {
			return cut
		}
		return other(id)
	}
}

// memory returns what a lineage holds and has received.
func (rs receipts) memory(layers []*branch.Cut) memory {
	return func(id branch.ID) *branch.Cut {
		if r := rs.latest(layers, id); r != nil {
			return r.Cut
		} else if i := slices.IndexFunc(layers, func(cut *branch.Cut) bool { return cut.Branch == id }); i >= 0 {
			return layers[i]
		}
		return nil
	}
}

// commonFinder describes the bases of one plan.
type commonFinder struct {
	*State
	lineages [][]*branch.Cut // the source's, the target's, and those of the tips so far
	branches []branch.ID     // those that both sides may have, the likeliest bases first
	likely   int             // how many of those there are
	leftOut  []branch.Piece  // by either side
	steps    int
	found    []foundCommon // in those steps
}

// foundCommon is what common has made of a memory.
type foundCommon struct {
	shared memory
	common *branch.Common
}

// newFinder returns one for what a plan's source shares with a target that has received some knowledge.
func (s *State) newFinder(plan *branch.Merge, source, target branch.Instant, received branch.Knowledge) (_ *commonFinder, shared memory) {
	f := &commonFinder{State: s, lineages: [][]*branch.Cut{source.Cuts(), target.Cuts()}}
	for _, agreed := range plan.Agreed {
		f.branches = append(f.branches, agreed.View.Branch)
	}
	f.likely = len(f.branches) + 1
	f.branches = append(append(f.branches, branch.Main), slices.Sorted(maps.Keys(received))...)
	for _, id := range f.branches {
		for _, layers := range f.lineages {
			f.leftOut = append(f.leftOut, s.receipts.latest(layers, id).pieces()...)
		}
	}
	return f, s.shared(source.Cuts(), target.Cuts(), received)
}

// shared returns what a source has in common with a target that has received some knowledge.
func (s *State) shared(source, target []*branch.Cut, received branch.Knowledge) memory {
	lineage := s.receipts.memory(target)
	return s.receipts.memory(source).and(func(id branch.ID) *branch.Cut {
		if cut := received[id]; cut != nil {
			return cut
		}
		return lineage(id)
	})
}

// tip is a cut that no other in a memory holds.
type tip struct {
	cut     *branch.Cut
	instant *branch.Instant // nil if it can no longer be read
	holds   memory
}

// instant returns that of a cut, or nil if it can no longer be read.
func (s *State) instant(cut *branch.Cut) *branch.Instant {
	if n := s.node(cut.Branch); n != nil && s.cuts[cut.Rows.Marker] != nil {
		return &branch.Instant{View: &n.view, Cut: cut}
	}
	return nil
}

// isPlain reports whether a cut's branch had itself changed no schema by then. Whoever has a later cut may not know that.
func (f *commonFinder) isPlain(cut *branch.Cut) bool {
	return slices.ContainsFunc(f.lineages, func(layers []*branch.Cut) bool {
		r := f.receipts.latest(layers, cut.Branch)
		return r != nil && r.Plain && r.Cut.Covers(cut)
	})
}

// tips returns cuts that between them hold all of a memory. One that gave way to a tip may be needed again when
// that gives way in turn, as in latestShared.
func (f *commonFinder) tips(shared memory) (tips []tip) {
	for round, settled := 0, false; !settled && round < len(f.branches); round++ {
		settled = true
		for i, id := range f.branches {
			cut := shared(id)
			if cut == nil || slices.ContainsFunc(tips, func(t tip) bool { return t.cut == cut || t.holds.covers(cut) }) {
				continue
			}
			if i >= f.likely && f.isPlain(cut) {
				continue
			}
			next, before := tip{cut: cut, instant: f.instant(cut), holds: f.receipts.memory([]*branch.Cut{cut})}, len(tips)
			if next.instant != nil {
				next.holds, f.lineages = f.receipts.memory(next.instant.Cuts()), append(f.lineages, next.instant.Cuts())
				tips = slices.DeleteFunc(tips, func(t tip) bool { return next.holds.covers(t.cut) })
			}
			settled = settled && len(tips) == before
			tips = append(tips, next)
		}
	}
	return tips
}

// same reports whether two memories have the same cuts. Each is part of what the target inherits or has received.
func (f *commonFinder) same(a, b memory) bool {
	differs := func(id branch.ID) bool {
		x, y := a(id), b(id)
		return x != y && (x == nil || y == nil || x.Rows.Marker != y.Rows.Marker || x.Index != y.Index)
	}
	return !slices.ContainsFunc(f.branches, differs) && !slices.ContainsFunc(f.lineages[1], func(cut *branch.Cut) bool { return differs(cut.Branch) })
}

// common merges the tips of a memory, each from what it shares with those before it.
// Where merges have crossed, several tips share the same. That is described once.
func (f *commonFinder) common(shared memory) *branch.Common {
	if i := slices.IndexFunc(f.found, func(c foundCommon) bool { return f.same(c.shared, shared) }); i >= 0 {
		return f.found[i].common
	}
	f.steps++
	if f.steps > maxCommon {
		return &branch.Common{}
	}
	all := &branch.Common{}
	var held memory
	for i, t := range f.tips(shared) {
		next := f.within(t, shared)
		if i == 0 {
			all, held = next, t.holds
			continue
		}
		all, held = &branch.Common{Base: f.common(shared.and(held).and(t.holds)), Ours: next, Theirs: all}, held.or(t.holds)
	}
	f.found = append(f.found, foundCommon{shared, all})
	return all
}

// standsAlone reports whether a tip is in the lineage of one side, and had taken nothing from its ancestors. Those are then tips too.
func (f *commonFinder) standsAlone(t tip) bool {
	return slices.ContainsFunc(f.lineages[:2], func(layers []*branch.Cut) bool {
		i := slices.IndexFunc(layers, func(cut *branch.Cut) bool { return cut.Covers(t.cut) })
		return i >= 0 && t.cut.Branch != branch.Main && !slices.ContainsFunc(layers[i+1:], func(cut *branch.Cut) bool { return t.holds(cut.Branch) != nil })
	})
}

// within returns a tip without what it inherits from ancestors that one side has never received.
func (f *commonFinder) within(t tip, shared memory) *branch.Common {
	whole := &branch.Common{At: t.instant}
	if t.instant == nil {
		if f.standsAlone(t) {
			whole.Lost = t.cut
		}
		return whole
	}
	whole = f.withLeftOut(whole, t.instant)
	for view, cut := range t.instant.View.Ancestors() {
		if !view.ReadOnly && !shared.covers(cut) {
			omitted := &branch.Instant{View: view, Cut: cut}
			return &branch.Common{Base: f.withLeftOut(&branch.Common{At: omitted}, omitted), Ours: f.common(shared.and(f.receipts.memory(omitted.Cuts()))), Theirs: whole}
		}
	}
	return whole
}
