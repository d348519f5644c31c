// Package guard keeps a branch's conditions away from the versions that it cannot see.
//
// PostgreSQL tests a scan's conditions in any order, so a user's condition can meet a version before the view has
// found it invisible. That is harmless if the condition can neither fail nor tell. Any other is guarded: it is made to
// depend on an extra relation of one row and no columns. It is then a join condition, which sees only what the scan
// has passed. Unlike a security barrier, this leaves the other conditions free to use indexes, in joins too.
//
// The input is a query that has not been rewritten, and what the binder knows of it. The output is that query,
// guarded. Whatever the binder does not know is taken to fail.
package guard

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Guard serves one statement. It is given each query before those inside it.
type Guard struct {
	bound *bind.Result
	fresh func(stem string) string // names a new relation

	constants map[any]bool
	narrow    map[any]bool          // the bigints that will meet no OID; see number.go
	mixed     map[any]bool          // the variables that are compared as they are; see there too
	added     map[*pg.FuncCall]bool // the calls that see to it
}

// New starts on a statement.
func New(bound *bind.Result, fresh func(stem string) string) *Guard {
	return &Guard{bound: bound, fresh: fresh, constants: map[any]bool{}, narrow: map[any]bool{}, mixed: map[any]bool{}, added: map[*pg.FuncCall]bool{}}
}

// Clone copies a part of the statement, with what is known of it.
func (g *Guard) Clone(n *pg.Node) *pg.Node {
	return g.bound.CloneWith(n, func(original, twin *pg.Node) {
		g.narrow[twin.Node], g.mixed[twin.Node] = g.narrow[original.Node], g.mixed[original.Node]
		if g.Owns(original.GetFuncCall()) {
			g.added[twin.GetFuncCall()] = true
		}
	})
}

// Select guards one level of a query. exposed says that an enclosing query may put conditions on its columns.
func (g *Guard) Select(s *pg.SelectStmt, exposed bool) {
	var guarded []*pg.CaseWhen
	if exposed && s.LimitCount == nil && s.LimitOffset == nil {
		guarded = g.results(s)
	}
	items := len(s.FromClause)
	s.FromClause = g.From(s.FromClause, s.WhereClause)
	// A condition on a result waits for the query's own, as it would in a scan. Guards are joined in any order.
	for _, when := range guarded {
		for _, guard := range s.FromClause[items:] {
			when.Expr = syntax.And(when.Expr, syntax.Expression(syntax.NameOf(guard)+".* IS NOT NULL"))
		}
	}
	if len(s.FromClause) == 1 && len(s.GroupClause) == 0 && slices.ContainsFunc(slices.Concat(s.TargetList, s.SortClause, []*pg.Node{s.HavingClause}), g.seeksUnsafely) {
		s.FromClause = append(s.FromClause, oneRow(g.fresh("guard"))) // which a join rules out
	}
	for _, term := range syntax.Conjuncts(s.HavingClause) {
		if !g.Safe(term) { // without an aggregate, it would be moved to WHERE
			term.Node = syntax.Expression("CASE WHEN pg_catalog.count(*) IS NOT NULL THEN $1 END", &pg.Node{Node: term.Node}).Node
		}
	}
}

