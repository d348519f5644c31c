package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Each time that a branch fills a materialized view, the rows go in a new table of the branch's own.

// functionAliases counts those of each function WITH ORDINALITY, and each ROWS FROM of several. If one has gained
// columns, a copy that is made from the view's text has more, and means something else.
func functionAliases(view *schema.View) (counts []int) {
	_ = syntax.Attempt(func() { // a branch cannot run a text that it cannot parse
		syntax.Inspect(syntax.Parse(view.Definition), func(n *pg.Node) bool {
			if f := n.GetRangeFunction(); f.GetOrdinality() || len(f.GetFunctions()) > 1 {
				counts = append(counts, len(f.GetAlias().GetColnames()))
			}
			return true
		})
	})
	return counts
}

func (e *evolution) evolveView(ctx context.Context, next, original, before, after *schema.View) error {
	switch {
	case original != nil && !slices.Equal(functionAliases(original), functionAliases(before)):
		refusal := refuse("changing or refreshing view %q, whose function WITH ORDINALITY or in ROWS FROM has gained columns, is not supported", original.Name.Name)
		refusal.Hint = "Drop the view, and make it again."
		return refusal
	case next.Kind == "v":
		return nil
	case original != nil && !slices.Equal(original.Columns, next.Columns):
		return refuse("renaming a column of a materialized view is not supported")
	case original != nil && after.OID != e.trial.refreshed:
		next.Rows, next.Unfilled = original.Rows, original.Unfilled
		if next.Rows != nil && !e.renames {
			e.validate(before.Layout, after.Layout, false)
		}
		return nil
	case !e.withData:
		next.Unfilled = true
		return nil
	}
	next.Rows = &schema.Table{Object: schema.Object{Name: next.Name, OID: next.OID}, Columns: slices.Clone(next.Layout.Columns), Indexes: next.Layout.Indexes}
	for i := range next.Rows.Columns {
		e.bindType(&next.Rows.Columns[i])
	}
	e.fills = append(e.fills, next)
	return e.createSideTable(ctx, next.Rows)
}

// fillView adds a view's table to a transition, and returns the step that fills it.
func (e *evolution) fillView(catalog *schema.Catalog, view *schema.View) Step {
	table := *view.Rows
	table.Name.Name, table.OID = fmt.Sprint("filled ", table.ID), 1
	catalog.Tables = append(catalog.Tables, &table)
	return Step{SQL: fmt.Sprintf("INSERT INTO %s SELECT * FROM (%s) query", table.SQL(), view.Definition), Counts: e.trial.refreshed == 0, Fills: view}
}

// refreshed reports whether a branch has filled or emptied a materialized view between two of its generations.
func refreshed(earlier, later *schema.View) bool {
	id := func(v *schema.View) int64 {
		if v.Rows != nil && v.Rows.Private {
			return cmp.Or(v.Rows.Family, v.Rows.ID) // for a merge's copy, that of the rows which it copied
		}
		return cmp.Or(v.Rows, &schema.Table{}).ID
	}
	return id(earlier) != id(later) || earlier.Unfilled != later.Unfilled
}

// Refreshed returns the materialized views of merged that the source has filled or emptied, each after those that it reads.
// No description shows that of the ones in refilled.
func (m *Merge) Refreshed(merged *schema.Catalog, refilled []*schema.View) (views []*schema.View) {
	for _, o := range inOrder(appendAll(nil, merged.Views)) {
		view := o.(*schema.View)
		ours := schema.Counterpart(refilled, view)
		if ours != nil && slices.Equal(ours.Columns, view.Columns) ||
			view == schema.Counterpart(m.Ours.Views, view) && refreshed(cmp.Or(schema.Counterpart(m.Base.Views, view), &schema.View{}), view) {
			views = append(views, view)
		}
	}
	return views
}

// KeepsRefresh reports whether the target, a branch, keeps its rows of a view that the source has refreshed.
// If it has refreshed that too, only a choice decides. So it is if it has inherited a refresh of main's, which inherited then identifies.
func (m *Merge) KeepsRefresh(view *schema.View, inherited string) bool {
	base, ours, theirs := schema.Counterpart(m.Base.Views, view), schema.Counterpart(m.Ours.Views, view), schema.Counterpart(m.Theirs.Views, view)
	if base == nil || theirs == nil {
		return false
	}
	own := (theirs.Rows == nil || theirs.Rows.Private) && refreshed(base, theirs)
	if !own && inherited == "" || !refreshed(ours, theirs) {
		return false
	}
	rows := func(v *schema.View) string {
		return fmt.Sprintf("%s -- with rows %d", define(v), cmp.Or(v.Rows, &schema.Table{}).ID)
	}
	return m.conflict("", "rows of view "+view.Display(), "both sides have refreshed this view", rows(base), rows(ours), rows(theirs)+inherited,
		slices.Equal(theirs.Columns, view.Columns), true) != branch.Ours
}

// Filled returns the materialized views that hold rows, each after those that it reads.
func Filled(catalog *schema.Catalog) (views []*schema.View) {
	for _, o := range inOrder(appendAll(nil, catalog.Views)) {
		if view := o.(*schema.View); view.Kind == "m" && !view.Unfilled {
			views = append(views, view)
		}
	}
	return views
}
