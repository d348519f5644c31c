package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge into main writes as a replica does, and runs constraint triggers again. Those triggers are ways to a source's code too.

// firesInMerges reports whether a merge's writes to main may fire a trigger.
func firesInMerges(g schema.Trigger) bool {
	switches := triggerSwitches(schema.Name{}, g)
	return strings.HasPrefix(g.Definition, "CREATE CONSTRAINT ") || strings.Contains(switches, " ENABLE ALWAYS ") || strings.Contains(switches, " ENABLE REPLICA ")
}

// mergeTriggers spells each such trigger of a table, which may be nil.
func mergeTriggers(t *schema.Table) (spelled []string) {
	if t == nil {
		return nil
	}
	for _, part := range t.Parts() {
		for _, g := range part.Triggers {
			if firesInMerges(g) {
				spelled = append(spelled, g.Function.SQL()+firing(t, g))
			}
		}
	}
	return spelled
}

// gainsMergeTrigger reports whether the source has chosen the condition, function or arguments of one.
func gainsMergeTrigger(old, t *schema.Table) bool {
	had := mergeTriggers(old)
	return slices.ContainsFunc(mergeTriggers(t), func(g string) bool { return !slices.Contains(had, g) })
}

// defaultsWithinReach returns the columns of a new table, if one of main's triggers may insert into it during the merge.
// A table that exists gets its new defaults only after the rows.
func defaultsWithinReach(main, merged *schema.Catalog, old, t *schema.Table) (defaulted []*schema.Column, err error) {
	if old != nil {
		return nil, nil
	}
	for _, table := range main.Tables {
		if mergeTriggers(table) == nil {
			continue
		}
		triggers, err := Triggers(main, table)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(triggers, func(g Trigger) bool { return firesInMerges(g.Trigger) && slices.Contains(g.Reads(merged), t) }) {
			for i := range t.Columns {
				defaulted = append(defaulted, &t.Columns[i])
			}
			break
		}
	}
	return defaulted, nil
}
