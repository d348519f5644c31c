package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/views"
)

// searches returns the conditions on a table that one of main's indexes on an expression can answer, although
// they are guarded. They are translated, and name the table's columns as the layers do.
func (t *Translation) searches(src *source, where *pg.Node) (found []views.Search) {
	if src.table.Private {
		return nil
	}
	for _, index := range src.table.Indexes {
		for _, key := range index.Keys {
			if key.Column != "" || index.Predicate != "" {
				continue
			}
			query := parse("SELECT " + key.Expression + " FROM " + src.table.SQL())
			bound := bind.Bind(query, t.nested(nil).scope())
			for _, term := range conjuncts(where) {
				if slices.Contains(src.terms, term) && t.guards.Searches(term, query.GetSelectStmt().TargetList[0].GetResTarget().Val, bound) {
					found = append(found, t.search(src, term, key)...)
				}
			}
		}
	}
	return found
}

// search returns nothing if the term names a column that is another table's, or that main does not store as it is.
func (t *Translation) search(src *source, term *pg.Node, key schema.IndexKey) []views.Search {
	search, condition, stored := views.Search{Expression: key.Expression}, t.twin(term), true
	inspect(condition, func(n *pg.Node) bool {
		if reference := n.GetColumnRef(); reference != nil {
			c := src.table.Column(qualified(reference.Fields).Name)
			stored = stored && t.bound.Of(n).From == src.alias && c != nil && !c.Extra
			if stored {
				search.Columns, n.Node = append(search.Columns, c), column("u", c.Field).Node
			}
		}
		return true
	})
	if !stored {
		return nil
	}
	outer := t.checks
	t.checks = new([]string) // the term itself makes them
	t.walk(condition)
	t.checks = outer
	search.Condition = deparseExpression(condition)
	return []views.Search{search}
}
