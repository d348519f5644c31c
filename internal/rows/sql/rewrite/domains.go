package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A domain's column is stored in the base type, so pg_typeof has to be told what PostgreSQL would have made of it.

var errComputedDomain = sqlstate.Hinted(unsupported("pg_typeof of this value, which is computed from a domain's column,"), "Cast the value.")

// declaredType returns the type of an expression, if that is a domain which the server does not see. Otherwise it returns "".
func (t *Translation) declaredType(e *pg.Node) string {
	known := t.Bound.Of(e)
	switch v := e.GetNode().(type) {
	case *pg.Node_TypeCast, *pg.Node_AExpr:
		return ""
	case *pg.Node_CollateClause:
		return t.declaredType(v.CollateClause.Arg)
	case *pg.Node_CoalesceExpr:
		return t.commonDeclaredType(v.CoalesceExpr.Args)
	case *pg.Node_MinMaxExpr:
		return t.commonDeclaredType(v.MinMaxExpr.Args)
	case *pg.Node_CaseExpr:
		if v.CaseExpr.Defresult == nil {
			return ""
		}
		arms := []*pg.Node{v.CaseExpr.Defresult}
		for _, when := range v.CaseExpr.Args {
			arms = append(arms, when.GetCaseWhen().Result)
		}
		return t.commonDeclaredType(arms)
	case *pg.Node_AArrayExpr:
		if element := t.commonDeclaredType(v.AArrayExpr.Elements); element != "" {
			return strings.TrimSuffix(element, "[]") + "[]"
		}
		return ""
	case *pg.Node_FuncCall:
		passesType := slices.Contains(typePassers, qualified(v.FuncCall.Funcname).Name)
		if passesType && len(v.FuncCall.Args) > 0 && t.declaredType(v.FuncCall.Args[0]) != "" {
			panic(errComputedDomain)
		}
		return ""
	}
	if known.Origin.Declared == "" && known.Own && known.Origin.Table == 0 && t.surveyed.readsDomain {
		panic(errComputedDomain)
	}
	return known.Origin.Declared
}

// typePassers are the built-in functions whose result has their first argument's very type, or is an array of it.
var typePassers = []string{"array_agg", "array_fill", "any_value", "lag", "lead", "first_value", "last_value", "nth_value", "unnest"}

// commonDeclaredType keeps a domain only if every value has it, as PostgreSQL does.
func (t *Translation) commonDeclaredType(values []*pg.Node) string {
	var declared []string
	doubtful := false
	for _, value := range values {
		switch own, known := t.declaredType(value), t.Bound.Of(value); {
		case own != "":
			declared = append(declared, own)
		case known.Own || known.Opaque():
			doubtful = true
		default:
			return ""
		}
	}
	if len(slices.Compact(declared)) != 1 {
		return ""
	}
	if doubtful {
		panic(errComputedDomain)
	}
	return declared[0]
}
