package land

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// reportGains says what a merge that has been staged adds to the past of each branch.Part. One that has not landed in full gains nothing.
func (st *staging) reportGains() {
	st.Gains = map[branch.Part]branch.Stretches{}
	for _, part := range st.agreement.carried {
		st.Gains[part] = st.plan.Lacks(part)
	}
	for _, table := range st.written {
		part := branch.RowsOf(table.Serial())
		i := slices.IndexFunc(st.landings, func(l *landing) bool { return l.Ours.Serial() == table.Serial() })
		switch {
		case i < 0 && (st.idle[table.Serial()] || len(st.choices) == 0):
		case i < 0, st.landings[i].Declined, len(st.landings[i].keptOut()) > 0:
			st.Gains[part], st.LeftOut = nil, true
		case st.plan.Undo != nil:
		case len(table.Key) == 0: // main's entries are also those of the branches from which it took them
			st.Gains[part] = st.plan.Brings(part).Union(st.plan.MainTook.Of(part).Without(st.plan.Theirs.Of(part)))
		case st.landings[i].verdicts.leavesOut, st.plan.Brings(part).Shared(st.plan.Omitted.Any) != nil:
			st.Gains[part] = nil
		}
	}
	for _, l := range st.landings {
		if len(l.Theirs.Key) == 0 && st.plan.Undo == nil && (len(l.Skipped)+len(l.overruled)+len(l.fired) > 0 || l.Theirs.HasRules) {
			st.Gains[branch.EntriesOf(l.Ours.Serial())] = nil
		}
	}
	for serial := range st.whole {
		if part := branch.RowsOf(serial); st.plan.Undo == nil && !st.lostRows(serial) {
			st.Gains[part] = st.plan.Ours.Of(part).Without(st.plan.Theirs.Of(part))
		}
	}
	if st.plan.Undo == nil {
		maps.DeleteFunc(st.Gains, func(part branch.Part, gain branch.Stretches) bool { return gain.Equal(st.plan.Brings(part)) })
	}
	for _, part := range slices.Concat(st.omitted, st.unplaced) {
		st.Gains[part], st.LeftOut = nil, true
	}
	if len(st.Gains) == 0 {
		st.Gains = nil
	}
}

// lostRows reports whether choices have kept any of a table's rows out.
func (st *staging) lostRows(serial uint32) bool {
	return slices.ContainsFunc(st.landings, func(l *landing) bool { return l.Ours.Serial() == serial && len(l.keptOut()) > 0 })
}

// findUnplaced returns the definitions of which merged does not have all the source's changes, although nobody has rejected those:
// a choice has kept a new table or column out, or the source drops something that only Since has.
func (tx *transaction) findUnplaced(merged *schema.Catalog) (parts []branch.Part) {
	if tx.plan.Undo != nil || len(tx.choices) == 0 && tx.plan.Since == nil {
		return nil
	}
	pieces := ddl.Unplaced(tx.agreed, tx.ours, merged)
	if tx.plan.Since != nil {
		theirs := ddl.Differences(tx.agreed, tx.found)
		for _, p := range ddl.Differences(tx.agreed, tx.ours) {
			part := branch.DefinitionOf(p.Serial())
			if p.After == "" && slices.Contains(theirs, p) && !tx.plan.Theirs.Of(part).Holds(tx.plan.Omitted.Of(part)) {
				pieces = append(pieces, p)
			}
		}
	}
	definitions := ddl.Definitions(tx.agreed, tx.ours)
	for _, p := range pieces {
		if part, isObject := definitions[p.Serial()]; isObject {
			parts = append(parts, part)
		}
	}
	return parts
}
