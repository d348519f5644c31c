// Package recheck makes a translation check, in the database, that main's objects are still those that it was made for.
//
// A translation is cached, and main goes on changing. Later covers what main may create, and Shared what it may redefine.
package recheck

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// PostgreSQL resolves a statement's names again whenever it plans it, and may then choose what main has created since
// the translation, which no policy or guard has seen. Calls name their schema, but IN, CASE and USING cannot name their
// operator's, nor a cast or x.f its function's. So each such use carries an IMMUTABLE check, which runs in planning and leaves no trace.

// Later adds those checks to one statement.
type Later struct {
	*analysis.Statement
	Space      string   // is named in the error, so that the door forgets it
	OpenFields []string // see package fields
}

// Add takes the statement once it has been translated. It returns the widest reach that it checks.
func (l Later) Add(m proto.Message) (widest bind.Reach) {
	add := func(child proto.Message) { widest = max(widest, l.Add(child)) }
	if result, ok := m.(*pg.ResTarget); ok {
		syntax.KeepName(result, func() { syntax.EachChild(m, add) })
		return widest
	}
	n, _ := m.(*pg.Node)
	checks, widest := l.laterChecks(n)
	syntax.EachChild(m, add)
	if len(checks) > 0 {
		l.carry(n, syntax.Expression(strings.Join(checks, " AND ")))
	}
	return widest
}

func (l Later) laterChecks(n *pg.Node) (checks []string, reach bind.Reach) {
	open := func(operand *pg.Node) bind.Reach { return l.Bound.Of(operand).Open }
	reach = l.Bound.Of(n).OpenCast
	if e := n.GetAExpr(); open(n) > max(open(e.GetLexpr()), open(e.GetRexpr())) { // one serves a whole chain of operators
		reach = max(reach, open(n))
	}
	if reach != bind.NoCaller {
		checks = append(checks, fmt.Sprintf("tine_run.callers_are('%d', '%s', %d)", l.Callers[reach], l.Space, reach))
	}
	steps := n.GetAIndirection().GetIndirection()
	if fields := n.GetColumnRef().GetFields(); len(fields) > 1 {
		steps = fields[len(fields)-1:]
	}
	for i, name := range syntax.NameParts(steps) {
		if slices.Contains(l.OpenFields, name) && l.Bound.Of(n).FieldAt(i) != bind.Present {
			checks = append(checks, "tine_run.no_function("+schema.Literal(name)+")")
		}
	}
	return checks, reach
}

// carry makes an expression or a join hold a check, and reports whether it found a place.
func (l Later) carry(n, check *pg.Node) bool {
	known := l.Bound.Of(n)
	switch join := n.GetJoinExpr(); {
	case join != nil:
		join.Larg = pg.MakeJoinExprNode(pg.JoinType_JOIN_INNER, join.Larg, syntax.FromItem("(SELECT) %s", l.Fresh("check")), check)
	case n.GetNode() == nil, known.Untyped:
		return false
	case syntax.IsStar(n), l.yieldsSet(n): // which no CASE may hold
		operands := append([]*pg.Node{n.GetAIndirection().GetArg(), n.GetTypeCast().GetArg(), n.GetAExpr().GetLexpr(), n.GetAExpr().GetRexpr()}, n.GetFuncCall().GetArgs()...)
		return slices.ContainsFunc(operands, func(operand *pg.Node) bool { return l.carry(operand, check) })
	case known.Type.Is("bool"): // a subquery under AND can still become a join
		n.Node = syntax.Expression("$1 AND $2", check, &pg.Node{Node: n.Node}).Node
	default:
		n.Node = syntax.Expression("CASE WHEN $1 THEN $2 END", check, &pg.Node{Node: n.Node}).Node
	}
	return true
}

// yieldsSet is ReturnsSet for an expression whose calls have been renamed.
func (l Later) yieldsSet(e *pg.Node) (found bool) {
	syntax.Inspect(e, func(n *pg.Node) bool {
		known := l.Bound.Of(n)
		found = found || slices.ContainsFunc(known.Runs, func(f *bind.Function) bool { return f.Set }) || slices.ContainsFunc(known.Routines, bind.ReturnsSet)
		return n.GetSelectStmt() == nil
	})
	return found || l.ReturnsSet(e)
}

// IsCheck reports whether a node is one of the checks, which are never false.
func IsCheck(n *pg.Node) bool {
	name := syntax.Qualified(n.GetFuncCall().GetFuncname())
	return name.Schema == "tine_run" && (name.Name == "callers_are" || name.Name == "no_function")
}
