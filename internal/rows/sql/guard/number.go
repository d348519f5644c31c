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
