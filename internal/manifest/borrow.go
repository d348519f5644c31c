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

// inherits returns the branches from which a branch's parent borrowed before it was forked.
func (n *node) inherits() []branch.ID {
	if n.parent == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.parent.Borrows), func(id branch.ID) bool { return n.ID < n.parent.BorrowsFrom[id] })
}

// borrowed returns the branches from which a merge's layers borrow.
func (s *State) borrowed(layers []*branch.Cut) (lenders []branch.ID) {
	for i, cut := range layers {
		if i > 0 && s.node(layers[i-1].Branch).Parent == cut.Branch {
			lenders = append(lenders, s.node(layers[i-1].Branch).inherits()...)
		} else {
			lenders = append(lenders, s.node(cut.Branch).Borrows...)
		}
	}
	return lenders
}

// lenders returns the branches from which a plan's target would borrow by taking on the schema of its source.
func (s *State) lenders(plan *branch.Merge) []branch.ID {
	lenders := s.borrowed(plan.Layers)
	if !plan.Upward() && plan.Undo == nil {
		lenders = append(lenders, plan.Source.Branch)
	}
	return lenders
}

// borrow records that it has. The loans are not dated for a decision of an earlier release, whose log must have the same outcome as then.
func (s *State) borrow(w consensus.Writer, plan *branch.Merge, dated bool) {
	target, lenders := s.node(plan.Target.Branch), s.lenders(plan)
	from := map[branch.ID]branch.ID{}
	for _, id := range lenders {
		if dated && target.ID != branch.Main && !slices.Contains(target.Borrows, id) {
			from[id] = s.NextBranch
		}
	}
	if len(from) > 0 {
		maps.Copy(from, target.BorrowsFrom)
		target.BorrowsFrom = from
	}
	s.lend(w, target, &target.Borrows, lenders...)
}

// borrowsFromDeparting reports whether a plan's target would come to need a row host that is being removed.
func (s *State) borrowsFromDeparting(plan *branch.Merge) bool {
	departing := s.departing()
	return plan.Target.Branch != branch.Main && slices.ContainsFunc(s.lenders(plan), func(id branch.ID) bool { return departing[s.node(id)] })
}

// departing is needing, for the row hosts that are being removed.
func (s *State) departing() map[*node]bool {
	if !slices.ContainsFunc(s.hosts.Values(), (*Host).Departing) {
		return nil
	}
	return s.needing(func(id branch.HostID) bool { h := s.Host(id); return h.Departing() })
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
		case r.Plain || r.Restated || id == branch.Main || plan.Target.DescendsFrom(id):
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
	lineage := now(&n.view).Cuts()
	main := []*branch.Cut{s.receipts.standing(lineage, branch.Main).floor()}
	return s.receipts.standing(main, id).pasts().Any.Holds(s.receipts.standing(lineage, id).pasts().Any)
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
	departing := s.departing()
	// Once nothing reads what needs a departing host, only those are left whose earlier forks do not.
	over := len(departing) > 0 && !s.inUse(departing)
	for spared := true; spared; {
		spared = s.spareAncestors(unneeded, departing)
		for _, borrower := range s.borrowers {
			bases := slices.DeleteFunc(slices.Clone(borrower.Bases), func(id branch.ID) bool { _, needs := departing[s.node(id)]; return needs })
			borrows := slices.DeleteFunc(slices.Clone(borrower.Borrows), func(id branch.ID) bool { return over && departing[s.node(id)] })
			for _, id := range append(bases, borrows...) {
				for n := s.node(id); !unneeded[borrower] && unneeded[n]; n = n.parent {
					unneeded[n], spared = false, true
				}
			}
		}
	}
}

// inUse reports whether any of some branches is still served, or is named by a merge.
func (s *State) inUse(branches map[*node]bool) bool {
	for n := range branches {
		if n.Phase != Retired {
			return true
		}
	}
	return slices.ContainsFunc(s.merges.Values(), func(m *Merge) bool {
		_, source := branches[s.node(m.Cut.Branch)]
		_, target := branches[s.node(m.Target)]
		return source || target
	})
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
