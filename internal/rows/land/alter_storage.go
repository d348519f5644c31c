package land

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A branch reads main's tables as of its own cut for life, so it cannot take main's later schema changes as main
// stores them. A new column becomes one that the side tables lack, if the rows that do not land all have one value
// in it. A table that is new, or that fits no other way, is copied into side tables of the target's own.

// fitStorage makes the tables of merged ones that the target, a branch, can read.
func (st *staging) fitStorage(ctx context.Context, merged *schema.Catalog) error {
	for i, table := range merged.Tables {
		ours, theirs := schema.Counterpart(st.ours.Tables, table), schema.Counterpart(st.found.Tables, table)
		table, retyped := st.followMain(merged, st.withMainsTraits(table, ours), ours)
		merged.Tables[i] = table
		if ours == nil || st.excluded[table.Serial()] {
			continue
		}
		fitted, err := table, error(nil)
		if retyped || st.copied[table.Serial()] {
			fitted = nil
		} else if theirs != nil && table.ID == theirs.ID {
			fitted, err = st.fitColumns(ctx, table, ours, theirs)
		} else if !ours.Private {
			fitted = nil
		}
		if err == nil && fitted == nil {
			fitted, err = st.makeCopy(ctx, table, ours)
			st.landWhole(ours)
		}
		if err != nil {
			return err
		}
		merged.Tables[i] = fitted
	}
	return st.checkCopies(ctx, merged)
}

// fitColumns returns table with every column readable from the side tables of theirs, or nil if there is no way.
func (st *staging) fitColumns(ctx context.Context, table, ours, theirs *schema.Table) (*schema.Table, error) {
	table = keepingValues(table, theirs)
	if table == nil || ours.Private && ours.ID == theirs.ID {
		return table, nil
	} else if !ddl.Related(ours, theirs) {
		// Main's table continues only the latest branch's that it was made from. Neither side has rebuilt it, yet no row can pass.
		if agreed := schema.Counterpart(st.agreed.Tables, ours); agreed != nil && ddl.Related(agreed, ours) && ddl.Related(agreed, theirs) {
			return nil, nil
		}
		return table, nil
	}
	l := newLanding(st.plan, ours, nil, lineage.Table{Table: ours})
	if hides, err := st.copyHidesMain(ctx, l.Source, st.plan.Known, st.plan.Received); err != nil || hides {
		return nil, err
	}
	if agreed := schema.Counterpart(st.agreed.Tables, ours); len(ours.Key) == 0 && l.OnMain().HasMain() && begunAnew(ours, agreed) {
		if agreed == nil || !agreed.Private || agreed.ID != theirs.ID || l.declined != nil {
			return nil, nil
		}
		known, err := st.mainAsKnown(ctx, st.plan.Received) // agreed is the target's copy, which may be of this very ledger
		if err != nil {
			return nil, err
		} else if had := schema.Counterpart(known.Tables, ours); had == nil || had.ID != ours.ID {
			return nil, nil
		}
	}
	fitted := table
	store := func(i int, c schema.Column) {
		copied := *fitted
		copied.Columns = slices.Clone(fitted.Columns)
		c.ID = table.ColumnID(&table.Columns[i])
		copied.Columns[i], fitted = c, &copied
	}
	for i, c := range lineage.Columns(table) {
		id, root := table.ColumnID(c), ddl.Root(c)
		had := theirs.ColumnByID(id)
		if had != nil && !root.Extra && (ddl.Recomputed(table, c, theirs, had) || ddl.Root(had).Collation != root.Collation) {
			return nil, nil
		}
		if root.Extra || had != nil && ddl.Root(had).Field == root.Field && ddl.Root(had).Stored == root.Stored && !ddl.Root(had).Extra {
			continue
		}
		if had != nil {
			if wider, ok := ddl.Widened(*c, had); ok {
				store(i, wider)
				continue
			}
		}
		if had != nil || c != root || c.Generated != "" || c.Identity != "" || c.Equal != "" {
			return nil, nil
		}
		missing, ok, err := st.restingValue(ctx, l, ours.ColumnByID(id))
		if err != nil || !ok {
			return nil, err
		}
		added := *c
		added.Extra, added.Missing = true, missing
		store(i, added)
		if later, err := st.laterValue(ctx, ours.ColumnByID(id)); err != nil {
			return nil, err
		} else if later != "" && later != cmp.Or(missing, "NULL") && c.Default != "" && len(ours.Key) > 0 {
			st.giveLanding(ours) // see returning.go
		}
	}
	return fitted, nil
}

