package land

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// aliasRules keep out the rows with a regclass, or the like, that would name its object no longer. A revert must land all the same.
func (tx *transaction) aliasRules(l *landing) (rules []rule) {
	for _, column := range l.Shared {
		madeUp := column.NamesMadeUp("tine_row")
		if madeUp == "" || tx.plan.Undo != nil {
			continue
		}
		var stale []string
		if tx.target.IsMainNow() {
			stale = append(stale, madeUp)
		}
		if numbers := tx.renumbered(strings.TrimSuffix(column.Stored, "[]")); numbers != nil {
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
func (ck *checker) checkNamed(ctx context.Context, merged *schema.Catalog) error {
	returning := ck.returning(merged)
	if len(returning) == 0 {
		return nil
	}
	for _, table := range ck.ours.Tables {
		if schema.Counterpart(merged.Tables, table) == nil {
			continue
		}
		for _, column := range table.Columns {
			named, err := ck.namesAny(ctx, table, column, returning)
			if err != nil {
				return err
			}
			part := fmt.Sprintf("column %q of %s", column.Name, table.Display())
			conflict := bareConflict(branch.Schema, branch.Constraint, table.Display(), part,
				"its values name objects that come back under new OIDs, and would read as numbers; take ours, and write them again")
			conflict.ID = branch.ConflictID(branch.Schema, table.Display(), part+": "+conflict.Detail, "")
			if named && ck.choices[conflict.ID] != branch.Ours {
				ck.Conflicts = append(ck.Conflicts, conflict)
			}
		}
	}
	return nil
}

// returning has a condition for each type, such as regclass, that can name something which a revert makes again. It holds if tine_oid may have named it.
func (tx *transaction) returning(merged *schema.Catalog) map[string]string {
	conditions := map[string]string{}
	for _, kind := range []string{"regclass", "regtype", "regproc", "regprocedure", "regnamespace"} {
		if oids := lacking(merged, tx.found, kind); len(oids) > 0 {
			conditions[kind] = "tine_oid = ANY (" + oidArray(oids) + ")"
		}
	}
	// No description has the OID of an index or a row type. So any counts that names nothing now, and is later than its relation's.
	undescribed := func(kind, catalog string, relations []uint32) {
		if len(relations) > 0 {
			conditions[kind] = fmt.Sprintf("%s OR tine_oid > '%d' AND tine_oid <> ALL (%s) AND NOT EXISTS (SELECT FROM pg_catalog.%s c WHERE c.oid = tine_oid)",
				cmp.Or(conditions[kind], "false"), slices.Min(relations), oidArray(lacking(tx.ours, &schema.Catalog{}, kind)), catalog)
		}
	}
	undescribed("regclass", "pg_class", reindexed(merged, tx.found))
	undescribed("regtype", "pg_type", lacking(merged, tx.found, "regclass"))
	return conditions
}

// lacking returns the OIDs of the objects for a type's values that one catalog has and the other does not.
func lacking(one, other *schema.Catalog, kind string) []uint32 {
	oids := map[uint32]bool{}
	for _, object := range one.Numbered(kind) {
		oids[object.OID] = true
	}
	for _, object := range other.Numbered(kind) {
		delete(oids, object.OID)
	}
	return slices.Collect(maps.Keys(oids))
}

// reindexed returns the OIDs of the relations that have an index in one catalog, and none of its name in the other.
func reindexed(one, other *schema.Catalog) (oids []uint32) {
	had := map[uint32][]schema.Index{}
	for _, part := range indexable(other) {
		had[part.OID] = part.Indexes
	}
	for _, part := range indexable(one) {
		for _, index := range part.Indexes {
			if !slices.ContainsFunc(had[part.OID], func(i schema.Index) bool { return i.Name == index.Name }) {
				oids = append(oids, part.OID)
			}
		}
	}
	return oids
}

// indexable returns a catalog's tables, partitions and materialized views.
func indexable(c *schema.Catalog) (parts []schema.Partition) {
	for _, table := range c.Tables {
		parts = append(parts, table.Parts()...)
	}
	for _, view := range c.Views {
		if view.Layout != nil {
			parts = append(parts, schema.Partition{OID: view.OID, Indexes: view.Layout.Indexes})
		}
	}
	return parts
}

func oidArray(oids []uint32) string {
	return "'{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(oids), "[]"), " ", ",") + "}'::pg_catalog.oid[]"
}

// namesAny reports whether a column had a value, before the merge that is reverted, with an OID at any depth that meets the condition for its type.
func (tx *transaction) namesAny(ctx context.Context, table *schema.Table, column schema.Column, conditions map[string]string) (bool, error) {
	type place struct{ Kind, OIDs string }
	places := []place{{strings.TrimSuffix(column.Stored, "[]"), "ARRAY[r." + column.Field + "]::pg_catalog.oid[]"}}
	if strings.Contains(column.Stored, ".") { // it is not built in
		result, _ := tx.conn.Query(ctx, `SELECT kind, oids FROM pg_catalog.pg_attribute, tine.aliases_in(atttypid, 'r.' || attname)
			WHERE attrelid = pg_catalog.to_regclass($1) AND attname = $2`, table.Versions(), column.Field)
		var err error
		if places, err = pgx.CollectRows(result, pgx.RowToStructByPos[place]); err != nil {
			return false, err
		}
	}
	before := lineage.Table{Table: table, Layers: lineage.Of(tx.plan.Source, tx.plan.Layers[0])}
	for _, p := range places {
		if conditions[p.Kind] == "" {
			continue
		}
		named, err := ask.One[bool](ctx, tx.conn, fmt.Sprintf("SELECT EXISTS (SELECT FROM (%s) r, pg_catalog.unnest(%s) tine_oid WHERE %s GROUP BY tine_oid HAVING sum(tine_weight) > 0)",
			render("rows", before), p.OIDs, conditions[p.Kind]))
		if named || err != nil {
			return named, err
		}
	}
	return false, nil
}

// renumbered returns SQL for the source's OIDs, for a type's values, of the objects that the target has under others. Main gives its own to all that it is brought.
func (tx *transaction) renumbered(kind string) (numbers []string) {
	if kind != "regclass" && kind != "regtype" { // a branch's catalogs give functions and schemas main's, or make some up
		return nil
	}
	ours, found, agreed := tx.ours.Numbered(kind), tx.found.Numbered(kind), tx.agreed.Numbered(kind)
	kept := map[uint32]bool{}
	for _, object := range found {
		kept[object.OID] = true
	}
	for _, object := range ours {
		same := func(other *schema.Object) bool { // a partition has no serial that lasts
			return other.Serial() == object.Serial() || tx.target.IsMainNow() && other.Name == object.Name
		}
		isNew := func() bool {
			return !slices.ContainsFunc(agreed, func(other *schema.Object) bool { return other.OID == object.OID })
		}
		if !kept[object.OID] && (tx.target.IsMainNow() && isNew() || slices.ContainsFunc(found, same)) {
			numbers = append(numbers, strconv.FormatUint(uint64(object.OID), 10))
		}
	}
	if kind != "regtype" {
		return numbers
	}
	for _, own := range tx.ours.Types {
		theirs := schema.Counterpart(tx.found.Types, own)
		if !own.Inherited() && (tx.target.IsMainNow() || theirs != nil && theirs.Home() != own.Home()) {
			numbers = append(numbers, own.HomeOID())
		}
	}
	return numbers
}
