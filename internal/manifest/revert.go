package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A revert of a descendant's work is the target's verdict on it, and travels like any write. Any other branch's work the
// target can only give back. It stays received, so nothing offers it again, and it leaves every past.

// undone returns the receipts that a revert's merge gave.
func (s *State) undone(plan *branch.Merge) (given []receipt) {
	of := s.receipts.of[plan.Target.Branch]
	for _, id := range slices.Sorted(maps.Keys(of)) {
		if i := slices.IndexFunc(of[id], func(r receipt) bool { return r.At == plan.Undo.Before.Index }); i >= 0 && !of[id][i].Restated {
			given = append(given, of[id][i])
		}
	}
	return given
}

// findForeign sets a revert's Forgets and Foreign.
func (s *State) findForeign(plan *branch.Merge) {
	if plan.Target.Branch == branch.Main {
		return
	}
	var foreign, redone []branch.ID
	var gone branch.Stretches
	undone, target := s.undone(plan), now(plan.Target).Cuts()
	for _, r := range undone {
		if r.Undone {
			redone, gone = append(redone, r.Cut.Branch), append(gone, r.gained(knowledgeOf(target[1:])).Any...)
		} else if s.isForeign(r) {
			foreign = append(foreign, r.Cut.Branch)
		}
	}
	plan.Forgets = foreign != nil || redone != nil
	has := s.receipts.pasts(target, redone) // another merge may have brought some of that again
	plan.Theirs = branch.Derive(func(part branch.Part) branch.Stretches { return gone.Shared(has.Of(part)) }, has)
	// Nothing says whose a change to the schema was, and rows must go with their schema.
	if len(foreign) < len(undone) && plan.Undo.Rows.Generation == "" {
		plan.Foreign = foreign
	}
}

// findEchoed sets the Echoed of the plan that reverts a merge.
func (s *State) findEchoed(plan *branch.Merge, reverted branch.MergeID) {
	var had []string
	for _, k := range s.kept.Values() {
		switch {
		case k.Undo.Before.Branch != plan.Target.Branch:
		case k.ID > reverted:
			plan.Echoed = append(plan.Echoed, k.Undo.Rows.Echoed...)
		default:
			had = append(had, k.Undo.Rows.Echoed...)
		}
	}
	plan.Echoed = slices.DeleteFunc(plan.Echoed, func(echo string) bool { return slices.Contains(had, echo) })
}

// receiptsForRevert returns those of one that gives work back, or takes it again.
func (s *State) receiptsForRevert(plan *branch.Merge, report Report) (given []receipt) {
	if !plan.Forgets {
		return nil
	}
	target := now(plan.Target).Cuts()
	for _, earlier := range s.undone(plan) {
		r := *s.receipts.standing(target, earlier.Cut.Branch)
		gained := earlier.gained(knowledgeOf(target[1:]))
		r.Gained, r.Picked, r.Undone, r.Restated = &gained, earlier.Picked, !earlier.Undone, false
		switch {
		case r.Picked:
		case r.Undone:
			r.Declined, r.GivenBack = r.Declined.Union(gained.Any), r.GivenBack.Union(gained.Any)
		case !report.LeftOut:
			r.Declined = r.Declined.Without(gained.Any)
		}
		had := r.pasts()
		r.set(r.floor(), branch.Derive(func(part branch.Part) branch.Stretches {
			if _, stays := report.Gains[part]; stays {
				return had.Of(part)
			} else if r.Undone {
				return had.Of(part).Without(gained.Of(part))
			}
			return had.Of(part).Union(gained.Of(part))
		}, had, gained, branch.Pasts{Own: report.Gains}))
		given = append(given, r)
	}
	return given
}

// isForeign reports whether a receipt's branch is not known to descend from its target.
func (s *State) isForeign(r receipt) bool {
	target := s.node(r.Target)
	leftBehind := target != nil && slices.Contains(r.Ancestors, target.origin().ID)
	return !r.Descendant && !leftBehind && r.Target != branch.Main && !s.StemsFrom(r.Cut.Branch, r.Target)
}
