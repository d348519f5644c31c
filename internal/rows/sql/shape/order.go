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

// asOrdered returns a query for first rows that are enough to answer s, or s itself. A row that is just
// asked for is slow to find once main has rewritten the table, and min and max need the same search.
func (p *planner) asOrdered(s *pg.SelectStmt, src *analysis.Source, limit *pg.Node) *pg.SelectStmt {
	if len(s.SortClause)+len(s.GroupClause)+len(s.DistinctClause) > 0 || s.HavingClause != nil {
		return s
	}
	first := func(column *pg.Node, direction pg.SortByDir, limit, offset *pg.Node) *pg.SelectStmt {
		by := pg.MakeSortByNode(column, direction, pg.SortByNulls_SORTBY_NULLS_DEFAULT, -1)
		return &pg.SelectStmt{WhereClause: s.WhereClause, SortClause: []*pg.Node{by}, LimitCount: limit, LimitOffset: offset, LimitOption: pg.LimitOption_LIMIT_OPTION_COUNT}
	}
	if column, direction := p.extreme(s); column != nil {
		if c := src.ColumnOf(column, nil); c != nil && src.Indexed(map[string]*pg.Node{c.Name: column}) {
			return first(column, direction, syntax.Expression("1"), nil)
		}
	}
	if limit == nil || s.WhereClause != nil || s.LimitOffset != nil || !p.rowByRow(s, src) {
		return s
	}
	return first(syntax.Column(src.Alias, src.Table.Key[0]), pg.SortByDir_SORTBY_ASC, limit, nil)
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

// extreme returns the argument of a query's only aggregate, if that is PostgreSQL's min or max, and the order in which it comes first.
func (p *planner) extreme(s *pg.SelectStmt) (argument *pg.Node, direction pg.SortByDir) {
	var calls []*pg.Node
	other := syntax.Contains(pg.MakeListNode(s.TargetList), func(n *pg.Node) bool {
		if n.GetFuncCall() != nil {
			calls = append(calls, n)
		}
		return n.GetSubLink() != nil || n.GetJsonArrayAgg() != nil || n.GetJsonObjectAgg() != nil
	})
	if other || len(calls) != 1 {
		return nil, 0
	}
	call, runs := calls[0].GetFuncCall(), p.Bound.Of(calls[0]).Runs
	if len(runs) != 1 || runs[0].Schema != "pg_catalog" || runs[0].Users || len(call.Args) != 1 || call.AggFilter != nil || call.Over != nil || len(p.Bound.Of(call.Args[0]).Casts) > 0 {
		return nil, 0
	}
	direction = map[string]pg.SortByDir{"min": pg.SortByDir_SORTBY_ASC, "max": pg.SortByDir_SORTBY_DESC}[runs[0].Name.Name]
	if direction == 0 || p.Bound.Of(call.Args[0]).Wanted != p.Bound.Of(call.Args[0]).Type { // another type may have another order
		return nil, 0
	}
	return call.Args[0], direction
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
	syntax.Inspect(pg.MakeListNode(append(syntax.Conjuncts(s.WhereClause), s.SortClause...)), func(n *pg.Node) bool {
		if c := src.ColumnOf(n, sources); c != nil && !slices.Contains(order.Columns, c) {
			order.Columns = append(order.Columns, c)
		}
		return true
	})
	if s.WhereClause != nil {
		order.Where = syntax.DeparseExpression(s.WhereClause)
	}
	return order
}
