package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

// order returns nil unless the query just takes the first rows of one table, in the order of its columns.
func (t *Translation) order(s *pg.SelectStmt, src *source) *views.Order {
	sources := []*source{src}
	if len(s.SortClause) == 0 || s.LimitOption != pg.LimitOption_LIMIT_OPTION_COUNT || src.table.Private ||
		len(s.GroupClause)+len(s.DistinctClause) > 0 || s.HavingClause != nil ||
		slices.ContainsFunc(s.TargetList, func(n *pg.Node) bool { return t.aggregates(n) || t.returnsSet(n) }) {
		return nil
	}
	// The conditions are copied as they are, so they must need no translating.
	if !t.guards.Safe(s.WhereClause) || contains(s.WhereClause, func(n *pg.Node) bool {
		return n.GetSubLink() != nil || n.GetFuncCall() != nil || n.GetAIndirection() != nil ||
			n.GetColumnRef() != nil && src.columnOf(n, sources) == nil || n.GetTypeCast() != nil && !t.space.environment.HasType(qualified(n.GetTypeCast().TypeName.Names).Name)
	}) {
		return nil
	}
	order := &views.Order{Alias: schema.Quote(src.alias), Where: "true"}
	var by []string
	for i, n := range s.SortClause {
		sort := n.GetSortBy()
		c := src.columnOf(sort.Node, sources)
		if c == nil || len(sort.UseOp) > 0 || len(sort.Node.GetColumnRef().Fields) == 1 && renames(s.TargetList, c.Name) {
			return nil
		}
		if i == 0 {
			order.Column, order.Descending = c, sort.SortbyDir == pg.SortByDir_SORTBY_DESC
		}
		by = append(by, strings.TrimPrefix(deparse(selectNode(&pg.SelectStmt{SortClause: []*pg.Node{n}})), "SELECT ORDER BY "))
	}
	count := &schema.Column{Stored: "bigint"}
	if !order.Column.NeverNull() || order.Column.Extra || !plainValue(s.LimitCount, count) || s.LimitOffset != nil && !plainValue(s.LimitOffset, count) {
		return nil
	}
	order.By, order.Count = strings.Join(by, ", "), "least("+deparseExpression(s.LimitCount)+"::int8, 1::int8 << 61)"
	if s.LimitOffset != nil {
		order.Count = "(" + order.Count + " + least(coalesce(" + deparseExpression(s.LimitOffset) + "::int8, 0), 1::int8 << 61))"
	}
	inspect(pg.MakeListNode(append(conjuncts(s.WhereClause), s.SortClause...)), func(n *pg.Node) bool {
		if c := src.columnOf(n, sources); c != nil && !slices.Contains(order.Columns, c) {
			order.Columns = append(order.Columns, c)
		}
		return true
	})
	if s.WhereClause != nil {
		order.Where = deparseExpression(s.WhereClause)
	}
	return order
}

// renames reports whether a result column has this name and is something else.
func renames(targets []*pg.Node, name string) bool {
	return slices.ContainsFunc(targets, func(n *pg.Node) bool {
		result := n.GetResTarget()
		value := qualified(result.Val.GetColumnRef().GetFields()).Name
		return value != name && (result.Name == name || result.Name == "" && columnName(result.Val) == name)
	})
}
