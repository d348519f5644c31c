package shape

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// Branches share generic plans, in which WHERE $1 IS NULL OR id = $1 can use no
// index. So such a statement is translated once for each choice of the parameters
// that are given, with id = $1 added beside the condition that implies it.

// Params has bit n-1 set for each parameter $n in it.
type Params uint64

// withImplied adds to a condition the comparisons that it implies.
func (p *planner) withImplied(condition *pg.Node) *pg.Node {
	for _, term := range syntax.Conjuncts(condition) {
		either := term.GetBoolExpr()
		if either.GetBoolop() != pg.BoolExprType_OR_EXPR || len(either.Args) != 2 {
			continue
		}
		for i, arm := range either.Args {
			test, other := arm.GetNullTest(), either.Args[1-i]
			if e := other.GetAExpr(); test.GetNulltesttype() != pg.NullTestType_IS_NULL ||
				e.GetLexpr().GetColumnRef() == nil || !slices.Contains(syntax.Comparisons, syntax.Qualified(e.Name).Name) || !syntax.SimpleValue(e.Rexpr) {
				continue
			}
			if p.isGiven(test.Arg) {
				condition = syntax.And(condition, p.Twin(other))
			}
		}
	}
	return condition
}

// isGiven reports whether a value is known not to be NULL, and notes a parameter as optional.
func (p *planner) isGiven(value *pg.Node) bool {
	if cast := value.GetTypeCast(); cast != nil && p.Builtin(cast.TypeName.Names, syntax.PlainTypes...) {
		value = cast.Arg
	}
	if n := value.GetParamRef().GetNumber(); n > 0 {
		bit := Params(1) << (n - 1)
		p.plan.Optional |= bit
		return p.Form.Given&bit != 0
	}
	return value.GetAConst() != nil && !value.GetAConst().Isnull
}
