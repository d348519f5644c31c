package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A query can take the lineage as parameters only if it is a client's whole statement. One that belongs to a routine, a cursor,
// PREPARE, COPY or the like follows main's plan too, but through views alone.

// embedded returns the query that a command holds, or one for the source of a MERGE, or nil.
func embedded(statement *pg.Node) *pg.Node {
	if s := statement.GetMergeStmt(); s != nil {
		return syntax.SelectNode(&pg.SelectStmt{WithClause: s.WithClause, FromClause: []*pg.Node{s.SourceRelation}, TargetList: syntax.Results("*")})
	}
	if s, ok := syntax.Unwrap(statement).(interface{ GetQuery() *pg.Node }); ok && statement.GetExplainStmt() == nil && statement.GetViewStmt() == nil {
		return s.GetQuery()
	}
	return nil
}

// Steer plans such a statement. Nothing can run it again, so its walks must serve any lineage.
func Steer(statement *pg.Node, in Input) Plan {
	p := &planner{Input: in}
	if hasOutline(statement) {
		p.used = p.uses(statement)
	}
	p.takeAdvice()
	if p.ways != nil && p.Form.Advice.Joins {
		p.correctJoins(statement)
	}
	if p.ways != nil {
		p.findStarts()
	}
	if p.Form.Advice == nil && p.used != nil {
		p.plan.Question = &Question{Tables: tablesOf(p.used), Params: syntax.CountParams(statement), Embedded: true, Compared: p.comparisons()}
		if statement.GetPrepareStmt() != nil { // whose parameters are not its own
			p.plan.Question.Params = 0
		}
	}
	return p.plan
}

// Unsettled returns the tables of a routine's statement that has been bound, or nil if its text says all that main's plan could.
func Unsettled(statement *pg.Node, in *analysis.Statement) []*schema.Table {
	p := &planner{Input: Input{Statement: in}}
	if !hasOutline(statement) {
		return nil
	}
	used, probed := p.uses(statement), FindProbed(statement, in)
	if !slices.ContainsFunc(used, func(u use) bool {
		wantsAll := u.query.LimitCount == nil && p.extremes(u.query) == nil
		return len(u.table.Key) > 0 && (probed[u.relation] == "" || !wantsAll)
	}) {
		return nil
	}
	return tablesOf(used)
}

// assumedPage is the number of rows that a LIMIT is taken to ask for, if its value is not known. The planner would take a tenth of all.
const assumedPage = "20"

// AssumePages gives each such LIMIT that value, in a statement that will only be planned.
func AssumePages(statement *pg.Node) {
	unknown := func(e *pg.Node) bool {
		return syntax.Contains(e, func(n *pg.Node) bool { return n.GetParamRef() != nil }) && !syntax.Contains(e, func(n *pg.Node) bool { return n.GetSubLink() != nil })
	}
	eachLevel(statement, func(s *pg.SelectStmt, _ *pg.RangeVar) {
		if unknown(s.LimitCount) {
			s.LimitCount = syntax.Expression(assumedPage)
		}
		if unknown(s.LimitOffset) {
			s.LimitOffset = syntax.Expression("0")
		}
	})
}