// keepingValues returns table with each column reading the values that theirs has in it, or nil if one cannot.
func keepingValues(table, theirs *schema.Table) *schema.Table {
	kept := *table
	kept.Columns = slices.Clone(table.Columns)
	for i, c := range lineage.Columns(table) {
		had := theirs.ColumnByID(table.ColumnID(c))
		if had == nil {
			continue
		}
		reading, ok := ddl.Reading(*c, had)
		if !ok {
			return nil
		} else if reading.Field != c.Field {
			reading.ID = table.ColumnID(c)
		}
		kept.Columns[i] = reading
	}
	if slices.Equal(fieldsOf(&kept), fieldsOf(table)) {
		return table
	}
	return &kept
}

// begunAnew reports whether main's ledger of a table lacks what has happened since agreed, which may be nil.
// One that began with a branch's own table does not: it holds that table's rows as additions.
func begunAnew(ours, agreed *schema.Table) bool {
	if agreed == nil {
		return ours.ID != ours.Family
	}
	return agreed.ID != ours.ID && (ours.ID != ours.Family || !agreed.Private)
}

// makeCopy returns table in new side tables of the target's, which the rows of ours are to fill.
func (tx *transaction) makeCopy(ctx context.Context, table, ours *schema.Table) (*schema.Table, error) {
	copied := *table
	copied.Private, copied.Family, copied.Origin, copied.OID, copied.Columns = true, ours.Family, ours.Origin, ours.OID, slices.Clone(table.Columns)
	for i := range copied.Columns {
		c := &copied.Columns[i]
		c.ID = table.ColumnID(c)
		if ours.ColumnByID(c.ID) != nil || c.Was != nil {
			c.Extra, c.Missing, c.Was, c.Convert = false, "", nil, nil
		}
	}
	return &copied, tx.conn.QueryRow(ctx, `SELECT tine.create_private($1, $2)`, tx.plan.Target.Branch, &copied).Scan(&copied.ID)
}

// checkFills reports the columns that the target, a branch, has from main and the source lacks, if only the branch could compute their defaults.
func (ck *checker) checkFills(ctx context.Context) error {
	for _, l := range ck.landings {
		for _, c := range l.Added {
			if ck.target.IsMainNow() || !hasMainsDefault(c) {
				continue
			}
			if harmless, err := ck.fillsHarmlessly(ctx, l, c); err != nil {
				return err
			} else if harmless {
				continue
			}
			events, err := ask.One[ddl.Events](ctx, ck.conn, render("events", l))
			if err != nil {
				return err
			} else if events&ddl.Inserts != 0 || c.Generated != "" && events != 0 {
				return branch.ErrUnsupported.Withf("the source lacks column %s of %s, whose default only a merge into main can compute; "+
					"merge main into the source first, or leave the table out", c.Name, l.Theirs.Display())
			}
			l.unfilled = append(l.unfilled, c)
		}
	}
	return nil
}

// fillsHarmlessly reports whether Tine itself can compute a column's default. In a ledger, entries that cancel must get the same.
func (tx *transaction) fillsHarmlessly(ctx context.Context, l *landing, c *schema.Column) (bool, error) {
	switch {
	case c.Default != randomDefault:
		return tx.fillsAlike(ctx, c)
	case len(l.Theirs.Key) > 0:
		return true, nil
	}
	return ask.One[bool](ctx, tx.conn, "SELECT NOT EXISTS (SELECT FROM ("+render("versions", l)+") o WHERE tine_deleted)")
}

// inertDefault reports whether a column's default is immutable, and runs none of the user's code.
func (tx *transaction) inertDefault(ctx context.Context, catalog *schema.Catalog, c *schema.Column) (bool, error) {
	alone := &schema.Table{Columns: []schema.Column{*c}}
	return ddl.Inert(ctx, tx.conn, catalog, alone, lineage.Columns(alone))
}

// These defaults are not immutable, but run no code of the user's.
var clockDefaults = []string{"now()", "CURRENT_TIMESTAMP", "CURRENT_DATE"}

const randomDefault = "gen_random_uuid()"

// hasMainsDefault reports whether a column that the side tables have gets a value in a row that does not name it.
func hasMainsDefault(c *schema.Column) bool {
	return !c.Extra && c.Missing == "" && (c.Default != "" || c.Identity != "")
}
