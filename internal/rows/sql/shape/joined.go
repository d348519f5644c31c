package shape

// A side index is searched once for a statement, and not for each row of a join. So a join is served by listing first
// the values that the other table can bring, where an index leaves that table few rows.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// longestChain bounds the tables through which values are followed, since each repeats a query.
const longestChain = 3

// joins are the tables of one query, and those through which values are being followed.
type joins struct {
	query   *pg.SelectStmt
	sources []*analysis.Source
	chain   []*analysis.Source
}

func (j joins) through(src *analysis.Source) joins {
	j.chain = append(slices.Clip(j.chain), src)
	return j
}

// optional reports whether a table is on the right of a left join, so that its conditions say nothing of the others' rows.
func (j joins) optional(src *analysis.Source) bool {
	return slices.ContainsFunc(syntax.Joins(j.query.FromClause...), func(n *pg.Node) bool {
		return n.GetJoinExpr().Rarg == src.Item && n.GetJoinExpr().Jointype != pg.JoinType_JOIN_INNER
	})
}

// equated returns the column of another table that c equals in each row of the result that has one of src's, or nil.
func (p *planner) equated(j joins, src, other *analysis.Source, c *schema.Column) *schema.Column {
	terms := src.Terms
	if !j.optional(other) {
		terms = slices.Concat(terms, other.Terms)
	}
	p.Spend(len(terms))
	for _, term := range terms {
		e := term.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(e.Name) != 1 || syntax.Qualified(e.Name).Name != "=" {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			given, runs := other.ColumnOf(sides[1], j.sources), p.Bound.Of(term).Runs
			if given != nil && src.ColumnOf(sides[0], j.sources) == c && analysis.Alike(c, given) && !isArray(c) &&
				p.Guards.Safe(term) && len(runs) == 1 && runs[0].Schema == "pg_catalog" && !runs[0].Users {
				return given
			}
		}
	}
	return nil
}

// joined finds a table that brings few values for a column.
func (p *planner) joined(j joins, src *analysis.Source, c *schema.Column) (_ views.Join, ok bool) {
	j = j.through(src)
	for _, other := range j.sources {
		if c == nil || other.Table == nil || len(j.chain) > longestChain || slices.Contains(j.chain, other) {
			continue
		}
		if given := p.equated(j, src, other, c); given != nil {
			if search := p.narrowed(j, other); search != nil {
				return views.Join{Column: c, Table: other.Table, Given: given, By: *search}, true
			}
		}
	}
	return views.Join{}, false
}

// narrowed returns equalities by which some index, main's or the branch's, leaves a table few rows, or nil.
func (p *planner) narrowed(j joins, src *analysis.Source) *views.Aside {
	_, inherited := p.splitIndexes(src.Table)
	for _, index := range inherited.Indexes {
		if (&analysis.Source{Table: inherited}).Indexed(map[string]*pg.Node{index.Keys[0].Column: src.Item}) {
			if search := p.conditions(j, src, index.Keys[:1]); search.Equates {
				return search
			}
		}
	}
	if search := p.aside(j, src); search != nil && search.Equates {
		return search
	}
	return nil
}
