package land

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// aliasRules keep out the rows with a regclass, or the like, that would name its object no longer. A revert must land all the same.
func (st *staging) aliasRules(l *landing) (rules []rule) {
	for _, column := range l.Shared {
		madeUp := column.NamesMadeUp("tine_row")
		if madeUp == "" || st.plan.Undo != nil {
			continue
		}
		var stale []string
		if st.target.IsMainNow() {
			stale = append(stale, madeUp)
		}
		if numbers := st.renumbered(strings.TrimSuffix(column.Stored, "[]")); numbers != nil {
			stale = append(stale, fmt.Sprintf("ARRAY[%s]::pg_catalog.oid[] && ARRAY[%s]::pg_catalog.oid[]", schema.Quote(column.Name), strings.Join(numbers, ", ")))
		}
		if stale != nil {
			check := checkQuery{Landing: l, Scope: "true", Expression: "NOT (" + strings.Join(stale, " OR ") + ")"}
			detail := fmt.Sprintf("column %q holds the OID of an object that has another in the target; take theirs, and write the row there", column.Name)
			rules = append(rules, rule{kind: branch.Constraint, detail: detail, query: render("check", check), landing: l})
		}
	}
	return rules
}

// checkNamed reports the columns in which a regclass, or the like, named an object that a revert makes again on main, under another OID.
func (st *staging) checkNamed(ctx context.Context, merged *schema.Catalog) error {
	for _, table := range st.ours.Tables {
		for _, column := range table.Columns {
			returning := map[uint32]bool{}
			for _, object := range merged.Numbered(column.Stored) {
				returning[object.OID] = true
			}
			for _, object := range st.found.Numbered(column.Stored) {
				delete(returning, object.OID)
			}
			if len(returning) == 0 || schema.Counterpart(merged.Tables, table) == nil {
				continue
			}
			before := lineage.Table{Table: table, Layers: lineage.Of(st.plan.Source, st.plan.Layers[0])}
			named, err := ask.One[bool](ctx, st.conn, fmt.Sprintf("SELECT EXISTS (SELECT FROM (%s) r WHERE ARRAY[r.%s]::pg_catalog.oid[] && $1 GROUP BY r.%[2]s HAVING sum(tine_weight) > 0)",
				render("rows", before), column.Field), slices.Collect(maps.Keys(returning)))
			if err != nil {
				return err
			}
			part := fmt.Sprintf("column %q of %s", column.Name, table.Display())
			conflict := bareConflict(branch.Schema, branch.Constraint, table.Display(), part,
				"its values name objects that come back under new OIDs, and would read as numbers; take ours, and write them again")
			conflict.ID = branch.ConflictID(branch.Schema, table.Display(), part+": "+conflict.Detail, "")
			if named && st.choices[conflict.ID] != branch.Ours {
				st.Conflicts = append(st.Conflicts, conflict)
			}
		}
	}
	return nil
}

// renumbered returns SQL for the source's OIDs, for a type's values, of the objects that the target has under others. Main gives its own to all that it is brought.
func (st *staging) renumbered(kind string) (numbers []string) {
	if kind != "regclass" && kind != "regtype" { // a branch's catalogs give functions and schemas main's, or make some up
		return nil
	}
	ours, found, agreed := st.ours.Numbered(kind), st.found.Numbered(kind), st.agreed.Numbered(kind)
	kept := map[uint32]bool{}
	for _, object := range found {
		kept[object.OID] = true
	}
	for _, object := range ours {
		same := func(other *schema.Object) bool { // a partition has no serial that lasts
			return other.Serial() == object.Serial() || st.target.IsMainNow() && other.Name == object.Name
		}
		isNew := func() bool {
			return !slices.ContainsFunc(agreed, func(other *schema.Object) bool { return other.OID == object.OID })
		}
		if !kept[object.OID] && (st.target.IsMainNow() && isNew() || slices.ContainsFunc(found, same)) {
			numbers = append(numbers, strconv.FormatUint(uint64(object.OID), 10))
		}
	}
	if kind != "regtype" {
		return numbers
	}
	for _, own := range st.ours.Types {
		theirs := schema.Counterpart(st.found.Types, own)
		if !own.Inherited() && (st.target.IsMainNow() || theirs != nil && theirs.Home() != own.Home()) {
			numbers = append(numbers, own.HomeOID())
		}
	}
	return numbers
}
