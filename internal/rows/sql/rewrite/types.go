package rewrite

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// admitType refuses a type that holds a domain whose checks a branch must not run. A cast runs them as they are on main.
func (t *Translation) admitType(own *schema.Type) {
	if own.Kind == "e" {
		return
	}
	inner := t.nested(nil)
	var visit func(definition *pg.Node)
	seen := map[*schema.Type]bool{}
	follow := func(name *pg.TypeName) {
		if held := t.Types[qualified(name.GetNames())]; held != nil && held.Kind != "e" && !seen[held] {
			seen[held] = true
			visit(parse(held.Definition))
		}
	}
	visit = func(definition *pg.Node) {
		follow(definition.GetCreateDomainStmt().GetTypeName())
		inspect(definition, func(n *pg.Node) bool {
			follow(n.GetColumnDef().GetTypeName())
			follow(n.GetTypeCast().GetTypeName())
			constraint := n.GetConstraint()
			if constraint.GetContype() == pg.ConstrType_CONSTR_CHECK {
				inner.Bind(constraint.RawExpr)
				if policy.Functions(inner.Bound) != nil || !t.callsOnlyPlain(constraint.RawExpr) {
					panic(sqlstate.Hinted(unsupported("a cast to type %s, whose check would run one of main's functions on main's own rows,", own.Name.Name),
						"Use the base type. A table's column of the domain is still checked, on the branch's rows."))
				}
			}
			return constraint.GetContype() != pg.ConstrType_CONSTR_DEFAULT
		})
	}
	visit(parse(own.Definition))
}

var plainTypeName = regexp.MustCompile(`^(?:(?:"(?:[^"]|"")+"|[\pL_][\pL\d_$]*)\.?){1,2}(?:\[\])*$`)

// TypeInText translates a constant that is the name of a type. Anything else is left to the server.
func (t *Translation) TypeInText(e *pg.Node) *pg.Node {
	text, _ := stringConstant(e)
	if !plainTypeName.MatchString(text) {
		return e
	}
	named := expression("CAST(NULL AS " + text + ")").GetTypeCast().GetTypeName()
	written := qualified(named.Names)
	named.Location = e.GetAConst().GetLocation()
	t.typeName(named)
	if qualified(named.Names) == written {
		return e
	}
	return pg.MakeAConstStrNode(qualified(named.Names).SQL()+strings.Repeat("[]", len(named.ArrayBounds)), -1)
}

var called = regexp.MustCompile(`("(?:[^"]|"")+"|[\pL_][\pL\d_$]*)\s*\(`)

// callsOnlyPlain reports whether each of the user's functions that an expression may come to call can run as it is.
func (t *Translation) callsOnlyPlain(e *pg.Node) bool {
	var names []string
	inspect(e, func(n *pg.Node) bool {
		if call := n.GetFuncCall(); call != nil {
			names = append(names, qualified(call.Funcname).Name)
		}
		return true
	})
	for i := 0; i < len(names); i++ {
		for _, f := range t.Catalog.Functions {
			if f.Name.Name != names[i] || !f.Interpreted() {
				continue
			} else if !policy.Plain(t.Server, f) {
				return false
			}
			for _, call := range called.FindAllStringSubmatch(f.Definition, -1) {
				if name := identifiers(strings.TrimPrefix(call[1], "function$"))[0]; !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
		}
	}
	return true
}

// hideLaterType fails for a type that the branch does not have, although the server does: main has made it since, or the branch has dropped it.
func (t *Translation) hideLaterType(n *pg.TypeName, name schema.Name) {
	if name.Schema == "pg_temp" || name.Schema == "" && slices.Contains(t.Temp, name.Name) || t.Type(n).Type != nil {
		return
	}
	element := schema.Name{Schema: name.Schema, Name: strings.TrimPrefix(name.Name, "_")}
	if element != name && t.Type(&pg.TypeName{Names: nameNodes(element.Schema, element.Name)}).Type != nil {
		return
	}
	switch kind := must(t.branch.rewriter.runtime.KindOfType(t.Context, t.Schemas(name), name.Name)); kind {
	case "e", "d", "c":
		err := sqlstate.Errorf(sqlstate.UndefinedObject, `type "%s" does not exist`, strings.Join(nameParts(n.Names), "."))
		err.Position = t.Position(n.Location)
		panic(err)
	case "":
		t.ties.session = t.ties.session || !t.Routine // the next run looks again
	}
}
