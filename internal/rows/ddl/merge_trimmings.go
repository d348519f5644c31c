package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

const forcedRowSecurity = "forced row security" // as tine.refused has it

// trimmings merges those of the four versions of a table, and what its description says because of them.
func (m *Merge) trimmings(merged *schema.Table, all []*schema.Table) {
	if !slices.ContainsFunc(all, func(t *schema.Table) bool { return len(t.Trimmings) > 0 }) {
		return
	}
	wasSecure, wasForced := hasTrimming(merged, labelRowSecurity), hasTrimming(merged, labelForced)
	kept := pieces(m, all, kind[*trimming]{
		table: all[1].Display(), id: func(t *trimming) string { return t.key }, label: func(t *trimming) string { return t.label },
		define: func(t *trimming) string { return t.body() },
	}, keyed)
	kept = m.keepSecured(kept, all)
	for i, t := range kept {
		if name, _ := schema.SplitName(t.table); t.table != "" && name != merged.Name {
			kept[i].table = deparsedName(merged.Schema) + "." + deparsedName(merged.Name.Name)
		}
	}
	merged.Trimmings = listed(kept, merged.Trimmings)

	secure, forced := hasTrimming(merged, labelRowSecurity), hasTrimming(merged, labelForced)
	if secure != wasSecure {
		merged.RowSecurity = secure
	}
	merged.Secured = merged.RowSecurity && slices.ContainsFunc(all, func(t *schema.Table) bool { return t.Secured })
	if secure && forced && merged.Refused == "" {
		merged.Refused = forcedRowSecurity
	} else if wasSecure && wasForced && (!secure || !forced) && merged.Refused == forcedRowSecurity {
		merged.Refused = ""
	}
}

// keepSecured reports row security that the source turns off, if the target has since added or changed a policy, which relies on it.
func (m *Merge) keepSecured(kept []trimming, all []*schema.Table) []trimming {
	base, theirs := carried(all[0]), carried(all[2])
	secured, wasSecured := labelled(theirs, labelRowSecurity)
	if _, stays := labelled(kept, labelRowSecurity); stays || !wasSecured || m.Joining {
		return kept
	}
	for _, t := range theirs {
		_, stays := labelled(kept, t.label)
		if had, _ := labelled(base, t.label); !t.isPolicy() || !stays || had.body() == t.body() {
			continue
		}
		if m.conflict(all[1].Display(), labelRowSecurity, "the source turns it off, and the target has set "+t.label+" since", secured.body(), "", secured.body(), true, true) == branch.Theirs {
			m.Changes = slices.DeleteFunc(m.Changes, func(c branch.Change) bool { return c.Table == all[1].Display() && c.Key == labelRowSecurity })
			return append(kept, secured)
		}
		break
	}
	return kept
}

// keyed returns a table's trimmings. Those of a column go by its identity, since main's follow it through the merge's own renames.
func keyed(table *schema.Table) []trimming {
	all := carried(table)
	for i, t := range all {
		all[i].key = t.label
		if c := table.Column(t.column); c != nil {
			all[i].key = strings.TrimSuffix(t.label, t.column) + table.ColumnID(c)
		}
	}
	return all
}

// keepDetached leaves to a partition that the merge has detached on main the trimmings which the source could not know of.
func (m *Merge) keepDetached(merged, current *schema.Catalog) {
	if current == m.Theirs {
		return
	}
	inCurrent, inTheirs := schema.Counterparts(current.Tables), schema.Counterparts(m.Theirs.Tables)
	for i, table := range merged.Tables {
		if now := inCurrent(table); now != nil && len(now.Trimmings) > 0 && inTheirs(table) == nil {
			kept := *table
			unknown := slices.DeleteFunc(carried(now), func(t trimming) bool { return hasTrimming(table, t.label) })
			kept.Trimmings = listed(append(carried(table), unknown...), table.Trimmings)
			merged.Tables[i] = &kept
		}
	}
}

// Forces reports the tables whose row security merged forces, and main does not.
func Forces(main, merged *schema.Catalog) (tables []*schema.Table) {
	inMain := schema.Counterparts(main.Tables)
	return slices.DeleteFunc(slices.Clone(merged.Tables), func(t *schema.Table) bool {
		return !hasTrimming(t, labelForced) || hasTrimming(inMain(t), labelForced)
	})
}