// From guards a FROM clause and the WHERE beside it, and returns the new FROM clause.
func (g *Guard) From(from []*pg.Node, where *pg.Node) []*pg.Node {
	for _, n := range syntax.Joins(from...) {
		join := n.GetJoinExpr()
		if (join.IsNatural || len(join.UsingClause) > 0) && !g.runsHarmlessly(n, nil, nil) {
			join.Larg, join.Rarg = fence(join.Larg), fence(join.Rarg)
		}
		for _, part := range g.unsafeParts(join.Quals, nil) {
			// An outer join can hash a comparison only if each side of it needs just one side of the join.
			side := &join.Rarg
			if g.confined(part, join.Larg) {
				side = &join.Larg
			}
			*side = pg.MakeJoinExprNode(pg.JoinType_JOIN_INNER, *side, g.guardCondition(part, join.Quals), nil)
		}
	}
	var checks, added []*pg.Node
	for _, part := range g.unsafeParts(where, &checks) {
		if slices.Contains(syntax.Conjuncts(where), part) {
			added = append(added, g.likeAnyhow(part, &checks))
		}
		from = append(from, g.guardCondition(part, where))
	}
	if len(checks) > 0 { // a subquery with no columns is tested once, before the scans
		row := syntax.Expression("ROW()")
		row.GetRowExpr().Args = checks
		added = append(added, syntax.Expression("(SELECT pg_catalog.num_nulls($1) >= 0)", row))
	}
	if more := syntax.And(added...); more != nil {
		where.Node = syntax.And(&pg.Node{Node: where.Node}, more).Node
	}
	return from
}

// Guard makes e depend on a new relation, which it returns for the caller to join.
func (g *Guard) Guard(e *pg.Node) *pg.Node {
	name, otherwise := g.fresh("guard"), ""
	if e.GetColumnRef() != nil && !syntax.IsStar(e) { // to keep its type's modifier
		otherwise = " ELSE " + syntax.DeparseExpression(e)
	}
	e.Node = syntax.Expression("CASE WHEN "+name+".* IS NOT NULL THEN $1"+otherwise+" END", &pg.Node{Node: e.Node}).Node
	return oneRow(name)
}

// guardCondition is Guard for a part of a condition. PostgreSQL tests a volatile term that names no column for each
// row of the whole join, which the new relation is then part of. If the term named that, it would be tested just once.
func (g *Guard) guardCondition(part, condition *pg.Node) *pg.Node {
	for _, term := range syntax.Conjuncts(condition) {
		if g.Volatile(term) && syntax.Contains(term, func(n *pg.Node) bool { return n == part }) && g.namesNoColumn(term) {
			return oneRow(g.fresh("guard"))
		}
	}
	return g.Guard(part)
}

// Volatile reports whether e may call a volatile function, outside its subqueries.
func (g *Guard) Volatile(e *pg.Node) bool {
	return g.bound.Calls(e, func(t bind.Traits) bool { return t.Volatile })
}

// namesNoColumn reports whether e surely names no column of its own query.
func (g *Guard) namesNoColumn(e *pg.Node) bool {
	none := true
	syntax.Inspect(e, func(n *pg.Node) bool {
		if s := n.GetSelectStmt(); s != nil {
			none = none && !g.bound.Correlated(s)
			return false
		}
		known := g.bound.Of(n)
		none = none && (n.GetColumnRef() == nil || known.Variable || known.Outer)
		return true
	})
	return none
}

func oneRow(name string) *pg.Node { return syntax.FromItem("(SELECT OFFSET 0) %s", name) }

// seeksUnsafely reports whether e has an aggregate like max(x), which PostgreSQL may answer by scanning for x IS NOT NULL.
func (g *Guard) seeksUnsafely(e *pg.Node) bool {
	return syntax.Contains(e, func(n *pg.Node) bool {
		call := n.GetFuncCall()
		seeks := slices.Contains([]string{"min", "max", "bool_and", "bool_or", "every"}, syntax.Qualified(call.GetFuncname()).Name) ||
			slices.ContainsFunc(g.bound.Of(n).Routines, func(f *schema.Function) bool { return f.Kind == "a" })
		return seeks && !g.Safe(call.Args...)
	})
}

// unsafeParts returns what must be guarded in a condition.
func (g *Guard) unsafeParts(condition *pg.Node, checks *[]*pg.Node) (unsafe []*pg.Node) {
	for _, term := range syntax.Conjuncts(condition) {
		if g.constant(term) && g.bound.Of(term).Type != nil && checks != nil && !g.bound.Calls(term, func(t bind.Traits) bool { return t != bind.Traits{} }) {
			continue // PostgreSQL tests it once, before the scans
		}
		if g.joins(term) || g.safe(term, checks) {
			continue
		}
		// Guarding just one side of a harmless operator lets the other use an index.
		operands, _, _ := operandsOf(term)
		if term.GetAExpr() == nil || !g.runsHarmlessly(term, operands, checks) || slices.ContainsFunc(operands, isRow) {
			unsafe = append(unsafe, term)
			continue
		}
		for _, operand := range operands {
			if !g.safe(operand, checks) {
				unsafe = append(unsafe, operand)
			}
		}
	}
	return unsafe
}

