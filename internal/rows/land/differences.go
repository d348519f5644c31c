package land

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// The source made its changes, and passed its checks, on the rows that it saw. The merged rows can differ from those in two ways:
// by the target's writes that the source has not seen, and by the source's writes that the target does not get. Since, exclusions
// and choices leave those out, in this merge or an earlier one. A check that trusts what the source saw must ask about both.

// difference is how one of the target's tables differs from what the source saw of it. It is zero if it does not.
type difference struct {
	how      string // ends a conflict's sentence about the table
	identity string // changes with the target's writes
}

var leftOut = difference{"the target lacks changes that the source had made to it, which are left out", "left out"}

// differs reports whether there is one.
func (ck *checker) differs(ctx context.Context, theirs *schema.Table) (bool, error) {
	if wrote, err := ck.targetWrote(ctx, theirs); err != nil || wrote {
		return wrote, err
	}
	return ck.leavesOut(ctx, theirs)
}

// difference describes it.
func (ck *checker) difference(ctx context.Context, theirs *schema.Table) (difference, error) {
	if write, err := ck.targetWrite(ctx, theirs); err != nil || write != "" {
		return difference{"the target has written to it", write}, err
	}
	if leaves, err := ck.leavesOut(ctx, theirs); err != nil || !leaves {
		return difference{}, err
	}
	return leftOut, nil
}

// leavesOut reports whether this merge or an earlier one leaves out any of the source's writes to a table.
func (ck *checker) leavesOut(ctx context.Context, table *schema.Table) (bool, error) {
	if ck.nowLeavesOut(table) {
		return true, nil
	}
	all, err := ck.omissions(ctx, table)
	return len(all) > 0, err
}

// nowLeavesOut reports whether this merge's own exclusions or choices do.
func (ck *checker) nowLeavesOut(table *schema.Table) bool {
	skips := func(l *landing) bool {
		return l.Theirs.Serial() == table.Serial() && (len(l.Skipped) > 0 || l.Declined)
	}
	return slices.Contains(ck.omitted, branch.RowsOf(table.Serial())) || slices.ContainsFunc(ck.landings, skips)
}

// omission is some of the source's writes to a table that Since or an earlier merge leaves out.
type omission struct {
	rows  lineage.Table // has them
	keys  string        // a query for their keys, unless they have replaced the whole table
	since bool          // Since does
}

// omissions returns those of a table.
func (ck *checker) omissions(ctx context.Context, table *schema.Table) ([]omission, error) {
	serial := table.Serial()
	if all, known := ck.omits[serial]; known {
		return all, nil
	}
	plan, pasts := ck.plan, newTablePasts(ck.plan, serial, true)
	had := plan.Offered.Union(plan.Theirs.Of(branch.RowsOf(serial)))
	var all []omission
	search := func(in *schema.Table, layers lineage.Layers, had branch.Stretches, since bool) (err error) {
		if in == nil {
			return nil
		}
		found, holds := omission{rows: lineage.Table{Table: in, Layers: layers}, since: since}, true
		// A large TRUNCATE, or a rewrite, begins a new table and leaves no versions of what went.
		theirs := schema.Counterpart(ck.found.Tables, in)
		if theirs == nil || ddl.Related(in, theirs) || !in.Private && pasts.withheld.Of(branch.Main) == nil {
			l := newLanding(plan, in, nil, lineage.Table{Table: in})
			l.offerBeyond(layers, had)
			l.asIs = true
			found.keys = render("ours", l)
			holds, err = ask.One[bool](ctx, ck.conn, "SELECT EXISTS ("+found.keys+")")
		}
		if holds {
			all = append(all, found)
		}
		return err
	}
	if ck.since != nil {
		if err := search(schema.Counterpart(ck.since.Tables, table), lineage.At(*plan.Since), had, true); err != nil {
			return nil, err
		}
	}
	if plan.Undo == nil && pasts.declined != nil {
		source := lineage.Of(plan.Source, plan.Layers[0])
		rest := had.Union(plan.Known.Stretches(), source.Stretches()).Without(pasts.declined)
		// The source may have dropped the table since, or some of its columns.
		earlier, now := cmp.Or(schema.Counterpart(ck.base.Tables, table), schema.Counterpart(ck.agreed.Tables, table)), schema.Counterpart(ck.ours.Tables, table)
		if err := search(cmp.Or(earlier, now), source, rest, false); err != nil {
			return nil, err
		}
		if earlier != nil && now != nil && now.ID != earlier.ID {
			if err := search(now, source, rest, false); err != nil {
				return nil, err
			}
		}
	}
	ck.omits[serial] = all
	return all, nil
}

// targetWrite identifies the target's changes to a table's rows that the source has not seen, if there are any.
func (tx *transaction) targetWrite(ctx context.Context, theirs *schema.Table) (string, error) {
	if wrote, err := tx.targetWrote(ctx, theirs); err != nil || !wrote {
		return "", err
	}
	state, err := ask.One[string](ctx, tx.conn, render("target's state", newLanding(tx.plan, theirs, nil, lineage.Table{Table: theirs, Layers: tx.target})))
	return fmt.Sprint(state, "/", theirs.ID), err
}

// targetWrote reports whether there are.
func (tx *transaction) targetWrote(ctx context.Context, theirs *schema.Table) (bool, error) {
	l := newLanding(tx.plan, theirs, nil, lineage.Table{Table: theirs, Layers: tx.target})
	wrote, err := ask.One[bool](ctx, tx.conn, "SELECT EXISTS ("+render("target writes", l)+")")
	base, agreed := schema.Counterpart(tx.left.Tables, theirs), schema.Counterpart(tx.agreed.Tables, theirs)
	if (tx.target.IsMainNow() || l.Unknown().HasMain()) && base != nil && base.ID != theirs.ID && (len(theirs.Key) == 0 || agreed == nil || !theirs.Continues(agreed)) {
		wrote = true // its history does not reach back far enough to tell
	}
	if l.missed != nil && agreed != nil && (!ddl.Related(agreed, theirs) || len(theirs.Key) == 0 && !theirs.Private && begunAnew(theirs, agreed)) {
		wrote = true // so it is if the source has left out a rewrite
	}
	if err != nil || !wrote || !tx.target.IsMainNow() || len(theirs.Key) > 0 || len(tx.agreement.rowsAt(theirs)) == 1 || agreed == nil || ddl.Altered(agreed, theirs) {
		return wrote, err
	}
	// Main's ledger does not say which entries the source's own merges made, so only the rows can tell.
	return ask.One[bool](ctx, tx.conn, render("ledgers differ", []lineage.Table{{Table: agreed, Layers: tx.agreement.rowsAt(agreed)}, {Table: theirs, Layers: tx.target}}))
}
