package guard

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A guarded condition can use no index. Two kinds get a second, unguarded one that follows from them, and can.

// likeAnyhow returns a harmless condition that follows from x LIKE pattern, or nil.
func (g *Guard) likeAnyhow(term *pg.Node, checks *[]*pg.Node) *pg.Node {
	x, runs := term.GetAExpr(), g.bound.Of(term).Runs
	if len(runs) != 1 || runs[0].Users || runs[0].Symbol != "textlike" && runs[0].Symbol != "texticlike" || x == nil || x.Lexpr == nil ||
		x.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY || x.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL ||
		!g.constant(x.Rexpr) || g.Volatile(x.Rexpr) || !g.Safe(x.Lexpr) || !g.safe(x.Rexpr, checks) {
		return nil
	}
	hint := g.Clone(term)
	pattern := func() *pg.Node { return g.Clone(x.Rexpr) }
	hint.GetAExpr().Rexpr = syntax.Expression(fmt.Sprintf(
		`CASE WHEN pg_catalog.right($1, 1) = '\' OR pg_catalog.octet_length($2) > %d THEN '%%' ELSE $3 END`, longestPattern), pattern(), pattern(), pattern())
	return hint
}

// Searches reports whether a term of WHERE is harmless on any row for which an expression has been computed. An index
// has computed its key for every row of its table. The expression is bound by itself, over just that table.
func (g *Guard) Searches(term, key *pg.Node, keyBound *bind.Result) bool {
	return !g.Safe(term) && g.Compares(term, key, keyBound)
}

// Compares is Searches for a term that may need no guard.
func (g *Guard) Compares(term, key *pg.Node, keyBound *bind.Result) bool {
	var checks []*pg.Node // guarding the term adds them
	operands, _, _ := operandsOf(term)
	want := outline(keyBound, key)
	if term.GetAExpr() == nil || want == "" || !g.runsHarmlessly(term, operands, &checks) {
		return false
	}
	keys := 0
	for _, operand := range operands {
		if outline(g.bound, operand) == want && g.castsHarmlessly(operand) {
			keys++
		} else if !g.constant(operand) || g.bound.Of(operand).Opaque() || !g.safe(operand, &checks) {
			return false
		}
	}
	return keys == 1 && !g.constant(term)
}

// outline spells what an expression computes, whichever of its casts are written out. It is empty if that is not known.
func outline(bound *bind.Result, e *pg.Node) string {
	known := bound.Of(e)
	operands, _, _ := operandsOf(e)
	var head string
	switch v := e.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return map[bool]string{true: fmt.Sprintf("%q", syntax.Qualified(v.ColumnRef.Fields).Name)}[known.Type != nil && known.Fields == nil]
	case *pg.Node_AConst:
		return literal(e, map[bool]*bind.Type{true: known.Wanted, false: known.Type}[known.Untyped])
	case *pg.Node_TypeCast:
		switch arg := v.TypeCast.Arg; {
		case known.Type == nil || known.Own:
			return ""
		case len(v.TypeCast.TypeName.Typmods) > 0:
			head = fmt.Sprintf("%p %s", known.Type, syntax.DeparseExpression(syntax.Expression("ROW($1)", v.TypeCast.TypeName.Typmods[0])))
			if len(v.TypeCast.TypeName.Typmods) > 1 {
				return ""
			}
		case arg.GetAConst() != nil && bound.Of(arg).Untyped:
			return literal(arg, known.Type)
		case len(known.Runs) == 0:
			return outline(bound, arg)
		default:
			head = fmt.Sprintf("%p", known.Type)
		}
	case *pg.Node_FuncCall, *pg.Node_AExpr:
		if len(known.Runs) != 1 || known.Runs[0].Volatility != "i" || known.Runs[0].Users || e.GetFuncCall().GetFuncVariadic() ||
			e.GetAExpr() != nil && e.GetAExpr().Kind != pg.A_Expr_Kind_AEXPR_OP {
			return ""
		}
		head = fmt.Sprintf("%p", known.Runs[0])
	case *pg.Node_CoalesceExpr:
		head = fmt.Sprintf("coalesce %p", known.Type)
	default:
		return ""
	}
	parts := []string{head}
	for _, operand := range operands {
		part, of := outline(bound, operand), bound.Of(operand)
		if part != "" && len(of.Casts) > 0 {
			part = fmt.Sprintf("(%p %s)", of.Wanted, part)
		}
		parts = append(parts, part)
	}
	if slices.Contains(parts, "") {
		return ""
	}
	return "(" + strings.Join(parts, " ") + ")"
}

func literal(e *pg.Node, t *bind.Type) string {
	if t == nil {
		return ""
	}
	return fmt.Sprintf("%p %q", t, syntax.DeparseExpression(e))
}
