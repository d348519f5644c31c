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

// A branch's REFRESH gives a materialized view new side tables, and so is a change to its schema. Main's leaves only history.

// findRefilled notes the views whose rows the merge must bring or take back, although the schemas may not say so.
func (of *offer) findRefilled(ctx context.Context) (err error) {
	for _, view := range of.ours.Views {
		agreed := schema.Counterpart(of.agreed.Views, view)
		if view.Rows == nil || agreed == nil || agreed.Rows == nil || of.plan.Undo == nil && (of.target.IsMainNow() || !of.plan.BringsMain()) {
			continue
		}
		var refilled bool
		switch main := newLanding(of.plan, view.Rows, nil, lineage.Table{Table: view.Rows}).OnMain(); {
		case of.plan.Undo != nil && of.target.IsMainNow():
			refilled, err = ask.One[bool](ctx, of.Pool, "SELECT EXISTS (SELECT "+render("undone writes", newLanding(of.plan, agreed.Rows, nil, lineage.Table{Table: agreed.Rows}))+")")
		case of.plan.Undo != nil || view.Rows.Private:
			refilled = view.Rows.ID != agreed.Rows.ID
		case main.HasMain():
			refilled, err = ask.One[bool](ctx, of.Pool, "SELECT EXISTS ("+render("main's keys", main)+")")
		}
		if err != nil {
			return err
		} else if refilled {
			of.refilled = append(of.refilled, view)
		}
	}
	return nil
}

// fillViews gives the target the rows of each materialized view that the source has refreshed, and leaves it its own of the others.
func (tx *transaction) fillViews(ctx context.Context, m *ddl.Merge, merged *schema.Catalog) error {
	refreshed := m.Refreshed(merged, tx.refilled)
	for i, view := range merged.Views {
		theirs, filled := schema.Counterpart(tx.found.Views, view), *view
		brings := slices.Contains(refreshed, view)
		if brings {
			inherited, err := tx.inheritedRefresh(ctx, theirs)
			if err != nil {
				return err
			}
			brings = !m.KeepsRefresh(view, inherited)
		}
		switch {
		case brings:
			if ours := schema.Counterpart(tx.refilled, view); ours != nil {
				filled.Rows, filled.Unfilled = ours.Rows, false
			}
			if err := tx.fillView(ctx, &filled, theirs); err != nil {
				return err
			}
		case view.Kind == "m" && theirs != nil && theirs != view && slices.Equal(theirs.Columns, view.Columns) && rowsID(theirs) != rowsID(view):
			filled.Rows, filled.Unfilled = theirs.Rows, theirs.Unfilled
		default:
			continue
		}
		if filled.Rows != nil {
			rows := *filled.Rows
			rows.Name, rows.OID, filled.Rows = view.Name, view.OID, &rows
		}
		merged.Views[i] = &filled
	}
	return nil
}

// inheritedRefresh identifies the rows that the target has from main in a view, if they are not those that the source has seen. The view may be nil.
func (tx *transaction) inheritedRefresh(ctx context.Context, theirs *schema.View) (string, error) {
	if rowsID(theirs) == 0 || theirs.Rows.Private || tx.plan.Undo != nil {
		return "", nil
	}
	rows := lineage.Table{Table: theirs.Rows, Layers: tx.target}
	state, err := ask.One[string](ctx, tx.conn, render("target's state", newLanding(tx.plan, theirs.Rows, nil, rows)))
	if err != nil || cmp.Or(state, "0") == "0" && rowsID(schema.Counterpart(tx.left.Views, theirs)) == rows.ID {
		return "", err
	}
	// The source's own merge has refreshed the view too, and mostly to the rows that the source had.
	if agreed := schema.Counterpart(tx.agreed.Views, theirs); rowsID(agreed) != 0 {
		had := lineage.Table{Table: agreed.Rows, Layers: tx.agreement.rowsAt(agreed.Rows)}
		if differ, err := ask.One[bool](ctx, tx.conn, render("ledgers differ", []lineage.Table{had, rows})); err != nil || !differ {
			return "", err
		}
	}
	return ", in state " + cmp.Or(state, "0"), nil
}

// fillView writes a view's rows to the target, in new side tables if they are main's. The target still has those that a revert brings back.
func (tx *transaction) fillView(ctx context.Context, view, theirs *schema.View) (err error) {
	source := view.Rows
	if source == nil || tx.plan.Undo != nil || source.Private && rowsID(theirs) == source.ID {
		return nil
	}
	if !source.Private {
		if view.Rows, err = tx.makeCopy(ctx, source, source); err != nil {
			return err
		}
		view.Rows.Family = source.ID
	}
	l := newLanding(tx.plan, source, nil, lineage.Table{Table: view.Rows, Layers: tx.target})
	l.copyWhole(tx.plan)
	return tx.exec(ctx, []string{render("clear versions", l), render("write versions", l)})
}

// rowsID identifies the side tables of a view, which may be nil. It is zero if there are none.
func rowsID(view *schema.View) int64 {
	if view == nil || view.Rows == nil {
		return 0
	}
	return view.Rows.ID
}

// validateViews holds the rows of each materialized view, which are all one side's, to the unique indexes that only the other side had.
func (ck *checker) validateViews(ctx context.Context) error {
	for _, view := range ck.theirs.Views {
		ours, theirs := schema.Counterpart(ck.ours.Views, view), schema.Counterpart(ck.found.Views, view)
		if view.Rows == nil || view.Layout == nil || view.Unfilled || ours == nil || theirs == nil || ours.Layout == nil || theirs.Layout == nil {
			continue
		}
		filler := theirs
		if rowsID(view) != rowsID(theirs) {
			filler = ours
		}
		if err := ck.validateView(ctx, view, filler.Layout.Indexes, rowsID(ours) == rowsID(theirs) && filler == theirs); err != nil {
			return ck.report(branch.Schema, err)
		}
	}
	return nil
}

// validateView does that for one, whose rows have passed some indexes. If shared, both sides keep them in the same side tables.
func (ck *checker) validateView(ctx context.Context, view *schema.View, passed []schema.Index, shared bool) error {
	before := *view.Layout
	before.Indexes = passed
	rows := "(" + render("plain rows", lineage.Table{Table: view.Rows, Layers: ck.target}) + ")"
	queries := ddl.Validations(ck.theirs, &before, view.Layout, func(schema.Name) string { return rows })
	if len(queries) == 0 {
		return nil
	}
	if shared {
		if differs, err := ck.anyDiffers(ctx, map[*schema.Table]bool{view.Rows: true}); err != nil || !differs {
			return err
		}
	}
	for i, step := range ddl.Validations(ck.theirs, &before, view.Layout, schema.Name.SQL) {
		if step.Fail == nil {
			continue
		}
		if pure, err := ddl.Pure(ctx, ck.conn, ck.theirs, step.SQL); err != nil {
			return err
		} else if !pure {
			return branch.ErrUnsupported.Withf("the branches differ in the rows of %s, and a unique index on it calls a function that a merge between branches cannot run; drop the index, and make it again after the merge", view.Display())
		}
		if broken, err := ck.evaluate(ctx, "SELECT '', '', NULL::json WHERE EXISTS ("+ddl.Realize(ck.theirs, queries[i].SQL)+")"); err != nil {
			return err
		} else if len(broken) > 0 {
			return step.Fail
		}
	}
	return nil
}
