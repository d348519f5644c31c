package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// scans plans a query that no index narrows, at all its levels, and reports whether it has. Without a survey it only lists the tables.
func (p *planner) scans(s *pg.SelectStmt, params int) bool {
	sources := p.scanned(s)
	if len(sources) == 0 {
		return false
	}
	var tables []*schema.Table
	mode := "plain"
	reads := map[*pg.Node]views.Read{}
	for _, src := range sources {
		if !slices.Contains(tables, src.Table) {
			tables = append(tables, src.Table)
		}
		if p.Form.Scans[src.Table] != views.Untouched && !src.Table.Private {
			mode = "layered"
		}
		if form := p.Form.Scans[src.Table].For(src.Table); form != 0 {
			reads[src.Item] = views.Read{Params: params, Scan: form}
		}
	}
	if p.Form.Scans == nil {
		p.plan.Scanned = tables
		return false
	}
	if mode == "layered" {
		p.correctJoins(s)
	}
	p.plan.Reads, p.plan.Params, p.plan.ScanMode = reads, params, mode
	p.plan.gate(&s.WhereClause, views.Read{Params: params, Mark: p.mark(), Scan: views.Joined}, tables...)
	return true
}

// scanned returns the tables of a query and its subqueries, unless it may need only a few of their rows.
func (p *planner) scanned(top *pg.SelectStmt) (sources []*analysis.Source) {
	narrow := p.Serializable || len(top.FromClause) == 0
	groups := syntax.Contains(syntax.SelectNode(top), func(n *pg.Node) bool { return len(n.GetSelectStmt().GetGroupClause()) > 0 })
	var level func(s *pg.SelectStmt)
	level = func(s *pg.SelectStmt) {
		if s.Larg != nil {
			level(s.Larg)
			level(s.Rarg)
		}
		narrow = narrow || len(s.LockingClause) > 0
		for _, item := range syntax.Leaves(s.FromClause...) {
			src := &analysis.Source{Item: item, Alias: syntax.NameOf(item), Table: p.Bound.Of(item).Table}
			if narrow || src.Table == nil || src.Table.Inherited || !item.GetRangeVar().GetInh() || analysis.UsesWholeRow(s, src.Alias) {
				continue
			}
			if p.Find(schema.Name{Schema: item.GetRangeVar().Schemaname, Name: item.GetRangeVar().Relname}).Partition == nil {
				sources, narrow = append(sources, src), p.narrows(s, src, groups)
			}
		}
	}
	syntax.Inspect(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: top}}, func(n *pg.Node) bool {
		if s := n.GetSelectStmt(); s != nil {
			level(s)
		} else if cte := n.GetCommonTableExpr(); cte != nil && cte.Ctequery.GetSelectStmt() == nil {
			narrow = true // it writes
		}
		return !narrow
	})
	return map[bool][]*analysis.Source{false: sources}[narrow]
}

// narrows reports whether an index may leave a query few of a table's rows. A range that is to be grouped is taken to have many.
func (p *planner) narrows(s *pg.SelectStmt, src *analysis.Source, groups bool) bool {
	terms := syntax.Conjuncts(s.WhereClause)
	for _, n := range syntax.Joins(s.FromClause...) {
		terms = append(terms, syntax.Conjuncts(n.GetJoinExpr().Quals)...)
	}
	for _, term := range terms {
		if !syntax.Contains(term, func(n *pg.Node) bool {
			return n.GetColumnRef() != nil && p.Bound.Of(n).From != src.Alias || n.GetSubLink() != nil
		}) {
			src.Terms = append(src.Terms, term)
		}
	}
	own := &pg.SelectStmt{WhereClause: syntax.And(src.Terms...), TargetList: s.TargetList}
	if len(s.FromClause) > 1 || len(syntax.Joins(s.FromClause...)) > 0 {
		own.TargetList = nil // whose min or max an index would serve
	}
	if src.Indexed(src.Listed([]*analysis.Source{src})) || !groups && src.MayUseIndex(own) {
		return true
	}
	if !p.stopsEarly(s) {
		return false
	}
	return len(s.SortClause) == 0 || s.SortClause[0].GetSortBy().Node.GetColumnRef() == nil ||
		src.MayUseIndex(&pg.SelectStmt{HavingClause: s.SortClause[0]})
}
