package ddl

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Refreshes returns a change for each materialized view whose rows are replaced, unless its definition is among the listed ones.
func Refreshes(views []*schema.View, listed []branch.Change) (changes []branch.Change) {
	for _, view := range views {
		label := objects[*schema.View]("view", nil).label(view)
		if !slices.ContainsFunc(listed, func(c branch.Change) bool { return c.Table == "" && c.Key == label }) {
			changes = append(changes, branch.Change{
				Store: branch.Schema, Op: branch.Modified, Key: label, Before: document(define(view)), After: document(Refresh(view)),
			})
		}
	}
	return changes
}

// Refresh returns the statement that fills or empties a materialized view.
func Refresh(view *schema.View) string {
	if view.Unfilled {
		return "REFRESH MATERIALIZED VIEW " + view.SQL() + " WITH NO DATA"
	}
	return "REFRESH MATERIALIZED VIEW " + view.SQL()
}

// WasRefreshed reports whether two descriptions of a view show a refresh. One of main's leaves only history.
func WasRefreshed(earlier, later *schema.View) bool { return refreshed(earlier, later) }
