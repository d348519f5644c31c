package land

import (
	"slices"

	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Schemas are merged by their definitions. A table of a branch's has more in its description, which must follow main too.

// withMainsTraits returns table with what only main can give one, if the merge brings a later main than the target has.
func (of *offer) withMainsTraits(table, ours *schema.Table) *schema.Table {
	if !of.plan.BringsMain() || ours == nil || of.excluded[table.Serial()] {
		return table
	}
	same := table.HasRules == ours.HasRules && table.Inherited == ours.Inherited && table.Unlogged == ours.Unlogged &&
		slices.Equal(table.Inherits, ours.Inherits) && slices.Equal(ddl.Uncarried(table.Trimmings), ddl.Uncarried(ours.Trimmings))
	agreed := schema.Counterpart(of.agreed.Tables, ours)
	if same || agreed == nil {
		return table
	}
	followed := *table
	followed.HasRules, followed.Inherited, followed.Inherits = ours.HasRules, ours.Inherited, ours.Inherits
	if !slices.Equal(ddl.Uncarried(agreed.Trimmings), ddl.Uncarried(ours.Trimmings)) { // a branch takes some away with a column
		followed.Trimmings = ddl.WithUncarried(table, ours)
	}
	if agreed.Unlogged != ours.Unlogged {
		followed.Unlogged = ours.Unlogged
	}
	return &followed
}

// followMain returns table with the sequences and types that its columns have in merged, which their definitions do not
// show. It reports whether some column's stored values must change with that, and so be copied from ours.
func (st *staging) followMain(merged *schema.Catalog, table, ours *schema.Table) (_ *schema.Table, retyped bool) {
	followed := *table
	followed.Columns = slices.Clone(table.Columns)
	for _, c := range lineage.Columns(&followed) {
		owned := func(s *schema.Sequence) bool {
			return s.OwnerTable != nil && *s.OwnerTable == table.Name && s.OwnerColumn == c.Name
		}
		if c.Sequence != nil && !slices.ContainsFunc(merged.Sequences, func(s *schema.Sequence) bool { return s.Name == *c.Sequence && owned(s) }) {
			if i := slices.IndexFunc(merged.Sequences, owned); i >= 0 {
				c.Sequence = &merged.Sequences[i].Name
			}
		}
		if !ddl.Outdated(merged, c) {
			continue
		}
		var own *schema.Column
		if ours != nil && !st.excluded[table.Serial()] {
			own = ours.ColumnByID(table.ColumnID(c))
		}
		switch {
		case c.Stored != c.Type: // a domain's values are stored as its base type
			c.Type = ddl.Realize(merged, c.Declared)
		case own != nil && !ddl.Outdated(merged, own):
			c.Type, c.Stored, c.Declared, retyped = own.Type, own.Stored, own.Declared, true
		default:
			st.refuse(table.Display(), "column "+c.Name, "main has changed this column's type, and the source has no values of the new one for it; fork main afresh, and make the change there")
		}
	}
	if slices.EqualFunc(followed.Columns, table.Columns, func(a, b schema.Column) bool { return a.Type == b.Type && a.Sequence == b.Sequence }) {
		return table, false
	}
	return &followed, retyped
}
