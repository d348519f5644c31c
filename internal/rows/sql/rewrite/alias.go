package rewrite

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// PostgreSQL prints a regclass and its kin from the real catalogs, in results and in errors, so any OID that got into
// one would show the name of another branch's object. An explicit cast looks in the branch's own catalog instead.
// So each implicit one is made explicit, and where a value would come in with no cast, the statement is refused.

var (
	// mayMakeAlias also matches pg_typeof and the catalogs, which have such columns.
	mayMakeAlias = regexp.MustCompile(`(?i)\bpg_(type|proc|op|a[gm]|con|ts|range|seq|prep|stat_ext|part)|` + strings.ReplaceAll(strings.Join(slices.Collect(maps.Keys(spelledTypes)), "|"), "[]", ""))
	fillsRow     = regexp.MustCompile(`populate_record|_to_record`)

	errHiddenAlias = sqlstate.Hinted(unsupported("making a regclass or the like with no cast of its own"), "Select each such value by itself, and cast it.")
)

// aliasOfOID returns the name of a type that is one of spelledTypes, or "".
func aliasOfOID(t *bind.Type) string {
	if t == nil || t.Schema != "pg_catalog" {
		return ""
	}
	name := t.Name.Name
	if t.Element != nil {
		name = t.Element.Name.Name + "[]"
	}
	return map[bool]string{true: name}[spelledTypes[name] != 0]
}

// holdsAlias reports whether one of the user's row types has such a field.
func holdsAlias(t *bind.Type) bool {
	if t.Elements() != nil {
		t = t.Element
	}
	return t != nil && t.Own && hasAlias(t.Fields)
}

func hasAlias(fields []bind.Column) bool {
	return slices.ContainsFunc(fields, func(c bind.Column) bool { return aliasOfOID(c.Type) != "" || holdsAlias(c.Type) })
}

// filledRow returns the row whose fields a node sets from JSON or an hstore, or nil.
func filledRow(n *pg.Node) *pg.Node {
	if call := n.GetFuncCall(); len(call.GetArgs()) > 1 && fillsRow.MatchString(qualified(call.Funcname).Name) {
		return call.Args[0]
	}
	if e := n.GetAExpr(); qualified(e.GetName()).Name == "#=" {
		return e.Lexpr
	}
	return nil
}

func (t *Translation) castToNames(statement *pg.Node) {
	if s := statement.GetCopyStmt(); s.GetIsFrom() {
		row := t.bound.Row(s.Relation)
		if slices.ContainsFunc(row.Fields, func(c bind.Column) bool {
			return (aliasOfOID(c.Type) != "" || holdsAlias(c.Type)) && (len(s.Attlist) == 0 || slices.Contains(nameParts(s.Attlist), c.Name))
		}) {
			panic(errHiddenAlias)
		}
	}
	if slices.ContainsFunc(t.bound.Unwritten, func(to *bind.Type) bool { return aliasOfOID(to) != "" || holdsAlias(to) }) {
		panic(errHiddenAlias)
	}
	type conversion struct {
		value *pg.Node
		to    *bind.Type
	}
	var found []conversion
	inspect(statement, func(n *pg.Node) bool {
		known, call := t.bound.Of(n), n.GetFuncCall()
		if cast := n.GetTypeCast(); cast != nil && spelledType(cast.TypeName) == "" { // to a domain or a row
			found = append(found, conversion{cast.Arg, known.Type})
		}
		if row := filledRow(n); row != nil {
			if base := t.bound.Of(row); holdsAlias(base.Type) || hasAlias(base.Fields) {
				panic(errHiddenAlias)
			}
			t.noteMixed(row)
		}
		if t.readsAlias(n) {
			panic(errHiddenAlias)
		}
		found = append(found, conversion{n, known.Wanted})
		return !t.builtin(call.GetFuncname(), sequenceFunctions...)
	})
	for _, c := range found {
		t.convert(c.value, c.to)
	}
}

// readsAlias reports whether a node names such a type for what it takes out of JSON or XML.
func (t *Translation) readsAlias(n *pg.Node) bool {
	names := []*pg.TypeName{n.GetRangeTableFuncCol().GetTypeName(), n.GetJsonTableColumn().GetTypeName(), n.GetJsonFuncExpr().GetOutput().GetTypeName()}
	if f := n.GetRangeFunction(); f != nil && contains(f, func(part *pg.Node) bool {
		return fillsRow.MatchString(qualified(part.GetFuncCall().GetFuncname()).Name)
	}) {
		inspect(f, func(part *pg.Node) bool {
			names = append(names, part.GetColumnDef().GetTypeName())
			return true
		})
	}
	return slices.ContainsFunc(names, func(name *pg.TypeName) bool {
		to := t.bound.Type(name).Type
		return aliasOfOID(to) != "" || holdsAlias(to)
	})
}

func (t *Translation) convert(value *pg.Node, to *bind.Type) {
	from, alias := t.bound.Of(value).Type, aliasOfOID(to)
	switch row, array := value.GetRowExpr(), value.GetAArrayExpr(); {
	case from == to, value.GetAConst().GetIsnull():
	case alias != "":
		value.Node = expression("$1::pg_catalog."+alias, &pg.Node{Node: value.Node}).Node
	case !holdsAlias(to):
	case row != nil && len(row.Args) == len(to.Fields):
		for i, field := range row.Args {
			t.convert(field, to.Fields[i].Type)
		}
	case array != nil:
		for _, element := range array.Elements {
			t.convert(element, to.Element)
		}
	case t.bound.Of(value).Untyped, from != nil && from.Category == "S":
		panic(errHiddenAlias)
	}
}
