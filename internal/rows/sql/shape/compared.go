package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Main's plan for one value may be a bad one for another: a column's commonest value may be in most rows, and a range may be
// narrow or wide. So a Question lists the values that decide, and advice is kept only for others that select about as many rows.

// A Comparison is what one use of a table says of an indexed column. A Value with no Param and no Constant is missing.
type Comparison struct {
	Table     *schema.Table
	Column    *schema.Column
	Equals    []Value // one of these
	Low, High Value
}

// comparisons leaves out the equalities that leave at most one row for each value.
func (p *planner) comparisons() (found []Comparison) {
	for _, u := range p.used {
		if u.table.Private || p.plan.Reads[u.item].Key != nil {
			continue
		}
		terms := syntax.Conjuncts(u.query.WhereClause)
		for _, n := range syntax.Joins(u.query.FromClause...) {
			terms = append(terms, syntax.Conjuncts(n.GetJoinExpr().Quals)...)
		}
		src, first := &analysis.Source{Alias: syntax.AliasOf(u.relation), Table: u.table}, len(found)
		for _, term := range terms {
			e := term.GetAExpr()
			c := src.ColumnOf(e.GetLexpr(), nil)
			if c == nil || c.Extra || isArray(c) || p.Bound.Of(e.Lexpr).From != src.Alias || !isIndexed(u.table, c) {
				continue
			}
			at := slices.IndexFunc(found[first:], func(other Comparison) bool { return other.Column == c })
			if at < 0 {
				at, found = len(found)-first, append(found, Comparison{Table: u.table, Column: c})
			}
			found[first+at].add(e)
		}
	}
	return slices.DeleteFunc(found, func(c Comparison) bool { return c.Equals == nil && c.Low == Value{} && c.High == Value{} })
}

func (c *Comparison) add(e *pg.A_Expr) {
	values := []*pg.Node{e.Rexpr}
	if list := e.Rexpr.GetList(); list != nil {
		values = list.Items
	}
	var given []Value
	for _, n := range values {
		if cast := n.GetTypeCast(); cast != nil {
			n = cast.Arg
		}
		v, ok := bareValue(n)
		if !ok {
			return
		}
		given = append(given, v)
	}
	switch operator := syntax.Qualified(e.Name).Name; {
	case e.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN:
		c.Low, c.High = given[0], given[1]
	case e.Kind != pg.A_Expr_Kind_AEXPR_OP && e.Kind != pg.A_Expr_Kind_AEXPR_IN:
	case operator == "=" && !c.unique():
		c.Equals = given
	case operator == ">", operator == ">=":
		c.Low = given[0]
	case operator == "<", operator == "<=":
		c.High = given[0]
	}
}

func (c *Comparison) unique() bool {
	return slices.ContainsFunc(c.Table.Indexes, func(index schema.Index) bool {
		return index.Unique && index.Predicate == "" && len(index.Keys) == 1 && index.Keys[0].Column == c.Column.Name
	})
}
