package alias

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A stored regclass that names an index may not be the number that the branch's catalogs have for it, and would silently find
// nothing there. So wherever one may meet an OID it is cast, which refuses it; see Pass.Stores.

// vetCompared adds those casts, and reports whether there were any.
func (p *Pass) vetCompared(statement *pg.Node) bool {
	found := p.comparedFields(statement)
	if p.Stores {
		found = append(found, p.comparedColumns(statement)...)
	}
	p.Stores = p.Stores || len(found) > 0
	for _, n := range found {
		brackets := map[bool]string{true: "[]"}[p.Bound.Of(n).Type.Elements() != nil]
		n.Node = syntax.Expression("$1::pg_catalog.oid"+brackets+"::pg_catalog.regclass"+brackets, &pg.Node{Node: n.Node}).Node
	}
	return len(found) > 0
}

// comparedColumns returns those that a routine may keep in a variable, that a function takes as an OID, or that are
// used in a statement which reads OIDs. Any other plain result is vetted where it is used or printed.
func (p *Pass) comparedColumns(statement *pg.Node) (found []*pg.Node) {
	joins := syntax.Contains(statement, func(n *pg.Node) bool { return n.GetColumnRef() != nil && p.Bound.Of(n).Type.Is("oid") })
	passed, asked := map[*pg.Node]bool{}, map[*pg.Node]bool{}
	var askResults func(query *pg.SelectStmt)
	askResults = func(query *pg.SelectStmt) {
		if query.GetLarg() != nil {
			askResults(query.Larg)
			askResults(query.Rarg)
		}
		for _, result := range query.GetTargetList() {
			asked[result.GetResTarget().Val] = true
		}
	}
	if p.Variables != nil {
		askResults(statement.GetSelectStmt())
	}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		if joins {
			askResults(n.GetSubLink().GetSubselect().GetSelectStmt())
		}
		for _, argument := range n.GetFuncCall().GetArgs() {
			asked[argument] = p.Bound.Of(argument).Wanted.Is("oid")
		}
		s := n.GetSelectStmt()
		for _, item := range slices.Concat(s.GetGroupClause(), s.GetDistinctClause(), n.GetGroupingSet().GetContent()) {
			passed[item] = true
		}
		passed[n.GetResTarget().GetVal()], passed[n.GetSortBy().GetNode()] = true, true
		if n.GetColumnRef() != nil && (asked[n] || joins && !passed[n]) && slices.Contains([]string{"regclass", "regclass[]"}, Of(p.Bound.Of(n).Type)) {
			found = append(found, n)
		}
		return true
	})
	return found
}

// comparedFields returns the fields of records, such as NEW.x, that are compared with an OID and have the name of a stored regclass.
func (p *Pass) comparedFields(statement *pg.Node) (found []*pg.Node) {
	if p.Variables == nil {
		return nil
	}
	syntax.Inspect(statement, func(n *pg.Node) bool {
		if e := n.GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && e.Lexpr != nil {
			for field, other := range map[*pg.Node]*pg.Node{e.Lexpr: e.Rexpr, e.Rexpr: e.Lexpr} {
				if p.Bound.Of(field).Opaque() && p.Columns[fieldName(field)] == "regclass" && p.Bound.Of(other).Type.Is("oid") {
					found = append(found, field)
				}
			}
		}
		return true
	})
	return found
}

// fieldName returns the x of r.x or (r).x, or else "".
func fieldName(n *pg.Node) string {
	if parts := n.GetAIndirection().GetIndirection(); len(parts) > 0 {
		return parts[len(parts)-1].GetString_().GetSval()
	} else if parts := n.GetColumnRef().GetFields(); len(parts) > 1 {
		return parts[len(parts)-1].GetString_().GetSval()
	}
	return ""
}
