package manifest

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Before 0.7.0 a branch could revert any merge. Work that it could not overrule it gave back: that stayed received, so that nothing
// offered it again, and left every past. No coordinator decides such a revert now, but the log may hold one, and receipts what it left.

// giveBack returns the receipts of a revert that gave work back, or took it again. Any other has none.
func (s *State) giveBack(w consensus.Writer, plan *branch.Merge, report Report) (given []receipt) {
	if !s.overreaches(plan.Undo) {
		return nil
	}
	s.saveWriters(w, s.writers.Forgot(plan.Target.Branch))
	target := now(plan.Target).Cuts()
	for _, earlier := range s.givenBy(plan.Undo) {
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
