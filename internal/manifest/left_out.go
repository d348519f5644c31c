package manifest

import "github.com/tinedb/tine/internal/branch"

// LeftOutOfMain reports whether merges into main have left out something that a branch or its ancestors wrote. No later merge offers that.
// It takes a merge that did not record what it left out for one that has.
func (s *State) LeftOutOfMain(id branch.ID) bool {
	for n := s.node(id); n != nil; n = n.parent {
		if list := s.receipts.of[branch.Main][n.ID]; len(list) > 0 && (len(list[len(list)-1].Gaps) > 0 || !list[len(list)-1].Sure) {
			return true
		}
	}
	return false
}
