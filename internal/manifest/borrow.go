package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// The tables, types and sequences that a branch makes go when it is forgotten. An ancestor
// that takes them by a merge outlives it, and becomes their owner. Any other target may not,
// so it borrows them: the source keeps its record for as long as the borrower is needed.

// borrowed returns the branches from which those of some cuts borrow.
func (s *State) borrowed(cuts []*branch.Cut) (lenders []branch.ID) {
	for _, cut := range cuts {
		lenders = append(lenders, s.node(cut.Branch).Borrows...)
	}
	return lenders
}

// borrow records that a plan's target has taken on the schema of its source.
func (s *State) borrow(w consensus.Writer, plan *branch.Merge) {
	lenders := s.borrowed(plan.Layers)
	if !plan.Upward() && plan.Undo == nil {
		lenders = append(lenders, plan.Source.Branch)
	}
	target := s.node(plan.Target.Branch)
	lenders = slices.DeleteFunc(lenders, func(id branch.ID) bool { return id == branch.Main || id == target.ID })
	if target.ID == branch.Main || len(lenders) == 0 {
		return
	}
	target.Borrows = slices.Compact(slices.Sorted(slices.Values(append(lenders, target.Borrows...))))
	s.borrowers[target.ID] = target
	target.save(w)
}

// spareLenders takes out of unneeded each branch that a needed one borrows from, and its ancestors.
// Two discarded branches may borrow from each other, which a count could not free.
func (s *State) spareLenders(unneeded map[*node]bool) {
	for spared := true; spared; {
		spared = false
		for _, borrower := range s.borrowers {
			for _, id := range borrower.Borrows {
				for n := s.node(id); !unneeded[borrower] && unneeded[n]; n = n.parent {
					unneeded[n], spared = false, true
				}
			}
		}
	}
}

// Owners returns the branches that may own what a branch's schema uses: itself, those that it or an
// ancestor borrows from, and the ancestors of all these, short of main.
func (s *State) Owners(id branch.ID) (owners []branch.ID) {
	for next := []branch.ID{id}; len(next) > 0; next = next[1:] {
		if n := s.node(next[0]); n != nil && n.parent != nil && !slices.Contains(owners, n.ID) {
			owners = append(owners, n.ID)
			next = append(append(next, n.parent.ID), n.Borrows...)
		}
	}
	return owners
}
