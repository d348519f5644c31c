package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// searches returns the conditions on a table that one of main's indexes on an expression can answer, although
// they are guarded. They are translated, and name the table's columns as the layers do.
func (p *planner) searches(src *analysis.Source, where *pg.Node) (found []views.Search) {
	if src.Table.Private {
		return nil
	}
	for _, index := range src.Table.Indexes {
		for _, key := range index.Keys {
			if key.Column != "" || index.Predicate != "" {
				continue
			}
			expression, bound := p.BindOver(src.Table, key.Expression)
			for _, term := range syntax.Conjuncts(where) {
				if slices.Contains(src.Terms, term) && p.Guards.Searches(term, expression, bound) {
					found = append(found, p.search(src, term, key)...)
				}
			}
		}
	}
	return found
}

// search returns nothing if the term names a column that is another table's, or that main does not store as it is.
func (p *planner) search(src *analysis.Source, term *pg.Node, key schema.IndexKey) []views.Search {
	search, condition, stored := views.Search{Expression: key.Expression}, p.Twin(term), true
	syntax.Inspect(condition, func(n *pg.Node) bool {
		if reference := n.GetColumnRef(); reference != nil {
			c := src.Table.Column(syntax.Qualified(reference.Fields).Name)
			stored = stored && p.Bound.Of(n).From == src.Alias && c != nil && !c.Extra
			if stored {
				search.Columns, n.Node = append(search.Columns, c), syntax.Column("u", c.Field).Node
			}
		}
		return true
	})
	if !stored {
		return nil
	}
	p.Translate(condition)
	search.Condition = syntax.DeparseExpression(condition)
	return []views.Search{search}
}
