package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// LeftOutOfMain reports whether merges into main have left out something that a branch or its ancestors wrote or took, or reverts have taken it back. No later merge offers that.
// It takes a merge that did not record what it left out for one that has.
func (s *State) LeftOutOfMain(id branch.ID) bool { return s.leftOut(id, true) }

// leftOut is LeftOutOfMain. Without fromMain it passes over reverted work that the branch had only from main, which a rebase rightly removes.
func (s *State) leftOut(id branch.ID, fromMain bool) bool {
	for n := s.node(id); n != nil; n = n.parent {
		if n.Reverted && (fromMain || !n.Bystander) {
			return true
		}
		if list := s.receipts.of[branch.Main][n.ID]; len(list) > 0 && (list[len(list)-1].Declined != nil || !list[len(list)-1].Sure) {
			return true
		}
	}
	n := s.node(id)
	return n != nil && s.tookWhatMainLacks(now(&n.view).Cuts())
}

// tookWhatMainLacks reports whether main has declined some branch's work that a lineage may hold.
func (s *State) tookWhatMainLacks(layers []*branch.Cut) bool {
	for _, layer := range layers[:len(layers)-1] {
		for of := range s.receipts.of[layer.Branch] {
			took, mains := s.receipts.standing(layers, of), s.receipts.of[branch.Main][of]
			if len(mains) == 0 {
				continue
			}
			// That both have declined some of the same writes does not mean that they lack the same, unless one has it from the other.
			main, alike := mains[len(mains)-1], s.receipts.standing(layers[len(layers)-1:], of).Declined
			if s.replaying || main.Decliner == took.Target || took.Decliner == branch.Main {
				alike = took.Declined
			}
			if main.Declined.Union(main.stillGivenBack()).Shared(took.pasts().Any).Without(alike) != nil {
				return true
			}
		}
	}
	return false
}

// noteReverted marks the descendants whose work a revert has taken from its target, which changes no receipt, and the others that have that work.
func (s *State) noteReverted(w consensus.Writer, revert *Merge) {
	// Main's receipt goes when the source is reclaimed, but all that main takes is a descendant's.
	before := revert.Undoing.Before
	receipts, taken, selves := s.receipts.of[before.Branch], revert.Target == branch.Main, s.node(revert.Target).selves(before.Branch)
	for _, of := range slices.Sorted(maps.Keys(receipts)) {
		brought := slices.ContainsFunc(receipts[of], func(r receipt) bool {
			mayDescend := !s.isForeign(r) || !r.Sure && s.node(of) == nil // an earlier release did not record it
			return r.At == before.Index && mayDescend
		})
		if !brought || slices.Contains(selves, of) {
			continue
		}
		taken = true
		for _, id := range append(slices.Sorted(maps.Keys(s.receipts.holders[of])), of) {
			if !slices.Contains(selves, id) {
				s.markReverted(w, id, false)
			}
		}
	}
	if !taken {
		return
	}
	holds := func(cut *branch.Cut) bool {
		return slices.Contains(selves, cut.Branch) && (cut.Branch != before.Branch || cut.Index >= before.Index)
	}
	for _, n := range s.branches.Values() {
		inherited := n.parent != nil && holds(n.view.Cut) && !slices.Contains(selves, n.ID)
		took := func(self branch.ID) bool {
			return slices.ContainsFunc(s.receipts.of[n.ID][self], func(r receipt) bool { return holds(r.Cut) })
		}
		if inherited || slices.ContainsFunc(selves, took) && (len(selves) == 1 || !slices.Contains(selves, n.ID)) {
			s.markReverted(w, n.ID, inherited && revert.Target == branch.Main && n.Moved.By != branch.Rebase) // a rebased one inherits its own work
		}
	}
}

// passReverted gives a merge's target its source's mark.
func (s *State) passReverted(w consensus.Writer, m *Merge) {
	for n := s.node(m.Cut.Branch); n != nil; n = n.parent {
		if n.Reverted {
			s.markReverted(w, m.Target, n.Bystander)
		}
	}
}

func (s *State) markReverted(w consensus.Writer, id branch.ID, bystander bool) {
	if n := s.node(id); n != nil && id != branch.Main && (!n.Reverted || n.Bystander && !bystander) {
		n.Reverted, n.Bystander = true, bystander
		n.save(w)
	}
}
