package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Spell writes out, in a bound statement, the searches that PostgreSQL finds by itself in a bare table, but not in
// a union or behind a guard. It precedes an outline, and whatever takes that one's advice. The statement must then be bound again.
func Spell(statement *pg.Node, in *analysis.Statement) {
	p := &planner{Input: Input{Statement: in}}
	var queries []*pg.SelectStmt
	eachLevel(statement, func(s *pg.SelectStmt, target *pg.RangeVar) {
		if target != nil { // of which it is given only a likeness
			s = &pg.SelectStmt{WhereClause: s.WhereClause}
		}
		queries = append(queries, s)
	})
	for _, s := range slices.Backward(queries) { // the inner first, since a condition may be copied
		for _, term := range syntax.Conjuncts(s.WhereClause) {
			p.spellRowSearch(term)
		}
		p.spellExtremes(s)
	}
}

// spellRowSearch turns (a, b) = (SELECT … LIMIT 1) into a join. A guard can take one side of any other equality, but not of one of rows.
func (p *planner) spellRowSearch(term *pg.Node) {
	e := term.GetAExpr()
	link := e.GetRexpr().GetSubLink()
	query := link.GetSubselect().GetSelectStmt()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || syntax.Qualified(e.Name).Name != "=" || e.Lexpr.GetRowExpr() == nil || link.GetSubLinkType() != pg.SubLinkType_EXPR_SUBLINK ||
		query.LimitCount.GetAConst().GetIval().GetIval() != 1 || query.LimitOption != pg.LimitOption_LIMIT_OPTION_COUNT || p.Bound.Correlated(query) {
		return
	}
	name := p.Fresh("row")
	once := syntax.Parse("WITH " + name + " AS MATERIALIZED (SELECT) TABLE " + name) // or a join might run it again, and lock another row
	once.GetSelectStmt().WithClause.Ctes[0].GetCommonTableExpr().Ctequery = link.Subselect
	term.Node = &pg.Node_SubLink{SubLink: &pg.SubLink{SubLinkType: pg.SubLinkType_ANY_SUBLINK, Testexpr: e.Lexpr, OperName: e.Name, Subselect: once}}
}
