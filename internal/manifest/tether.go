package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// A token's forks are tethered to the handle that it is under, their root, and are discarded in the same entry as that.
// The tether is in the fork's own record, so it outlasts the token, and goes with the fork's handle when that moves.

// enrol counts a branch that has got its handle among its maker's and its root's.
func (s *State) enrol(n *node) {
	s.spend(n.Maker, 1, 0)
	if root := n.Bounds.Root; root != 0 {
		if s.tokens.tethered[root] == nil {
			s.tokens.tethered[root] = map[branch.ID]bool{}
		}
		s.tokens.tethered[root][n.ID] = true
	}
}

// unenrol undoes enrol.
func (s *State) unenrol(n *node) {
	s.spend(n.Maker, -1, 0)
	delete(s.tokens.tethered[n.Bounds.Root], n.ID)
	if len(s.tokens.tethered[n.Bounds.Root]) == 0 {
		delete(s.tokens.tethered, n.Bounds.Root)
	}
}

// checkRoot refuses a fork that would outlive its root from the start.
func (s *State) checkRoot(t Token) *branch.Error {
	if t.Tethers && s.handleOf(t.Under).holder == nil {
		return branch.ErrDenied.Withf("the forks of token %q cannot outlive %q, which has been discarded", t.Name, s.NameOf(t.Under))
	}
	return nil
}

// discardHandle is discard for a branch whose handle ends with it. It returns that branch, and those that were tethered to it at any remove.
func (s *State) discardHandle(w consensus.Writer, n *node) []*node {
	gone := []*node{n}
	for i := 0; i < len(gone); i++ {
		if gone[i].Phase != Live {
			continue
		}
		s.discard(w, gone[i])
		for _, id := range slices.Sorted(maps.Keys(s.tokens.tethered[gone[i].Handle()])) {
			gone = append(gone, s.node(id))
		}
	}
	return gone
}

// withDescendants adds to names those of the live branches that were forked from them, at any remove.
func (s *State) withDescendants(names []string) []string {
	under, oldest := map[branch.ID]bool{}, s.NextBranch
	for _, id := range s.idsOf(names) {
		handle := s.node(id).Handle()
		under[handle], oldest = true, min(oldest, handle)
	}
	var path []branch.ID
	for b := range s.Live(oldest) { // a handle is younger than any above it
		path = path[:0]
		verdict, known := false, false
		for id := range s.Above(b) {
			verdict, known = under[id]
			if known || id < oldest {
				break
			}
			path = append(path, id)
		}
		for _, id := range path { // so that a deep chain is walked once
			under[id] = verdict
		}
		if verdict {
			names = append(names, b.Name)
		}
	}
	return names
}
