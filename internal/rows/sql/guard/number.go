package guard

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A bigint that meets an OID is cast to one, which can fail. Keys are bigints, and the binder does not know the types
// of variables, so guarding them would take every function's index away. Instead PostgreSQL is asked: the other side
// goes through tine_run.number, which is inlined, leaves any number as it is, and makes a bigint of an OID.

const toOID = "i8tooid"

// Owns reports whether a call is one that the guard has added.
func (g *Guard) Owns(call *pg.FuncCall) bool { return g.added[call] }

// Widen does that throughout a statement. It comes before the other methods.
func (g *Guard) Widen(statement *pg.Node) {
	syntax.Inspect(statement, func(n *pg.Node) bool {
		x := n.GetAExpr()
		if x != nil {
			g.noteMixed(n)
		}
		if x == nil || x.Kind == pg.A_Expr_Kind_AEXPR_NULLIF || slices.ContainsFunc(g.bound.Of(n).Runs, func(f *bind.Function) bool { return f.Schema != "pg_catalog" }) {
			return true
		}
		operands, _, _ := operandsOf(n)
		var keys, others []*pg.Node
		for _, operand := range operands {
			switch known := g.bound.Of(operand); {
			case known.Fickle, known.Type != nil && !known.Type.Is("int2", "int4", "int8", "numeric", "float4", "float8"):
				return true
			case known.Opaque():
				others = append(others, operand)
			case slices.ContainsFunc(known.Casts, func(f *bind.Function) bool { return f.Symbol == toOID }) && !g.constant(operand):
				keys = append(keys, operand)
			}
		}
		if len(keys) == 0 || len(others) == 0 || g.narrow[keys[0].Node] {
			return true
		}
		for _, key := range keys {
			g.narrow[key.Node] = true
		}
		for _, other := range others {
			other.Node = syntax.Expression("tine_run.number($1)", &pg.Node{Node: other.Node}).Node
			g.added[other.GetFuncCall()] = true
		}
		return true
	})
}

// noteMixed finds the variables that an operator takes as they are, or casts in a way that cannot fail, whatever their types.
// It would not if the other side were a float, which no large numeric fits, or an OID, or of a type that is not known.
func (g *Guard) noteMixed(e *pg.Node) {
	operands, _, _ := operandsOf(e)
	var variables []*pg.Node
	for _, operand := range operands {
		switch known := g.bound.Of(operand); {
		case known.Opaque() && g.constant(operand):
			variables = append(variables, operand)
		case known.Untyped:
		case known.Type == nil, known.Type.Kind != "e" && !known.Type.Is("int2", "int4", "int8", "numeric", "text", "varchar", "bpchar", "name",
			"bool", "uuid", "date", "timestamp", "timestamptz", "time", "interval", "bytea", "jsonb", "inet") && known.Type.Name.Name != "citext":
			return
		}
	}
	for _, variable := range variables {
		g.mixed[variable.Node] = len(variables) < len(operands)
	}
}

// listsHarmlessly judges the casts by which IN gives several variables one type. A check makes them before any row is read.
func (g *Guard) listsHarmlessly(e *pg.Node, operands []*pg.Node, checks *[]*pg.Node) bool {
	variables := slices.DeleteFunc(slices.Clone(operands), func(n *pg.Node) bool { return !g.mixed[n.GetNode()] && !g.Owns(n.GetFuncCall()) })
	if e.GetAExpr().GetKind() != pg.A_Expr_Kind_AEXPR_IN || len(variables) < 2 {
		return true
	}
	left := g.bound.Of(operands[0]).Type
	if left == nil || left.Schema != "pg_catalog" || checks == nil {
		return left != nil && left.Category != "N" && left.Category != "D"
	}
	check := syntax.Expression("(SELECT NULL::" + left.SQL() + ") IN (NULL)")
	check.GetAExpr().Rexpr = g.Clone(pg.MakeListNode(variables))
	*checks = append(*checks, check)
	return true
}