func isRow(e *pg.Node) bool { return e.GetRowExpr() != nil }

// confined reports whether a part of a condition surely names no column but those of one side of its join.
func (g *Guard) confined(part, side *pg.Node) bool {
	items := append(syntax.Leaves(side), syntax.Joins(side)...)
	return !syntax.Contains(part, func(n *pg.Node) bool {
		if link := n.GetSubLink(); link != nil {
			return g.bound.Correlated(link.Subselect.GetSelectStmt())
		}
		known := g.bound.Of(n)
		return n.GetColumnRef() != nil && !known.Variable &&
			(known.From == "" || !slices.ContainsFunc(items, func(item *pg.Node) bool { return syntax.NameOf(item) == known.From }))
	})
}

// results guards computed columns, which an enclosing query's conditions would carry down to a scan. It returns the test of each.
func (g *Guard) results(s *pg.SelectStmt) (tests []*pg.CaseWhen) {
	fenced := len(s.GroupClause) > 0 || len(s.DistinctClause) > 0 || s.HavingClause != nil || slices.ContainsFunc(s.TargetList, g.bound.Aggregates)
	if !g.Safe(s.ValuesLists...) {
		offset(s)
	}
	for _, n := range s.TargetList {
		result := n.GetResTarget()
		switch value := result.Val; {
		case value.GetColumnRef() != nil, g.Safe(value), g.bound.Aggregates(value):
		case fenced, syntax.IsStar(value), g.bound.ReturnsSet(value), len(s.FromClause) == 0, isRow(value),
			len(s.SortClause) > 0 && g.Volatile(value): // which is computed once if ORDER BY has the same expression
			offset(s)
		default:
			result.Name = cmp.Or(result.Name, syntax.ColumnName(value))
			// A cast stays outside, to keep its modifier.
			if inside := value.GetTypeCast().GetArg(); inside != nil && !isRow(inside) && inside.GetAArrayExpr() == nil && !g.bound.Of(inside).Untyped && !g.bound.Of(inside).Fickle {
				value = inside
			}
			s.FromClause = append(s.FromClause, g.Guard(value))
			tests = append(tests, value.GetCaseExpr().Args[0].GetCaseWhen())
		}
	}
	return tests
}

// offset keeps conditions out of a query.
func offset(s *pg.SelectStmt) {
	if s.LimitCount == nil && s.LimitOffset == nil {
		s.LimitOffset, s.LimitOption = syntax.Expression("0"), pg.LimitOption_LIMIT_OPTION_COUNT
	}
}

// fence keeps conditions from reaching the tables of a FROM item.
func fence(item *pg.Node) *pg.Node {
	alias, query := &pg.Alias{Aliasname: syntax.NameOf(item)}, syntax.Parse("SELECT * FROM t OFFSET 0")
	query.GetSelectStmt().FromClause[0] = item
	switch v := item.Node.(type) {
	case *pg.Node_JoinExpr:
		v.JoinExpr.Larg, v.JoinExpr.Rarg = fence(v.JoinExpr.Larg), fence(v.JoinExpr.Rarg)
	case *pg.Node_RangeSubselect:
		offset(v.RangeSubselect.Subquery.GetSelectStmt())
	case *pg.Node_RangeVar:
		return syntax.Subquery(query, alias)
	case *pg.Node_RangeFunction: // one in SQL may be inlined
		fenced := syntax.Subquery(query, alias)
		fenced.GetRangeSubselect().Lateral = true
		return fenced
	}
	return item
}
