package manifest

import (
	"cmp"
	"iter"

	"github.com/tinedb/tine/internal/branch"
)

// A handle is what users know as a branch: a name with its credentials, labels, time to live, log, place in a token's reach,
// and default base and target. It points at one branch at a time, and a move (see move.go) points it at another.
//
// A handle goes by the id of the first branch that it pointed at. So one that has never moved needs no record, and
// those of earlier releases are such. What belongs to a handle is stored in the record of the branch that has it now.
type handle struct {
	holder    *node   // nil once it has been discarded
	heir      *node   // see Rebase
	last      string  // its name
	records   int     // of branches that have had it, or are to
	databases []*node // that it has created, and not dropped
}

// Handle returns the id of the handle that the branch has, or had.
func (b Branch) Handle() branch.ID { return cmp.Or(b.Moved.Handle, b.ID) }

// handleOf returns a handle, by its own id or that of one of its branches. It is empty if there is none.
func (s *State) handleOf(id branch.ID) *handle {
	if n := s.node(id); n != nil {
		return n.handle
	}
	if h, ok := s.handles.Get(id); ok {
		return h
	}
	return &handle{}
}

// joinHandle counts a node that is being linked among its handle's records.
func (s *State) joinHandle(n *node) {
	n.handle = s.handleOf(n.Handle())
	n.records++
	n.last = n.Name
	s.handles.Set(n.Handle(), n.handle)
}

// leaveHandle undoes joinHandle, and reports whether the handle has gone with that.
func (s *State) leaveHandle(n *node) bool {
	n.records--
	if n.records == 0 {
		s.handles.Delete(n.Handle())
	}
	return n.records == 0
}

// Holder returns the live branch that has a handle, or a zero one.
func (s *State) Holder(handle branch.ID) Branch {
	if n := s.handleOf(handle).holder; n != nil {
		return n.Branch
	}
	return Branch{}
}

// NameOf returns a handle's name, for as long as it has a record.
func (s *State) NameOf(handle branch.ID) string { return s.handleOf(handle).last }

// Above yields the handle from which a branch's handle was forked, then the one from which that was, and so on up to main's.
// Moves change none of this. Some that have been discarded may be left out.
func (s *State) Above(b Branch) iter.Seq[branch.ID] {
	return func(yield func(branch.ID) bool) {
		at := &b
		for at.Moved.Handle == 0 {
			parent := s.node(at.Parent)
			if parent == nil || !yield(parent.Handle()) {
				return
			}
			at = &parent.Branch
		}
		for _, id := range at.Moved.Above {
			if !yield(id) {
				return
			}
		}
	}
}

// isUnder reports whether a branch's handle is the given one, or was forked from it at any remove.
func (s *State) isUnder(n *node, handle branch.ID) bool {
	if handle == branch.Main || handle == n.Handle() {
		return true
	}
	for id := range s.Above(n.Branch) {
		if id == handle {
			return true
		}
	}
	return false
}

// AncestorUnder returns the nearest of a branch's ancestors that has had a handle, or zero.
// If that has been relocated, and the branch has taken its changes since, it returns the last from which it took them.
func (s *State) AncestorUnder(view *branch.View, handle branch.ID) branch.ID {
	for ancestor := range view.Ancestors() {
		if ancestor.Handle() != handle {
			continue
		}
		left := s.node(ancestor.Branch)
		for moved := range left.relocations {
			if moved.ID > left.ID && moved.origin() == left.origin() && s.receipts.standing(now(view).Cuts(), moved.ID).reached() != nil {
				return moved.ID
			}
		}
		return left.ID
	}
	return 0
}

// diffsAncestor reports whether a merge only reads its target as the source inherited it. That need not be live, since its handle may have moved.
func (s *State) diffsAncestor(m *Merge) bool { return m.Diffing && s.StemsFrom(m.Cut.Branch, m.Target) }
