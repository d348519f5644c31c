package temporary

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// QualifySignature spells out the schemas of the user's types and functions in a signature, as the catalog does for a lasting function.
// The search path settles them now, and plays no part when the function is copied.
func QualifySignature(in *analysis.Statement, s *pg.CreateFunctionStmt) {
	qualifyType(in, s.ReturnType)
	syntax.Inspect(pg.MakeListNode(s.Parameters), func(n *pg.Node) bool {
		qualifyType(in, n.GetFunctionParameter().GetArgType())
		qualifyType(in, n.GetTypeCast().GetTypeName())
		if call := n.GetFuncCall(); len(call.GetFuncname()) == 1 {
			name := syntax.Qualified(call.Funcname)
			if own := in.OwnFunctions(name); len(own) > 0 && len(in.Builtins(name.Name)) == 0 {
				call.Funcname = syntax.NameNodes(own[0].Schema, name.Name)
			}
		}
		return true
	})
}

func qualifyType(in *analysis.Statement, n *pg.TypeName) {
	if last := len(n.GetNames()) - 1; n.GetPctType() {
		if table := in.Find(syntax.Qualified(n.Names[:last])).Table; table != nil && table.Column(syntax.Qualified(n.Names).Name) != nil {
			plain := syntax.Expression("NULL::" + table.Column(syntax.Qualified(n.Names).Name).Type).GetTypeCast().TypeName
			n.Names, n.ArrayBounds, n.PctType = plain.Names, plain.ArrayBounds, false
		}
	}
	if n == nil {
		return
	}
	name := syntax.Qualified(n.Names)
	if in.IsTemp(name) { // the copy is made by another session
		panic(syntax.Unsupported("a temporary function that takes or returns a temporary type"))
	}
	if name.Schema != "" || in.HasType(name.Name) {
		return
	}
	for _, home := range in.Schemas(name) {
		full := schema.Name{Schema: home, Name: name.Name}
		if _, isRelation := in.Relations[full]; isRelation || in.Types[full] != nil {
			n.Names = syntax.NameNodes(home, name.Name)
			return
		}
	}
}

// Describe gives as much of a description as a copy needs.
func Describe(definition string) *schema.Function {
	s := syntax.Parse(definition).GetCreateFunctionStmt()
	f := &schema.Function{Object: schema.Object{Name: syntax.Qualified(s.Funcname)}, Kind: "f", Volatility: "v", Definition: definition}
	for _, n := range s.Options {
		switch option := n.GetDefElem(); option.Defname {
		case "language":
			f.Language = option.Arg.GetString_().GetSval()
		case "volatility":
			f.Volatility = option.Arg.GetString_().GetSval()[:1]
		}
	}
	var arguments []string
	for _, n := range s.Parameters {
		arguments = append(arguments, n.GetFunctionParameter().Name+" "+typeText(n.GetFunctionParameter().ArgType))
	}
	f.Arguments = strings.Join(arguments, ", ")
	if s.IsProcedure {
		f.Kind = "p"
	} else if s.ReturnType != nil {
		f.Result = strings.TrimPrefix(typeText(s.ReturnType), "pg_catalog.")
	}
	return f
}

func typeText(name *pg.TypeName) string {
	text := strings.Join(syntax.NameParts(name.Names), ".") + strings.Repeat("[]", len(name.ArrayBounds))
	if name.Setof {
		return "SETOF " + text
	}
	return text
}
