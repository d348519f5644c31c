package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A revert is its target's verdict on some work, and travels like any write. Main may pass one on anything. Any other branch may do so
// only on its descendants' work: its revert of main's would undo that on main, once it was merged. See journal/reverts-in-branches.md.

// TargetOf returns the branch in which a kept merge would be reverted.
func (s *State) TargetOf(k *Kept) *branch.View { return &s.node(k.Undo.Before.Branch).relocated().view }

// CheckRevert returns why a merge cannot be reverted, or nil.
func (s *State) CheckRevert(id branch.MergeID) error {
	k := s.Kept(id)
	if k == nil {
		return NotKept(id)
	} else if !s.overreaches(k.Undo) {
		return nil
	}
	return branch.ErrUnsupported.Withf("merge %[1]d brought %[2]q the work of a branch that does not descend from it, and only main can revert such a merge; "+
		"reset it to a snapshot instead, with 'tine reset %[2]s --to SNAPSHOT'", k.ID, s.node(k.Undo.Before.Branch).Name)
}

// overreaches reports whether a merge into a branch brought more than its descendants' work, or was an earlier release's revert of such a merge.
func (s *State) overreaches(undo *branch.Undo) bool {
	return undo.Before.Branch != branch.Main && slices.ContainsFunc(s.givenBy(undo), func(r receipt) bool { return r.Undone || s.isForeign(r) })
}

// givenBy returns the receipts that a merge gave. They stay for as long as its Undo does.
func (s *State) givenBy(undo *branch.Undo) (given []receipt) {
	of := s.receipts.of[undo.Before.Branch]
	for _, id := range slices.Sorted(maps.Keys(of)) {
		if i := slices.IndexFunc(of[id], func(r receipt) bool { return r.At == undo.Before.Index }); i >= 0 && !of[id][i].Restated {
			given = append(given, of[id][i])
		}
	}
	return given
}

// isForeign reports whether a receipt's branch is not known to descend from its target.
func (s *State) isForeign(r receipt) bool {
	target := s.node(r.Target)
	leftBehind := target != nil && slices.Contains(r.Ancestors, target.origin().ID)
	return !r.Descendant && !leftBehind && !s.StemsFrom(r.Cut.Branch, r.Target)
}

// findEchoed sets the Echoed of the plan that reverts a merge.
func (s *State) findEchoed(plan *branch.Merge, reverted branch.MergeID) {
	var had []string
	selves := s.node(plan.Target.Branch).selves(0)
	for _, k := range s.kept.Values() {
		switch {
		case !slices.Contains(selves, k.Undo.Before.Branch):
		case k.ID > reverted:
			plan.Echoed = append(plan.Echoed, k.Undo.Rows.Echoed...)
		default:
			had = append(had, k.Undo.Rows.Echoed...)
		}
	}
	plan.Echoed = slices.DeleteFunc(plan.Echoed, func(echo string) bool { return slices.Contains(had, echo) })
}
