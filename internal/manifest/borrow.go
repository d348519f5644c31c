package manifest

import (
	"maps"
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
	s.lend(w, target, &target.Borrows, lenders...)
}

// keepBases is for a merge that gives some receipts. Where a branch's changes to the schema have now gone by two routes,
// only its own cut is a base for those who took them, so they all keep its record, until its row host is removed.
func (s *State) keepBases(w consensus.Writer, plan *branch.Merge, given []receipt) {
	target, own, kept := s.node(plan.Target.Branch), knowledgeOf(plan.Layers), s.borrowed(plan.Layers)
	for _, cut := range plan.Layers {
		kept = append(kept, s.node(cut.Branch).Bases...)
	}
	for _, r := range given {
		switch id := r.Cut.Branch; {
		case r.Plain || id == branch.Main || plan.Target.DescendsFrom(id):
		case own[id] != nil && len(s.receipts.holders[id]) > 1:
			for _, holder := range slices.Sorted(maps.Keys(s.receipts.holders[id])) {
				if n := s.node(holder); !n.descendsFrom(s.node(id)) && !s.hasThroughMain(n, id) {
					s.lend(w, n, &n.Bases, id)
				}
			}
		case slices.Contains(kept, id):
			s.lend(w, target, &target.Bases, id)
		}
	}
}

// hasThroughMain reports whether a branch's cut of main holds all that it has received of another.
func (s *State) hasThroughMain(n *node, id branch.ID) bool {
	has := s.receipts.memory(now(&n.view).Cuts())
	return s.receipts.memory([]*branch.Cut{has(branch.Main)}).covers(has(id))
}

// lend adds to one of a branch's lists of lenders.
func (s *State) lend(w consensus.Writer, target *node, list *[]branch.ID, lenders ...branch.ID) {
	lenders = slices.DeleteFunc(lenders, func(id branch.ID) bool {
		return id == branch.Main || id == target.ID || slices.Contains(*list, id)
	})
	if target.ID == branch.Main || len(lenders) == 0 {
		return
	}
	*list = slices.Compact(slices.Sorted(slices.Values(append(lenders, *list...))))
	s.borrowers[target.ID] = target
	target.save(w)
}

// spareLenders takes out of unneeded each branch that a needed one borrows from, and its ancestors.
// Two discarded branches may borrow from each other, which a count could not free.
func (s *State) spareLenders(unneeded map[*node]bool) {
	departing := map[*node]bool{}
	if slices.ContainsFunc(s.hosts.Values(), (*Host).Departing) {
		departing = s.needing(func(id branch.HostID) bool { h := s.Host(id); return h.Departing() })
	}
	for spared := true; spared; {
		spared = false
		for _, borrower := range s.borrowers {
			bases := slices.DeleteFunc(slices.Clone(borrower.Bases), func(id branch.ID) bool { return departing[s.node(id)] })
			for _, id := range append(bases, borrower.Borrows...) {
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
