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
	condition, columns := p.onFields(src, term, "u")
	if columns == nil || slices.ContainsFunc(columns, func(c *schema.Column) bool { return c.Extra }) {
		return nil
	}
	return []views.Search{{Condition: condition, Expression: key.Expression, Columns: columns}}
}

// onFields translates a term for a row of the layers, and lists the columns that it names. It gives none if one is another table's.
func (p *planner) onFields(src *analysis.Source, term *pg.Node, row string) (_ string, columns []*schema.Column) {
	condition, own := p.Twin(term), true
	syntax.Inspect(condition, func(n *pg.Node) bool {
		if reference := n.GetColumnRef(); reference != nil {
			c := src.Table.Column(syntax.Qualified(reference.Fields).Name)
			own = own && p.Bound.Of(n).From == src.Alias && c != nil
			if own {
				columns, n.Node = append(columns, c), syntax.Column(row, c.Field).Node
			}
		}
		return true
	})
	if !own {
		return "", nil
	}
	p.Translate(condition)
	return syntax.DeparseExpression(condition), columns
}
