package manifest

import (
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// A version that was left out, or of which only the later change was joined, is not offered again. But it hides the ancestor's version
// under it. If Since left that ancestor for later, a merge that brings it by way of the upper version would never show it.

// joinedOver returns the cuts of a merge's Since, if it may have joined or left out changes that were built on them.
func joinedOver(plan *branch.Merge, report Report) []*branch.Cut {
	if plan.Since == nil || len(report.Omitted.Names)+len(report.Omitted.Tables) == 0 {
		return nil
	}
	return plan.Since.Cuts()
}

// declinedOver returns the cuts on which a snapshot's branch was built, if a merge since that snapshot leaves them for later.
func declinedOver(plan *branch.Merge) (cuts []*branch.Cut) {
	if plan.Since == nil {
		return nil
	}
	for view, cut := range plan.Since.View.Ancestors() {
		if !view.ReadOnly && !plan.Had.Covers(cut) {
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

// findBuried sets a plan's Buried. One that can no longer be read counts as Owed.
func (s *State) findBuried(plan *branch.Merge) {
	for _, gap := range plan.Declined {
		_, known := gap.Within(branch.Gap{To: plan.Known[gap.To.Branch]})
		if !known || gap.Owed || slices.ContainsFunc(plan.Unseen, func(own branch.Gap) bool { return reflect.DeepEqual(own, gap) }) {
			continue
		}
		under := slices.Clone(gap.Of.Over)
		if n := s.node(gap.To.Branch); n != nil {
			for _, cut := range n.view.Ancestors() {
				under = append(under, cut)
			}
		} else if gap.Of.All && gap.Of.Made == nil { // where it left its ancestors is forgotten
			for _, id := range s.ancestorsOf(gap.To.Branch, s.receipts.latest(now(plan.Target).Cuts(), gap.To.Branch)) {
				if cut := plan.Known[id]; cut != nil && s.instant(cut) != nil {
					under = append(under, cut)
				}
			}
		}
		for _, cut := range under {
			brings := plan.Known.Covers(cut) && !plan.Received.Covers(cut)
			mayHold := plan.Reopened != nil && cut.Branch != branch.Main && (plan.Known.Covers(cut) || slices.Contains(gap.Of.Over, cut))
			if later := plan.Known[cut.Branch]; brings && s.instant(cut) == nil {
				cut = later // it has the same versions, or ones that replace them
			}
			if !brings && !mayHold || slices.ContainsFunc(plan.Buried, func(at branch.Instant) bool { return sameCut(at.Cut, cut) }) {
				continue
			}
			if at := s.instant(cut); at != nil {
				plan.Buried = append(plan.Buried, *at)
			} else if !slices.Contains(plan.Owed, cut.Branch) {
				plan.Owed = append(plan.Owed, cut.Branch)
			}
		}
	}
}
