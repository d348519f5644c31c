package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Two versions of a definition are always joined, so they need a base whose past is exactly what both have. No one instant
// may have that past, if it came by several routes or lacks an ancestor. The base is then itself a merge of instants.

// maxCommon bounds the steps in describing one base. What lies beyond them counts as not known.
const maxCommon = 48

// findSchemas sets a plan's Schemas.
func (s *State) findSchemas(plan *branch.Merge) {
	f := &commonFinder{State: s, plan: plan, branches: branchesOf(plan.Involved), pasts: map[uint64]branch.Pasts{}, wanted: []branch.Part{branch.AnyPart}}
	source, target := sourceCuts(plan), now(plan.Target).Cuts()
	for _, involved := range plan.Involved {
		id := involved.Branch
		if n := s.node(id); n != nil && n.ReadOnly {
			f.plain = append(f.plain, involved)
		} else {
			f.plain = append(f.plain, s.receipts.standing(source, id).plain().Union(s.receipts.standing(target, id).plain())...)
		}
	}
	f.note(plan.Ours, plan.Theirs, plan.Omitted)
	plan.Schemas = map[branch.Part]branch.SchemaBases{}
	for i := 0; i < len(f.wanted); i++ { //nolint:intrange // the search may add to them
		f.part, f.found = f.wanted[i], nil
		ours := plan.Ours.Of(f.part).Without(f.plain)
		plan.Schemas[f.part] = branch.SchemaBases{Offered: f.find(ours.Without(plan.Brings(f.part))), Shared: f.find(ours.Without(plan.Lacks(f.part)))}
	}
}

// commonFinder describes the bases of one plan.
type commonFinder struct {
	*State
	plan     *branch.Merge
	branches []branch.ID
	plain    branch.Stretches        // which changed no schema, and are left out of every past
	pasts    map[uint64]branch.Pasts // by the marker of a cut
	wanted   []branch.Part           // the definitions that have a past of their own in any of those

	part  branch.Part
	steps int
	found []foundCommon // for that part
}

// foundCommon is what common has made of some writes.
type foundCommon struct {
	writes branch.Stretches
	common *branch.Common
}

func (f *commonFinder) note(all ...branch.Pasts) {
	for _, pasts := range all {
		for _, part := range slices.Sorted(maps.Keys(pasts.Own)) {
			if part.IsDefinition() && !slices.Contains(f.wanted, part) {
				f.wanted = append(f.wanted, part)
			}
		}
	}
}

func (f *commonFinder) pastOf(layers []*branch.Cut) branch.Stretches {
	marker := layers[0].Rows.Marker
	if _, known := f.pasts[marker]; !known {
		f.pasts[marker] = f.receipts.pasts(layers, f.branches)
		f.note(f.pasts[marker])
	}
	return f.pasts[marker].Of(f.part).Without(f.plain)
}

func (f *commonFinder) find(writes branch.Stretches) *branch.Common {
	f.steps = 0
	return f.common(writes)
}

// common describes the schema that some writes come to. Where merges have crossed, the same is needed again, and is described once.
func (f *commonFinder) common(writes branch.Stretches) *branch.Common {
	if i := slices.IndexFunc(f.found, func(c foundCommon) bool { return c.writes.Equal(writes) }); i >= 0 {
		return f.found[i].common
	}
	f.steps++
	if f.steps > maxCommon {
		return &branch.Common{}
	}
	all := f.join(writes)
	f.found = append(f.found, foundCommon{writes, all})
	return all
}

// join merges the tips of some writes, each from what it shares with those before it.
func (f *commonFinder) join(writes branch.Stretches) *branch.Common {
	var likely []branch.ID
	for _, agreed := range f.plan.Agreed { // whose rows come nearest, even if it is plain
		if at := f.instant(agreed.Cut); at != nil && f.pastOf(at.Cuts()).Equal(writes) {
			return &branch.Common{At: at}
		}
		likely = append(likely, agreed.Cut.Branch)
	}
	all := &branch.Common{}
	var held branch.Stretches
	for i, t := range f.tips(writes, likely, f.pastOf) {
		if i == 0 {
			all = f.within(t)
		} else {
			all = &branch.Common{Base: f.common(held.Shared(t.holds)), Ours: f.within(t), Theirs: all}
		}
		held = held.Union(t.holds)
	}
	return all
}

// within describes just what a tip holds of some writes. The instants that have its other writes are the base from which those are undone.
func (f *commonFinder) within(t tip) *branch.Common {
	whole := &branch.Common{At: t.instant}
	if t.instant == nil {
		if f.standsAlone(t) {
			whole.Lost = t.cut
		}
		return whole
	}
	past := f.pastOf(t.instant.Cuts())
	var under branch.Stretches
	for _, other := range past.Without(t.holds) {
		at := f.instant(other.Through)
		if at == nil {
			return &branch.Common{Base: &branch.Common{}, Ours: &branch.Common{}, Theirs: whole}
		}
		under = under.Union(past.Shared(f.pastOf(at.Cuts())))
	}
	if under == nil {
		return whole
	}
	return &branch.Common{Base: f.common(under), Ours: f.common(under.Shared(t.holds)), Theirs: whole}
}

// standsAlone reports whether a tip is in the lineage of one side, and had taken nothing from its ancestors. Those are then tips too.
func (f *commonFinder) standsAlone(t tip) bool {
	id := t.cut.Branch
	return id != branch.Main && isInLineage(f.plan, id) && !slices.ContainsFunc(branchesOf(t.holds), f.node(id).view.DescendsFrom)
}
