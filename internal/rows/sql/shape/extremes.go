package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// spellExtremes gives a query that has no aggregate but min and max of indexed columns just the first row in the order of each.
func (p *planner) spellExtremes(s *pg.SelectStmt) {
	orders := p.extremes(s)
	if orders == nil {
		return
	}
	var firsts *pg.SelectStmt
	for _, by := range orders {
		first := syntax.Parse("SELECT * FROM t ORDER BY 1 LIMIT 1").GetSelectStmt()
		first.FromClause[0], first.SortClause[0] = syntax.Clone(s.FromClause[0]), syntax.Clone(by)
		first.WhereClause = syntax.Expression("$1 IS DISTINCT FROM NULL", syntax.Clone(by.GetSortBy().Node))
		if s.WhereClause != nil {
			first.WhereClause = syntax.And(syntax.Clone(s.WhereClause), first.WhereClause)
		}
		if firsts != nil {
			first = &pg.SelectStmt{Op: pg.SetOperation_SETOP_UNION, All: true, Larg: firsts, Rarg: first, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
		}
		firsts = first
	}
	s.FromClause[0], s.WhereClause = syntax.Subquery(syntax.SelectNode(firsts), &pg.Alias{Aliasname: syntax.NameOf(s.FromClause[0])}), nil
}

// mostExtremes bounds the copies of one condition.
const mostExtremes = 8

// extremes returns the order in which each aggregate of a query finds its value first, or nil unless all are of that kind.
func (p *planner) extremes(s *pg.SelectStmt) (orders []*pg.Node) {
	if len(s.FromClause) != 1 || len(s.GroupClause)+len(s.SortClause)+len(s.DistinctClause)+len(s.LockingClause)+len(s.WindowClause) > 0 || s.HavingClause != nil {
		return nil
	}
	item := s.FromClause[0]
	src := &analysis.Source{Item: item, Alias: syntax.NameOf(item), Table: p.Bound.Of(item).Table}
	if src.Table == nil || len(item.GetRangeVar().GetAlias().GetColnames()) > 0 || s.WhereClause != nil && p.Guards.Volatile(s.WhereClause) {
		return nil
	}
	plain := true
	syntax.Inspect(pg.MakeListNode(s.TargetList), func(n *pg.Node) bool {
		if column, direction := p.extreme(n); column != nil {
			c := src.ColumnOf(column, nil)
			plain = plain && c != nil && !p.Bound.Of(column).Outer && isIndexed(src.Table, c)
			orders = append(orders, pg.MakeSortByNode(column, direction, pg.SortByNulls_SORTBY_NULLS_DEFAULT, -1))
			return false
		}
		// A parameter takes its type from its first use, and the condition moves ahead of these.
		plain = plain && n.GetFuncCall() == nil && n.GetSubLink() == nil && n.GetJsonArrayAgg() == nil && n.GetJsonObjectAgg() == nil && n.GetParamRef() == nil
		return true
	})
	if !plain || len(orders) > mostExtremes || len(orders) > 1 && syntax.Contains(s.WhereClause, func(n *pg.Node) bool { return n.GetSubLink() != nil }) {
		return nil
	}
	return orders
}

func isIndexed(table *schema.Table, c *schema.Column) bool {
	return slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
		return index.Method == "btree" && slices.ContainsFunc(index.Keys, func(key schema.IndexKey) bool { return key.Column == c.Name })
	})
}

// extreme returns the argument of a call of PostgreSQL's min or max, and the order in which its result comes first.
func (p *planner) extreme(n *pg.Node) (argument *pg.Node, direction pg.SortByDir) {
	call, runs := n.GetFuncCall(), p.Bound.Of(n).Runs
	if call == nil || len(runs) != 1 || runs[0].Schema != "pg_catalog" || runs[0].Users || len(call.Args) != 1 || len(call.AggOrder) > 0 ||
		call.AggFilter != nil || call.Over != nil || len(p.Bound.Of(call.Args[0]).Casts) > 0 {
		return nil, 0
	}
	direction = map[string]pg.SortByDir{"min": pg.SortByDir_SORTBY_ASC, "max": pg.SortByDir_SORTBY_DESC}[runs[0].Name.Name]
	if direction == 0 || p.Bound.Of(call.Args[0]).Wanted != p.Bound.Of(call.Args[0]).Type { // another type may have another order
		return nil, 0
	}
	return call.Args[0], direction
}
