package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/views"
)

// mayScan reports whether a statement can take the forms of a survey: it only reads, and has a place for one gate.
func (p *planner) mayScan(statement *pg.Node) bool {
	s := statement.GetSelectStmt()
	return s != nil && !p.Serializable && len(s.FromClause) > 0 && !MayFoldAway(s) && syntax.CountParams(statement) <= maxParams &&
		!slices.ContainsFunc(p.used, func(u use) bool { return u.item == nil }) &&
		!syntax.Contains(statement, func(n *pg.Node) bool { return n.GetLockingClause() != nil || n.GetInsertStmt() != nil })
}

// mayBeAppended reports whether the rows that main's plan counts may be those that main has appended since the cut. A survey would
// count them too, where a search within the cut's end passes over none. A range that is grouped is taken for a report on many rows.
func (p *planner) mayBeAppended(statement *pg.Node) bool {
	groups := syntax.Contains(statement, func(n *pg.Node) bool { return len(n.GetSelectStmt().GetGroupClause()) > 0 })
	return !groups && slices.ContainsFunc(p.used, func(u use) bool { return p.appendedIn(u) != nil })
}

// scans plans a query that reads many rows, at all its levels.
func (p *planner) scans(statement *pg.Node) {
	s, params := statement.GetSelectStmt(), syntax.CountParams(statement)
	p.plan.Reads, p.plan.Params, p.plan.ScanMode = map[*pg.Node]views.Read{}, params, "plain"
	for _, u := range p.used {
		if p.Form.Scans[u.table] != views.Untouched && !u.table.Private {
			p.plan.ScanMode = "layered"
		}
		read := views.Read{Scan: p.Form.Scans[u.table].For(u.table)}
		if read.Scan == 0 {
			continue
		}
		if way, ok := p.ways[u.relation]; ok && read.Scan >= views.Joined && !way.Whole && (!way.Wide || way.Walk != nil) { // that form takes no values from a join, and gives no order
			read = way.read(p.Form.Layers)
		}
		read.Params, read.Dense = params, p.ways[u.relation].Dense
		p.plan.Reads[u.item] = read
	}
	if p.plan.ScanMode == "layered" {
		p.correctJoins(statement)
	}
	p.plan.gate(&s.WhereClause, views.Read{Params: params, Mark: p.mark(), Scan: views.Joined}, tablesOf(p.used)...)
}
