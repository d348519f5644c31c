package rewrite

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A domain's column is stored in the base type, so pg_typeof has to be told what PostgreSQL would have made of it.

var errComputedDomain = sqlstate.Hinted(unsupported("pg_typeof of this value, which is computed from a domain's column,"), "Cast the value.")

// declaredType returns the type of an expression, if that is a domain which the server does not see. Otherwise it returns "".
func (t *Translation) declaredType(e *pg.Node) string {
	known := t.Bound.Of(e)
	switch v := e.GetNode().(type) {
	case *pg.Node_TypeCast:
		return ""
	case *pg.Node_AExpr: // an array that is joined to another keeps its elements' type
		if qualified(v.AExpr.Name).Name == "||" && known.Type.Elements() != nil && t.givesDomain(v.AExpr.Lexpr, v.AExpr.Rexpr) {
			panic(errComputedDomain)
		}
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
		if passesType(v.FuncCall, known) && t.givesDomain(v.FuncCall.Args...) {
			panic(errComputedDomain)
		}
		return ""
	}
	if known.Origin.Declared == "" && known.Own && known.Origin.Table == 0 && t.surveyed.readsDomain {
		panic(errComputedDomain)
	}
	return known.Origin.Declared
}

// typePassers are the built-in functions whose result has an argument's very type, or is an array of it.
var typePassers = []string{
	"array_agg", "array_fill", "any_value", "lag", "lead", "first_value", "last_value", "nth_value", "unnest", "array_append", "array_prepend",
	"array_cat", "array_remove", "array_replace", "array_reverse", "array_sample", "array_shuffle", "array_sort", "trim_array", "array_larger", "array_smaller",
}

var polymorphic = lazy.Compile(`\bany(compatible)?(element|array|nonarray|enum|range|multirange)?\b`)

// passesType reports whether a call's result may take its type from an argument.
func passesType(call *pg.FuncCall, known bind.Expression) bool {
	return slices.Contains(typePassers, qualified(call.Funcname).Name) ||
		slices.ContainsFunc(known.Routines, func(f *schema.Function) bool { return polymorphic.MatchString(f.Result) })
}

// givesDomain reports whether any of the arguments has a domain that the server does not see.
func (t *Translation) givesDomain(arguments ...*pg.Node) bool {
	return slices.ContainsFunc(arguments, func(n *pg.Node) bool {
		return n != nil && t.declaredType(cmp.Or(n.GetNamedArgExpr().GetArg(), n)) != ""
	})
}

// checkDomains refuses to give such a value to a polymorphic function that may ask for its type.
func (t *Translation) checkDomains(call *pg.FuncCall, candidates []*schema.Function) {
	seen := map[*schema.Function]bool{}
	var asks func(f *schema.Function) bool
	asks = func(f *schema.Function) bool {
		if seen[f] || !polymorphic.MatchString(f.Arguments) {
			return false
		}
		seen[f] = true
		body := strings.ToLower(f.Definition)
		return strings.Contains(body, "pg_typeof") || slices.ContainsFunc(t.Catalog.Functions, func(inner *schema.Function) bool {
			return strings.Contains(body, strings.ToLower(inner.Name.Name)) && asks(inner)
		})
	}
	if t.Bound != nil && t.surveyed.readsDomain && slices.ContainsFunc(candidates, asks) && t.givesDomain(call.Args...) {
		panic(errComputedDomain)
	}
}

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
