package manifest

import (
	"iter"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// View returns the view of a branch in any phase, or nil if there is no record of it.
func (s *State) View(id branch.ID) *branch.View {
	if n := s.node(id); n != nil {
		return &n.view
	}
	return nil
}

// Branch returns the record of a branch in any phase, or a zero one.
func (s *State) Branch(id branch.ID) Branch {
	if n := s.node(id); n != nil {
		return n.Branch
	}
	return Branch{}
}

// Named returns the live branch of that name.
func (s *State) Named(name string) (Branch, error) {
	n, err := s.named(name)
	if err != nil {
		return Branch{}, err
	}
	return n.Branch, nil
}

// Live yields the branches that have names, oldest handle first, from the one after a given handle.
func (s *State) Live(after branch.ID) iter.Seq[Branch] {
	return func(yield func(Branch) bool) {
		s.handles.Ascend(after, func(id branch.ID, h *handle) bool {
			return id == after || h.holder == nil || h.holder.Database != nil || yield(h.holder.Branch)
		})
	}
}

// Census counts the live branches, and the discarded ones that have a record.
func (s *State) Census() (live, discarded int) {
	return len(s.names), len(s.unfenced) + len(s.retired)
}

// Merge returns the record of a merge that has not finished.
func (s *State) Merge(id branch.MergeID) (Merge, bool) {
	if m, ok := s.merges.Get(id); ok {
		return *m, true
	}
	return Merge{}, false
}

// Merges returns every merge that has not finished, oldest first.
func (s *State) Merges() []Merge {
	merges := make([]Merge, s.merges.Len())
	for i, m := range s.merges.Values() {
		merges[i] = *m
	}
	return merges
}

// Recent returns the last few merges that finished, newest first.
func (s *State) Recent() []Merge {
	recent := slices.Clone(s.recent)
	slices.Reverse(recent)
	return recent
}
