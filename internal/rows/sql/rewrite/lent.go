package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// The functions of a branch's own extensions are on no search path, and their operators do not exist. See schema.Extension.
// None takes the arguments of one of PostgreSQL's own that has its name, so a use that is missed here fails.

func isLent(f *bind.Function) bool { return f.Lent.Name != "" }

// callLent points a call at such a function, and reports whether it means one.
func (t *Translation) callLent(call *pg.FuncCall, name schema.Name, builtins []*bind.Function) bool {
	for _, in := range t.Schemas(name, "pg_catalog") {
		i := slices.IndexFunc(builtins, func(f *bind.Function) bool { return f.Schema == in })
		if i < 0 {
			continue
		} else if !isLent(builtins[i]) {
			return false
		}
		lent := builtins[i].Lent
		if name.Name == "unaccent" {
			call.Args = withLentDictionary(call.Args, lent)
		}
		call.Funcname = nameNodes(lent.Schema, lent.Name)
		return true
	}
	return false
}

// withLentDictionary gives unaccent its dictionary, which has the function's hidden name, unless the call has another.
func withLentDictionary(args []*pg.Node, lent schema.Name) []*pg.Node {
	dictionary := expression(schema.Literal(lent.SQL()) + "::pg_catalog.regdictionary")
	if len(args) == 1 {
		return []*pg.Node{dictionary, args[0]}
	} else if len(args) == 2 && namesUnaccent(args[0]) {
		return []*pg.Node{dictionary, args[1]}
	}
	return args
}

func namesUnaccent(n *pg.Node) bool {
	return contains(n, func(n *pg.Node) bool {
		parts := identifiers(n.GetAConst().GetSval().GetSval())
		return len(parts) > 0 && parts[len(parts)-1] == "unaccent"
	})
}

// operateLent replaces such an operator by its function.
func (t *Translation) operateLent(n *pg.Node) {
	if len(t.Catalog.Extensions) == 0 || t.Bound == nil {
		return
	}
	x, runs := n.GetAExpr(), t.Bound.Of(n).Runs
	if len(runs) == 0 || !isLent(runs[0]) {
		return
	} else if len(runs) > 1 || x.Kind != pg.A_Expr_Kind_AEXPR_OP {
		panic(unsupported("this use of an operator of extension %s, which main lacks,", runs[0].Extension))
	}
	n.Node = expression(runs[0].Lent.SQL()+"($1, $2)", x.Lexpr, x.Rexpr).Node
}
