package rewrite

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// PostgreSQL resolves a statement's names again whenever it plans it, and may then choose what main has created since
// the translation, which no policy or guard has seen. Calls name their schema, but IN, CASE and USING cannot name their
// operator's, nor a cast or x.f its function's. So each such use carries an IMMUTABLE check, which runs in planning and leaves no trace.

// watchLater adds the checks to a statement that has been translated.
func (t *Translation) watchLater(m proto.Message) {
	if result, ok := m.(*pg.ResTarget); ok {
		keepName(result, func() { eachChild(m, t.watchLater) })
		return
	}
	n, _ := m.(*pg.Node)
	checks := t.laterChecks(n)
	eachChild(m, t.watchLater)
	if len(checks) > 0 {
		t.carry(n, expression(strings.Join(checks, " AND ")))
	}
}

func (t *Translation) laterChecks(n *pg.Node) (checks []string) {
	open := func(operand *pg.Node) bool { return t.bound.Of(operand).Open }
	if e := n.GetAExpr(); open(n) && !open(e.GetLexpr()) && !open(e.GetRexpr()) || t.bound.Of(n).OpenCast { // one serves a whole chain of operators
		checks = append(checks, fmt.Sprintf("tine_run.callers_are('%d', '%s')", t.space.environment.Callers, t.space.Name))
	}
	steps := n.GetAIndirection().GetIndirection()
	if fields := n.GetColumnRef().GetFields(); len(fields) > 1 {
		steps = fields[len(fields)-1:]
	}
	for i, name := range nameParts(steps) {
		if slices.Contains(t.openFields, name) && fieldAt(t.bound.Of(n), i) != bind.Present {
			checks = append(checks, "tine_run.no_function("+schema.Literal(name)+")")
		}
	}
	return checks
}

// carry makes an expression or a join hold a check, and reports whether it found a place.
func (t *Translation) carry(n, check *pg.Node) bool {
	known := t.bound.Of(n)
	switch join := n.GetJoinExpr(); {
	case join != nil:
		join.Larg = pg.MakeJoinExprNode(pg.JoinType_JOIN_INNER, join.Larg, fromItem("(SELECT) %s", t.fresh("check")), check)
	case n.GetNode() == nil, known.Untyped:
		return false
	case isStar(n), t.yieldsSet(n): // which no CASE may hold
		operands := append([]*pg.Node{n.GetAIndirection().GetArg(), n.GetTypeCast().GetArg(), n.GetAExpr().GetLexpr(), n.GetAExpr().GetRexpr()}, n.GetFuncCall().GetArgs()...)
		return slices.ContainsFunc(operands, func(operand *pg.Node) bool { return t.carry(operand, check) })
	case known.Type.Is("bool"): // a subquery under AND can still become a join
		n.Node = expression("$1 AND $2", check, &pg.Node{Node: n.Node}).Node
	default:
		n.Node = expression("CASE WHEN $1 THEN $2 END", check, &pg.Node{Node: n.Node}).Node
	}
	return true
}

// yieldsSet is returnsSet for an expression whose calls have been renamed.
func (t *Translation) yieldsSet(e *pg.Node) (found bool) {
	inspect(e, func(n *pg.Node) bool {
		known := t.bound.Of(n)
		found = found || slices.ContainsFunc(known.Runs, func(f *bind.Function) bool { return f.Set }) || slices.ContainsFunc(known.Routines, bind.ReturnsSet)
		return n.GetSelectStmt() == nil
	})
	return found || t.returnsSet(e)
}

// isLaterCheck reports whether a node is one of the checks, which are never false.
func isLaterCheck(n *pg.Node) bool {
	name := qualified(n.GetFuncCall().GetFuncname())
	return name.Schema == "tine_run" && (name.Name == "callers_are" || name.Name == "no_function")
}
