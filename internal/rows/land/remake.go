package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// landWhole has one of our tables replace the target's rows.
func (st *staging) landWhole(ours *schema.Table) {
	st.whole[ours.Serial()] = ours.Family
	st.giveLanding(ours)
}

// giveLanding has one of our tables take part, whether or not the source has written to it.
func (st *staging) giveLanding(ours *schema.Table) {
	if schema.Counterpart(st.written, ours) == nil {
		st.written = append(st.written, ours)
	}
}

// planRemakes finds what main can take back only by making it again, and puts a revert's columns in their old order.
// Those that followed a column which comes back are added again behind it, so their table lands whole.
func (st *staging) planRemakes(ctx context.Context, merged *schema.Catalog) error {
	st.remade, st.reordering = ddl.Remade{}, nil
	st.reorder(merged)
	if !st.target.IsMainNow() {
		return nil
	}
	for _, serial := range ddl.Narrowed(st.found, merged) {
		st.remade[serial] = []string{}
	}
	st.landReturned(merged)
	for _, theirs := range st.found.Tables {
		before, table := schema.Counterpart(st.ours.Tables, theirs), schema.Counterpart(merged.Tables, theirs)
		if st.plan.Undo == nil || before == nil || table == nil {
			continue
		}
		columns, following := ddl.Misplaced(before, theirs, table)
		if following != nil && st.choices[lastPlace(theirs).ID] != branch.Ours {
			write, err := st.targetWrite(ctx, theirs)
			if err != nil {
				return err
			}
			_, whole := st.whole[theirs.Serial()]
			if agreed := schema.Counterpart(st.agreed.Tables, theirs); write != "" && !whole || agreed == nil || !slices.Equal(fieldsOf(agreed), fieldsOf(theirs)) {
				st.Conflicts = append(st.Conflicts, lastPlace(theirs))
				continue
			}
			columns, st.reordering = append(columns, following...), append(st.reordering, lastPlace(theirs))
		}
		if columns != nil {
			st.remade[theirs.Serial()] = columns
			st.landWhole(before)
		}
	}
	return nil
}

func fieldsOf(t *schema.Table) (fields []string) {
	for _, c := range t.Columns {
		fields = append(fields, c.Field)
	}
	return fields
}

// lastPlace is the conflict over a table whose columns cannot be put in their old order.
func lastPlace(table *schema.Table) branch.Conflict {
	conflict := bareConflict(branch.Schema, branch.BothChanged, table.Display(), "table "+table.Display(),
		"a column cannot come back in its old place, because the table has changed since or something holds on to the columns behind it; "+
			"take ours to have it in last place, which changes what SELECT * and an INSERT with no column list mean")
	conflict.ID = branch.ConflictID(branch.Schema, conflict.Table, conflict.Key, "last place")
	return conflict
}

func (of *offer) reorder(merged *schema.Catalog) {
	for i, table := range merged.Tables {
		if before := schema.Counterpart(of.ours.Tables, table); of.plan.Undo != nil && before != nil {
			merged.Tables[i] = ddl.Reordered(before, table)
		}
	}
}

// keepLabels has a revert leave the labels that its merge added to main's enums, since PostgreSQL cannot remove one.
func (of *offer) keepLabels(restored *schema.Catalog) {
	restored.Types = slices.Clone(restored.Types)
	for i, before := range restored.Types {
		after := schema.Counterpart(of.agreed.Types, before)
		if !of.target.IsMainNow() || after == nil || slices.Equal(before.Labels, after.Labels) {
			continue
		}
		kept := *before
		kept.Labels = after.Labels
		if kept.Name == after.Name {
			kept.Definition = after.Definition
		}
		restored.Types[i] = &kept
	}
}
