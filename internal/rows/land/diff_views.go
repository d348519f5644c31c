package land

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// refreshedViews returns the materialized views whose rows a merge would replace, or in a comparison those whose rows differ.
// They may be the only copy of what their query once gave.
func (ld *Lander) refreshedViews(ctx context.Context, plan *branch.Merge, base, ours *schema.Catalog) (views []*schema.View, err error) {
	for _, view := range ours.Views {
		earlier := schema.Counterpart(base.Views, view)
		if view.Kind != "m" || earlier == nil {
			continue
		}
		differs := ddl.WasRefreshed(earlier, view)
		alike := view.Rows != nil && earlier.Rows != nil && view.Unfilled == earlier.Unfilled && slices.Equal(view.Columns, earlier.Columns)
		if alike && (plan.Comparing || plan.BringsMain() && !differs) {
			query := "SELECT EXISTS (" + render("difference", compare(plan, view.Rows, earlier.Rows)) + ")"
			if differs, err = ask.One[bool](ctx, ld.Pool, query, 1); err != nil {
				return nil, err
			}
		}
		if differs {
			views = append(views, view)
		}
	}
	return views, nil
}
