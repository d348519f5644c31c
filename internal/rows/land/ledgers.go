package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A ledger finds the rows to remove by all their values, and the source has none for a column that main has added since.
// The default need not be what main's rows got: it may be now(), or have been dropped. So that value is read from the
// rows that the source inherited. The source's additions get it too, since any of them may be an update. Any may as well
// be a new row, so that takes a choice unless a new row would get the same.

// Removed is the argument of the template "removed values".
func (l *landing) Removed(from lineage.Table) any {
	return struct {
		Landing *landing
		From    lineage.Table
	}{l, from}
}

// Inherited is the target's table at the cut of main that the source knows.
func (l *landing) Inherited() lineage.Table {
	return lineage.Table{Table: l.Theirs.Table, Layers: lineage.Layers{l.Unknown().Floor}}
}

// Unmatched returns the columns whose values must be found in that way.
func (l *landing) Unmatched() []*schema.Column {
	return slices.DeleteFunc(slices.Clone(l.Added), func(c *schema.Column) bool { return c.Extra || c.Missing != "" || c.Generated != "" })
}

// matchRemovals finds those values. Where there is no single one, the removals do not match, and are conflicts.
func (ck *checker) matchRemovals(ctx context.Context) error {
	for _, l := range ck.landings {
		columns := l.Unmatched()
		if len(l.Theirs.Key) > 0 || len(columns) == 0 || l.whole || l.Theirs.Private {
			continue
		}
		events, err := ask.One[ddl.Events](ctx, ck.conn, render("events", l))
		if err != nil {
			return err
		} else if events&ddl.Deletes == 0 {
			continue
		}
		found, err := ck.unmatchedValues(ctx, l)
		if err != nil {
			return err
		} else if len(found) != 1 {
			continue
		}
		for i, c := range columns {
			if err := ck.match(ctx, l, c, found[0][i], events&ddl.Inserts != 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// match gives a landing's rows the value that its removals had in one column.
func (ck *checker) match(ctx context.Context, l *landing, c *schema.Column, value *string, inserts bool) error {
	if inserts {
		if shared, err := ck.fillsAlike(ctx, c); err != nil || !shared { // one row's value must not pass to another
			return err
		}
		if usual, err := ck.isDefault(ctx, c, value); err != nil {
			return err
		} else if !usual {
			ck.schemaConflict(l.Theirs.Table, "column "+c.Name, "this table has no key, so nothing tells the source's new rows from its updates: "+
				"all would get the value that the rows which it removes have in this column, and not the default", literalOf(value), branch.Ours)
		}
	}
	l.matched[c] = literalOf(value)
	return nil
}

// unmatchedValues returns up to two sets of them. The cut lacks the rows that the source has merged since, and all of
// them once main has dropped a column. Those are matched only if they still hold what the columns were added with.
func (tx *transaction) unmatchedValues(ctx context.Context, l *landing) ([][]*string, error) {
	if left := schema.Counterpart(tx.left.Tables, l.Theirs.Table); left != nil && left.ID == l.Theirs.ID {
		if found, err := ask.All[[]*string](ctx, tx.conn, render("inherited values", l)); err != nil || len(found) > 0 {
			return found, err
		}
	}
	if tx.plan.Target.Host != branch.MainHost {
		return ask.All[[]*string](ctx, tx.conn, render("first values on a host", l))
	}
	return ask.All[[]*string](ctx, tx.conn, render("first values", l))
}

// fillsAlike reports whether the rows that one statement inserts all get the same default in one of the target's columns.
func (tx *transaction) fillsAlike(ctx context.Context, c *schema.Column) (bool, error) {
	if c.Identity != "" || c.Default == "" || slices.Contains(clockDefaults, c.Default) {
		return c.Identity == "", nil
	}
	return tx.inertDefault(ctx, tx.theirs, c)
}

// findReplaced gives a landing the rows that main removed when the target's rewritten ledger landed there whole, if the merge brings that.
// The target's table began empty, so those removals must not come back to it.
func (of *offer) findReplaced(ctx context.Context, l *landing) error {
	main := l.OnMain()
	if len(l.Ours.Key) > 0 || l.whole || l.Undo != nil || !main.HasMain() || !l.Theirs.Private || l.Theirs.Family == l.Ours.Family {
		return nil
	}
	known, err := of.mainAsKnown(ctx, of.plan.Received)
	if err != nil {
		return err
	}
	if had := schema.Counterpart(known.Tables, l.Ours.Table); had != nil && had.ID == l.Ours.ID && !ddl.Related(had, l.Theirs.Table) {
		l.Replaced = lineage.Table{Table: l.Ours.Table, Layers: lineage.Layers{main.Floor}}
	}
	return nil
}

// HasEntry is SQL for whether some knowledge holds a ledger's entry v, or both of the removals that it makes up for. See "settle ledger".
func (*landing) HasEntry(known lineage.Writes) string {
	settled := func(i int) string {
		return known.Has(fmt.Sprintf("(v.tine_extra #>> '{tine_settles,%d}')::int8", i), fmt.Sprintf("(v.tine_extra #>> '{tine_settles,%d}')::xid8", i+1))
	}
	return fmt.Sprintf("(%s OR %s AND %s)", known.HasOrigin("v"), settled(0), settled(2))
}

// SettlingExtras is SQL for the tine_extra of an entry that has the values of row, and makes up for some removals unless they are NULL.
func (l *landing) SettlingExtras(row, removals string) string {
	return fmt.Sprintf("(SELECT coalesce(coalesce(tine_own, '{}') || nullif(jsonb_strip_nulls(jsonb_build_object('tine_settles', %s)), '{}'), tine_own) FROM (SELECT %s::jsonb) own (tine_own))",
		removals, lineage.Extras(l.Theirs.Table, row))
}

// LandingExtras is that of the source's entry o.
func (l *landing) LandingExtras() string { return l.SettlingExtras("o", render("settled removals", l)) }

// hasUnreturned reports whether a landing cancels entries that main does not bring back.
func (tx *transaction) hasUnreturned(ctx context.Context, l *landing) (bool, error) {
	if !l.Cancels() {
		return false, nil
	}
	return ask.One[bool](ctx, tx.conn, "SELECT EXISTS ("+render("unreturned", l)+")")
}

// IsCancelled is SQL for whether the target's entry v arrives again, as main's.
func (l *landing) IsCancelled() string {
	after := l.mainHad.Union(l.mainTook)
	return fmt.Sprintf("%s AND NOT %s", l.HasEntry(lineage.Writes(after)), l.HasEntry(lineage.Writes(after.Without(l.mainTook))))
}

// Smuggled are the writes that Since leaves out, and that main took in those of its own which the merge brings.
func (l *landing) Smuggled() lineage.Writes {
	return lineage.Writes(l.mainTook.Shared(l.withheld).Without(l.declined))
}

// Unwanted are those that main took in the same way, and that the target has left out or given back.
func (l *landing) Unwanted() lineage.Writes { return lineage.Writes(l.mainTook.Shared(l.declined)) }

// recordWriters stores whose entries a landing has brought to a ledger of main's. A receipt does not say which tables its writes are in.
func (tx *transaction) recordWriters(ctx context.Context, l *landing) error {
	if !tx.target.IsMainNow() || len(l.Theirs.Key) > 0 || l.changes == 0 || l.whole || l.Undo != nil {
		return nil
	}
	return tx.exec(ctx, []string{render("record a ledger's writers", l)})
}

// outlastsCancellations reports whether the source's writes to a table that the target has dropped or rebuilt are more than main's copies of the target's own.
// They can be so even if it wrote nothing on balance: main may have removed a row that it took from the target.
func (tx *transaction) outlastsCancellations(ctx context.Context, ours *schema.Table, wrote bool) (bool, error) {
	had := schema.Counterpart(tx.agreed.Tables, ours)
	l := newLanding(tx.plan, ours, nil, lineage.Table{Table: had, Layers: tx.target})
	query := "ours"
	if !l.Cancels() || !ddl.Related(had, ours) || wrote && ddl.Altered(had, ours) {
		return wrote, nil
	} else if ddl.Altered(had, ours) {
		query = "cancellations"
	}
	return ask.One[bool](ctx, tx.conn, "SELECT EXISTS ("+render(query, l)+")")
}
