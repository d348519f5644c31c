package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Main's tables without a key record no origins. So only receipts can tell a row that main took and has lost since from one that never got there.

// findAstray sets a plan's Astray.
func (s *State) findAstray(plan *branch.Merge, source []*branch.Cut) {
	if len(plan.MainHas) == 0 {
		return
	}
	plan.Astray = s.receipts.latest(source, branch.Main).astray(plan.Received)
	had := maps.Clone(plan.MainHad)
	for _, gap := range plan.MainLacked { // main may have taken it since
		delete(had, gap.To.Branch)
	}
	for _, id := range slices.Sorted(maps.Keys(plan.MainHas)) {
		if plan.Received[id] != nil {
			plan.Astray = append(plan.Astray, s.receipts.latest([]*branch.Cut{plan.Known[branch.Main]}, id).astray(had)...)
		}
	}
}

// astray returns the stretches that may not have landed as they were written, but for those that had covers. The receipt may be nil.
func (r *receipt) astray(had branch.Knowledge) branch.Gaps {
	if r == nil {
		return nil
	}
	all := slices.Clone(r.Gaps)
	if r.Chosen != nil {
		all = append(all, *r.Chosen)
	}
	if cut := r.doubted(); cut != nil {
		all = append(all, branch.Gap{To: cut, Of: branch.Omission{All: true}})
	}
	return slices.DeleteFunc(all, func(gap branch.Gap) bool { return had.Covers(gap.To) })
}

// chosen returns the Chosen of a new receipt for a cut. It takes in the merge's own choices, and the target's earlier receipt and the source's, which may be nil.
func chosen(cut *branch.Cut, tables []uint32, others ...*receipt) *branch.Gap {
	all := branch.Gap{Of: branch.Omission{Chosen: tables}}
	if len(tables) > 0 {
		all.To = cut
	}
	for _, r := range others {
		if r == nil || r.Chosen == nil {
			continue
		}
		all.Of.Chosen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(all.Of.Chosen, r.Chosen.Of.Chosen))))
		if all.To == nil || r.Chosen.To.Covers(all.To) {
			all.To = r.Chosen.To
		}
	}
	if all.To == nil {
		return nil
	}
	return &all
}
