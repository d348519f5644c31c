package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Branches share generic plans, in which WHERE $1 IS NULL OR id = $1 can use no
// index. So such a statement is translated once for each choice of the parameters
// that are given, with id = $1 added beside the condition that implies it.

// paramSet has bit n-1 set for each parameter $n in it.
type paramSet uint64

func (s *Statement) given(scope Scope) (given paramSet) {
	for n := 1; s.optional>>(n-1) != 0 && scope.Nulls != nil && s.literals == nil; n++ {
		if bit := paramSet(1) << (n - 1); s.optional&bit != 0 && !scope.Nulls(n) {
			given |= bit
		}
	}
	return given
}

// withImplied adds to a condition the comparisons that it implies.
func (t *Translation) withImplied(condition *pg.Node) *pg.Node {
	for _, term := range conjuncts(condition) {
		either := term.GetBoolExpr()
		if either.GetBoolop() != pg.BoolExprType_OR_EXPR || len(either.Args) != 2 {
			continue
		}
		for i, arm := range either.Args {
			test, other := arm.GetNullTest(), either.Args[1-i]
			if e := other.GetAExpr(); test.GetNulltesttype() != pg.NullTestType_IS_NULL ||
				e.GetLexpr().GetColumnRef() == nil || !slices.Contains(comparisons, qualified(e.Name).Name) || !simpleValue(e.Rexpr) {
				continue
			}
			if t.isGiven(test.Arg) {
				condition = and(condition, t.twin(other))
			}
		}
	}
	return condition
}

// isGiven reports whether a value is known not to be NULL, and notes a parameter as optional.
func (t *Translation) isGiven(value *pg.Node) bool {
	if cast := value.GetTypeCast(); cast != nil && t.builtin(cast.TypeName.Names, liftableCasts...) {
		value = cast.Arg
	}
	if n := value.GetParamRef().GetNumber(); n > 0 {
		bit := paramSet(1) << (n - 1)
		t.result.optional |= bit
		return t.given&bit != 0
	}
	return value.GetAConst() != nil && !value.GetAConst().Isnull
}

// simpleValue reports whether e is a parameter or a literal, with at most a cast.
func simpleValue(e *pg.Node) bool {
	if cast := e.GetTypeCast(); cast != nil {
		e = cast.Arg
	}
	return e.GetParamRef() != nil || e.GetAConst() != nil
}
