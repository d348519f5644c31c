package shape

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// appendedIn is appended for a use at any level.
func (p *planner) appendedIn(u use) *schema.Column {
	src, sources := p.sourceOf(u)
	if src.Table != u.table {
		return nil
	}
	return p.appended(src, sources)
}

// appended returns a column whose index the query may read up to its end, and in which it wants no null: see views.Read.
func (p *planner) appended(src *analysis.Source, sources []*analysis.Source) *schema.Column {
	for _, term := range src.Terms {
		e := term.GetAExpr()
		greater, less := e.GetLexpr(), e.GetRexpr()
		switch syntax.Qualified(e.GetName()).Name {
		case ">", ">=":
		case "<", "<=":
			greater, less = less, greater
		default:
			continue
		}
		runs := p.Bound.Of(term).Runs // PostgreSQL's own comparisons reject a null
		builtIn := e.Kind == pg.A_Expr_Kind_AEXPR_OP && len(runs) == 1 && runs[0].Schema == "pg_catalog" && !runs[0].Users && len(p.Bound.Of(greater).Casts) == 0
		fixed := !syntax.Contains(less, func(n *pg.Node) bool { return n.GetColumnRef() != nil })
		if c := src.ColumnOf(greater, sources); c != nil && builtIn && fixed && views.Appended(src.Table, c) {
			return c
		}
	}
	return nil
}
