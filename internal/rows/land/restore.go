package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A revert may have to bring back what its merge dropped, as when that was the revert of an addition. The cut from
// before the merge still shows it. A column comes back by itself if the rows that the merge did not write all had one
// value in it. Otherwise main's table is filled again whole, which conflicts with any later write to that table.

// restoring returns the schema from before the merge as the target can take it back, and marks the tables that land whole.
func (st *staging) restoring(ctx context.Context) (*schema.Catalog, error) {
	restored := *st.ours
	restored.Tables = slices.Clone(restored.Tables)
	st.keepLabels(&restored)
	for i, before := range st.ours.Tables {
		after := schema.Counterpart(st.agreed.Tables, before)
		if after == nil && !st.target.IsMainNow() { // a branch keeps the versions of a table that it drops
			continue
		}
		var table *schema.Table
		var err error
		if after != nil && after.ID == before.ID {
			table, err = st.restoreColumns(ctx, before, after)
		}
		switch {
		case err != nil:
			return nil, err
		case after != nil && dropsPartition(before, after), table == nil && !st.target.IsMainNow():
			return nil, branch.ErrUnsupported.Withf("the merge dropped or rewrote part of %s, which a revert cannot bring back; leave the table out to revert the rest", before.Display())
		case table != nil:
			restored.Tables[i] = table
			if slices.ContainsFunc(lineage.Columns(before), func(c *schema.Column) bool { return after.ColumnByID(before.ColumnID(c)) == nil }) {
				st.giveLanding(before) // see returning.go
			}
		default:
			st.landWhole(before)
		}
	}
	return &restored, nil
}

// restoreColumns returns before with the value that each dropped column takes in the rows which do not land, or nil if one has none.
func (tx *transaction) restoreColumns(ctx context.Context, before, after *schema.Table) (*schema.Table, error) {
	table := *before
	table.Columns = slices.Clone(before.Columns)
	for i, c := range lineage.Columns(before) {
		now := after.ColumnByID(before.ColumnID(c))
		if now != nil && now.Field == c.Field && now.Stored == c.Stored {
			continue
		}
		if now != nil || c != ddl.Root(c) || c.Generated != "" || c.Identity != "" || len(before.Key) == 0 {
			return nil, nil
		}
		missing, ok, err := tx.restingValue(ctx, newLanding(tx.plan, before, nil, lineage.Table{Table: before}), c)
		if err != nil || !ok || !tx.target.IsMainNow() && !c.Extra {
			return nil, err
		}
		table.Columns[i].Missing = missing
	}
	return &table, nil
}

// carryHistory tells earlier forks of the keys that are gone from a table which a revert has refilled under new side tables.
// Those forks count as continuing it, and the refill itself leaves history only of the keys that it writes.
func (tx *transaction) carryHistory(ctx context.Context, l *landing) error {
	if tx.plan.Undo == nil || !l.whole || len(l.Theirs.Key) == 0 {
		return nil
	}
	carried := map[int64]bool{l.Theirs.ID: true}
	for _, earlier := range []*schema.Table{l.Ours.Table, schema.Counterpart(tx.found.Tables, l.Ours.Table)} {
		if earlier == nil || carried[earlier.ID] || !ddl.Related(earlier, l.Ours.Table) {
			continue
		}
		carried[earlier.ID] = true
		lookup := l.Theirs.KeyedAs(earlier)
		if err := tx.exec(ctx, []string{render("carry history", lookup), render("carry origins", lookup)}); err != nil {
			return err
		}
	}
	return nil
}

// noteSequences records where the sequences stand that the merge drops from main. No cut can read one that is being dropped.
func (st *staging) noteSequences(ctx context.Context, merged *schema.Catalog) error {
	st.Written.Sequences = map[uint32]*int64{}
	for _, sequence := range st.found.Sequences {
		if schema.Counterpart(merged.Sequences, sequence) != nil {
			continue
		}
		last, err := ask.One[*int64](ctx, st.conn, `SELECT tine.last_drawn($1)`, sequence.OID)
		if err != nil {
			return err
		}
		st.Written.Sequences[sequence.Serial()] = last
	}
	return nil
}

// restoreSequences puts those that a revert has made again on main back where they stood. A branch never lost its own.
func (st *staging) restoreSequences(ctx context.Context) error {
	for _, sequence := range st.theirs.Sequences {
		if !st.target.IsMainNow() || schema.Counterpart(st.found.Sequences, sequence) != nil {
			continue
		}
		last, noted := st.plan.Undo.Rows.Sequences[sequence.Serial()]
		if !noted {
			return branch.ErrUnsupported.Withf("the release that made this merge did not keep the value of sequence %s, which it dropped; leave its table out to revert the rest", sequence.Display())
		}
		if _, err := st.conn.Exec(ctx, `SELECT setval($1::oid, $2::int8) WHERE $2 IS NOT NULL`, sequence.OID, last); err != nil {
			return err
		}
	}
	return st.passReplaced(ctx)
}
