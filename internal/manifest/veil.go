package manifest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// A diff or a conflict shows what a change replaced, so whoever sees a branch's changes sees what it removed, such as a grader.
// For changes that a branch inherits, its lineage says whose they are. Those that a merge or a rebase brings become its own, and if they come
// with a later state of one of its bases, it may never have shown what they replaced. So such a merge leaves a veil over that base.

// Veils gives, for the handle of a base, the lowest handle that a token can be under and still see that base through the branch.
// That one is the branch's own or above it, and ids grow downwards. Zero leaves only the tokens that reach the base itself.
type Veils map[branch.ID]branch.ID

// maxLeft bounds Moved.Left to the nearest bases, since each takes a walk of the lineage.
const maxLeft = 16

// veil follows a merge that has landed.
func (s *State) veil(w consensus.Writer, m *Merge) {
	target := s.node(m.Target)
	if target.ID == branch.Main || m.Reverts != 0 {
		return
	}
	chain := map[branch.ID]bool{target.Handle(): true}
	for id := range s.Above(target.Branch) {
		chain[id] = true
	}
	var advanced []branch.ID
	source, rebased, left := s.node(m.Cut.Branch), target.Moved.Pending != nil, map[branch.ID]uint64{}
	for _, base := range s.basesOf(target) {
		if list := s.receipts.of[target.ID][base.ID]; rebased || len(list) > 0 && list[len(list)-1].At == m.ClosedAt {
			advanced = append(advanced, base.Handle())
		}
		if rebased && base.ID != branch.Main && len(left) < maxLeft {
			left[base.ID] = s.lastTaken(source, base.ID)
			target.Moved.Left = left
		}
	}
	if advanced == nil {
		return
	}
	brought, veils := s.veilsOf(source, chain, m.Excluding), Veils{}
	maps.Copy(veils, target.Veils) // which readers of the record share
	for _, base := range advanced {
		veils.lower(base, min(brought[base], target.Handle()))
	}
	target.Veils = veils
	target.save(w)
}

func (v Veils) lower(base, to branch.ID) {
	if was, ok := v[base]; !ok || to < was {
		v[base] = to
	}
}

// basesOf returns a branch's ancestors, and the branches that have the handles above its own, or had them around a relocation. It may repeat some.
func (s *State) basesOf(n *node) (bases []*node) {
	for at := n.parent; at != nil; at = at.parent {
		bases = append(bases, at)
	}
	for id := range s.Above(n.Branch) {
		if holder := s.handleOf(id).holder; holder != nil {
			bases = append(bases, holder)
			for moved := range holder.relocations {
				bases = append(bases, moved, moved.parent)
			}
		}
	}
	return bases
}

// veilsOf returns those that a merge of a source would leave in a target with that chain of handles, over all that the source has as bases.
func (s *State) veilsOf(source *node, chain map[branch.ID]bool, excluding bool) Veils {
	veils, lowest := Veils{}, s.NextBranch
	for n := source; n != nil; n = n.parent {
		if excluding && n == source { // what was left out has been shown only there
			veils.lower(n.Handle(), 0)
		}
		veils.lower(n.Handle(), lowest)
		if n.parent != nil && (!n.ReadOnly || excluding) {
			lowest = min(lowest, s.meets(n, chain))
		}
	}
	for n := source; n != nil; n = n.parent {
		for base, was := range n.Veils {
			if _, isAncestor := veils[base]; !isAncestor {
				veils[base] = lowest
			}
			veils.lower(base, was)
		}
	}
	return veils
}

// meets returns the lowest of a chain of handles that a branch is under.
func (s *State) meets(n *node, chain map[branch.ID]bool) branch.ID {
	if chain[n.Handle()] {
		return n.Handle()
	}
	for id := range s.Above(n.Branch) {
		if chain[id] {
			return id
		}
	}
	return branch.Main
}

// checkVeils refuses a diff or a merge whose base is veiled from the bearer on either side.
func (s *State) checkVeils(b Bearer, m *Merge) *branch.Error {
	t, _ := s.tokens.byID.Get(b.Token)
	source, target := s.node(m.Cut.Branch), s.node(m.Target)
	if t.Under == branch.Main || m.Reverts != 0 || source == nil || target == nil {
		return nil
	}
	var hidden []branch.ID
	for _, n := range []*node{source, target} {
		for ; n != nil; n = n.parent {
			for base, lowest := range n.Veils {
				if t.Under > lowest {
					hidden = append(hidden, base)
				}
			}
		}
	}
	if hidden == nil {
		return nil
	}
	bases := []branch.Instant{{View: &target.view}}
	if !m.Diffing {
		plan := &branch.Merge{Source: &source.view, Target: &target.view}
		whole := *m
		if whole.Since != nil && s.node(whole.Since.Branch) == nil { // the call itself finds that it is gone
			whole.Since = nil
		}
		s.planMerge(plan, &whole)
		bases = append(plan.Agreed, plan.Base)
	}
	for _, base := range bases {
		if n := s.node(base.View.Branch); slices.Contains(hidden, n.Handle()) && !s.isUnder(n, t.Under) {
			return branch.ErrDenied.Withf("this call could show what branches that token %q does not reach have removed from %q; "+
				"start from a snapshot of %q, or use a token that reaches them", t.Name, n.Name, source.Name)
		}
	}
	return nil
}

// TakenBeforeRebase returns the latest cut that a rebased lineage has of a branch from which it was forked, or nil if that is not kept.
func (s *State) TakenBeforeRebase(source, base branch.ID) *branch.Cut {
	n, above := s.node(source), s.node(base)
	if n == nil || above == nil || n.stemsFrom(above) {
		return nil
	}
	top := n
	for top.Depth > 1 {
		top = top.parent
	}
	var marker, left uint64
	for at, end := above, above.origin().parent; at != end; at = at.parent {
		marker, left = cmp.Or(marker, s.lastTaken(n, at.ID)), cmp.Or(left, top.Moved.Left[at.ID])
	}
	if held := s.cuts[marker]; held != nil && left != 0 {
		return held.Cut
	}
	return nil
}

// lastTaken returns the marker of the latest cut of a base that a lineage has had, by a fork or a merge, or zero.
func (s *State) lastTaken(n *node, base branch.ID) uint64 {
	for seen := now(&n.view).Cut; n.parent != nil; n, seen = n.parent, n.view.Cut {
		for _, r := range slices.Backward(s.receipts.of[n.ID][base]) {
			if r.At <= seen.Index {
				return r.Cut.Rows.Marker
			}
		}
		if n.Parent == base {
			return n.Marker
		} else if marker := n.Moved.Left[base]; marker != 0 {
			return marker
		}
	}
	return 0
}

// diffsFormerAncestor reports whether a merge only compares its source with what TakenSinceMove or TakenBeforeRebase returns.
func (s *State) diffsFormerAncestor(m *Merge) bool {
	if m.Against == nil || !s.replaying && s.node(m.Target) == nil {
		return false
	}
	taken := s.TakenBeforeRebase(m.Cut.Branch, m.Target)
	if !s.replaying {
		taken = cmp.Or(s.TakenSinceMove(m.Cut.Branch, s.node(m.Target).Handle()), taken)
	}
	return taken != nil && (s.replaying || s.Keeps(taken)) && taken.Rows.Marker == m.Against.Rows.Marker
}
