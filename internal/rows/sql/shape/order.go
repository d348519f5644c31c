package shape

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// asOrdered returns a query for the first row that is enough to answer one of a min or a max, or s itself.
func (p *planner) asOrdered(s *pg.SelectStmt) *pg.SelectStmt {
	orders := p.extremes(s)
	if len(orders) != 1 {
		return s
	}
	return &pg.SelectStmt{WhereClause: s.WhereClause, SortClause: orders, LimitCount: syntax.Expression("1"), LimitOption: pg.LimitOption_LIMIT_OPTION_COUNT}
}

// rowByRow reports whether a query makes one result of each row. An aggregate in a subquery is the outer query's if it has only that one's columns.
func (p *planner) rowByRow(s *pg.SelectStmt, src *analysis.Source) bool {
	mayBeOuter := func(n *pg.Node) bool {
		known := p.Bound.Of(n)
		return n.GetColumnRef() != nil && (known.Outer || known.From == "" || known.From == src.Alias)
	}
	aggregatesOuter := func(n *pg.Node) bool {
		isCall := n.GetFuncCall() != nil || n.GetJsonArrayAgg() != nil || n.GetJsonObjectAgg() != nil
		return isCall && p.Aggregates(n) && syntax.Contains(n, mayBeOuter)
	}
	return !slices.ContainsFunc(s.TargetList, func(n *pg.Node) bool {
		return p.Aggregates(n) || p.ReturnsSet(n) || syntax.Contains(n, aggregatesOuter)
	})
}

// order returns nil unless the query just takes the first rows of one table, in the order of its columns.
func (p *planner) order(s *pg.SelectStmt, src *analysis.Source) *views.Order {
	sources := []*analysis.Source{src}
	if len(s.SortClause) == 0 || s.LimitOption != pg.LimitOption_LIMIT_OPTION_COUNT || src.Table.Private ||
		len(s.GroupClause)+len(s.DistinctClause) > 0 || s.HavingClause != nil ||
		!p.rowByRow(s, src) {
		return nil
	}
	// The conditions are copied as they are, so they must need no translating.
	if !p.Guards.Safe(s.WhereClause) || syntax.Contains(s.WhereClause, func(n *pg.Node) bool {
		return n.GetSubLink() != nil || n.GetFuncCall() != nil || n.GetSqlvalueFunction() != nil || n.GetAIndirection() != nil ||
			n.GetColumnRef() != nil && src.ColumnOf(n, sources) == nil || n.GetTypeCast() != nil && !p.HasType(syntax.Qualified(n.GetTypeCast().TypeName.Names).Name)
	}) {
		return nil
	}
	order := &views.Order{Alias: schema.Quote(src.Alias), Where: "true"}
	var by []string
	for i, n := range s.SortClause {
		sort := n.GetSortBy()
		c := src.ColumnOf(sort.Node, sources)
		if c == nil || len(sort.UseOp) > 0 || len(sort.Node.GetColumnRef().Fields) == 1 && syntax.Renames(s.TargetList, c.Name) {
			return nil
		}
		if i == 0 {
			order.Column, order.Descending = c, sort.SortbyDir == pg.SortByDir_SORTBY_DESC
			order.NullsFirst = !c.NeverNull() && (sort.SortbyNulls == pg.SortByNulls_SORTBY_NULLS_FIRST || order.Descending && sort.SortbyNulls != pg.SortByNulls_SORTBY_NULLS_LAST)
			kind := p.TypeOf(c.Stored).Type
			if kind == nil { // such as a type of the user's in C, whose operators are not known
				return nil
			}
			order.Home = cmp.Or(p.OperatorHome("<=", kind, kind), "pg_catalog")
		}
		by = append(by, strings.TrimPrefix(syntax.Deparse(syntax.SelectNode(&pg.SelectStmt{SortClause: []*pg.Node{n}})), "SELECT ORDER BY "))
	}
	count := &schema.Column{Stored: "bigint"}
	if !analysis.PlainValue(s.LimitCount, count) || s.LimitOffset != nil && !analysis.PlainValue(s.LimitOffset, count) {
		return nil
	}
	order.By, order.Count = strings.Join(by, ", "), "least("+syntax.DeparseExpression(s.LimitCount)+"::int8, 1::int8 << 61)"
	if s.LimitOffset != nil {
		order.Count = "(" + order.Count + " + least(coalesce(" + syntax.DeparseExpression(s.LimitOffset) + "::int8, 0), 1::int8 << 61))"
	}
	if s.WhereClause != nil {
		order.Where = syntax.DeparseExpression(s.WhereClause)
	}
	return order
}
