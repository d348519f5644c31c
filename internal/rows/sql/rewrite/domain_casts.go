package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A domain's column is stored in the base type. Where the domain would decide something, a column that is named directly is cast back to it.

// nameDomains adds those casts to a statement that has been bound, and leaves it bound.
func (t *Translation) nameDomains(statement *pg.Node) {
	if t.nameOverloadedDomains(statement) {
		t.Bind(statement)
	}
	var into *pg.IntoClause
	query := statement
	if s := statement.GetCreateTableAsStmt(); s != nil {
		into, query = s.Into, s.Query
	} else {
		into = statement.GetSelectStmt().GetIntoClause()
	}
	if r := into.GetRel(); (r.GetRelpersistence() == "t" || r.GetSchemaname() == "pg_temp") && query.GetSelectStmt() != nil && t.nameCopiedDomains(query) {
		t.Bind(statement)
	}
}

// addsNulls reports whether a column may be NULL though no row has that, which the cast might refuse.
func addsNulls(statement *pg.Node) bool {
	return contains(statement, func(n *pg.Node) bool {
		return n.GetGroupingSet() != nil || n.GetJoinExpr() != nil && n.GetJoinExpr().Jointype != pg.JoinType_JOIN_INNER
	})
}

// nameOverloadedDomains leaves the rest for admitOverloads to refuse. It keeps to a query's results, which no row
// reaches that the branch cannot see, and that may break the domain.
func (t *Translation) nameOverloadedDomains(statement *pg.Node) (changed bool) {
	results := pg.MakeListNode(statement.GetSelectStmt().GetTargetList())
	for _, o := range t.Bound.Overloads {
		isIt := func(n *pg.Node) bool { return n == o.Node }
		if o.Node.GetColumnRef() == nil || o.Lost == nil || !hasDomain(o.Lost, o.Domain) || !contains(results, isIt) || addsNulls(statement) ||
			contains(results, func(n *pg.Node) bool { return n.GetSubLink() != nil }) {
			continue
		}
		if declared := t.Bound.Of(o.Node).Origin.Declared; declared != "" {
			o.Node.Node, changed = expression("$1::"+declared, &pg.Node{Node: o.Node.Node}).Node, true
		}
	}
	return changed
}

// nameCopiedDomains takes the query from which a temporary table is made.
func (t *Translation) nameCopiedDomains(query *pg.Node) (changed bool) {
	lost := func(c bind.Column) bool { return c.Lost != nil && c.Lost != bind.AnyColumn }
	columns := t.Bound.Columns(unwrap(query))
	if !slices.ContainsFunc(columns, lost) {
		return false
	}
	var names, results []string
	for i, c := range columns {
		name, cast := fmt.Sprint("tine_c", i), ""
		if lost(c) && (c.Origin.Declared == "" || addsNulls(query)) {
			panic(sqlstate.Hinted(unsupported("a temporary table's column that is computed from a domain's column"), "Cast it to the domain, or to its base type."))
		} else if lost(c) {
			cast = "::" + c.Origin.Declared
		}
		names, results = append(names, name), append(results, name+cast+" AS "+schema.Quote(c.Name))
	}
	inner := query.GetSelectStmt()
	outer := parse(fmt.Sprintf("SELECT %s FROM (SELECT) tine_copied (%s)", strings.Join(results, ", "), strings.Join(names, ", "))).GetSelectStmt()
	outer.FromClause[0].GetRangeSubselect().Subquery = selectNode(inner)
	outer.IntoClause, inner.IntoClause = inner.IntoClause, nil
	query.Node = selectNode(outer).Node
	return true
}
