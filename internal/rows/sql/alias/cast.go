package alias

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var (
	// MayMake matches text that may make a column of such a type. That includes pg_typeof and the catalogs.
	MayMake  = lazy.Compile(`(?i)\bpg_(type|proc|op|a[gm]|con|ts|range|seq|prep|stat_ext|part)|` + strings.ReplaceAll(strings.Join(slices.Collect(maps.Keys(spelledTypes)), "|"), "[]", ""))
	fillsRow = lazy.Compile(`populate_record|_to_record`)

	errHiddenAlias = sqlstate.Hinted(syntax.Unsupported("making a regclass or the like with no cast of its own"), "Select each such value by itself, and cast it.")
)

// Of returns the name of a type that is one of spelledTypes, or "".
func Of(t *bind.Type) string {
	if t == nil || t.Schema != "pg_catalog" {
		return ""
	}
	name := t.Name.Name
	if t.Element != nil {
		name = t.Element.Name.Name + "[]"
	}
	return map[bool]string{true: name}[spelledTypes[name] != 0]
}

// Holds reports whether one of the user's row types has such a field.
func Holds(t *bind.Type) bool {
	if t.Elements() != nil {
		t = t.Element
	}
	return t != nil && t.Own && hasAlias(t.Fields)
}

func hasAlias(fields []bind.Column) bool {
	return slices.ContainsFunc(fields, func(c bind.Column) bool { return Of(c.Type) != "" || Holds(c.Type) })
}

// filledRow returns the row whose fields a node sets from JSON or an hstore, or nil.
func filledRow(n *pg.Node) *pg.Node {
	if call := n.GetFuncCall(); len(call.GetArgs()) > 1 && fillsRow.MatchString(syntax.Qualified(call.Funcname).Name) {
		return call.Args[0]
	}
	if e := n.GetAExpr(); syntax.Qualified(e.GetName()).Name == "#=" {
		return e.Lexpr
	}
	return nil
}

func (p *Pass) castToNames(statement *pg.Node) {
	if s := statement.GetCopyStmt(); s.GetIsFrom() {
		row := p.Bound.Row(s.Relation)
		if slices.ContainsFunc(row.Fields, func(c bind.Column) bool {
			return (Of(c.Type) != "" || Holds(c.Type)) && (len(s.Attlist) == 0 || slices.Contains(syntax.NameParts(s.Attlist), c.Name))
		}) {
			panic(errHiddenAlias)
		}
	}
	if slices.ContainsFunc(p.Bound.Unwritten, func(to *bind.Type) bool { return Of(to) != "" || Holds(to) }) {
		panic(errHiddenAlias)
	}
	if slices.ContainsFunc(p.Bound.Printed, func(from *bind.Type) bool { return Of(from) != "" }) {
		panic(sqlstate.Hinted(syntax.Unsupported("storing a regclass or the like as text, with no cast of its own,"), "Select each such value by itself, and cast it."))
	}
	type conversion struct {
		value *pg.Node
		to    *bind.Type
	}
	var found []conversion
	var printed []*pg.Node // by an assignment, where only a cast that is written gets spelled
	syntax.Inspect(statement, func(n *pg.Node) bool {
		known, call := p.Bound.Of(n), n.GetFuncCall()
		if cast := n.GetTypeCast(); cast != nil && spelledType(cast.TypeName) == "" { // to a domain or a row
			found = append(found, conversion{cast.Arg, known.Type})
		}
		if row := filledRow(n); row != nil {
			base := p.Bound.Of(row)
			if Holds(base.Type) || hasAlias(base.Fields) {
				panic(errHiddenAlias)
			}
			if base.Opaque() || base.Type.Is("record") {
				p.noteRow(row)
			}
		}
		if p.readsAlias(n) {
			panic(errHiddenAlias)
		}
		found = append(found, conversion{n, known.Wanted})
		if Of(known.Type) != "" && known.Wanted.IsText() {
			printed = append(printed, n)
		}
		return !p.Builtin(call.GetFuncname(), syntax.SequenceFunctions...)
	})
	for _, c := range found {
		p.convert(c.value, c.to)
	}
	for _, value := range printed {
		value.Node = syntax.Expression("$1::pg_catalog.text", &pg.Node{Node: value.Node}).Node
	}
}

// readsAlias reports whether a node names such a type for what it takes out of JSON or XML.
func (p *Pass) readsAlias(n *pg.Node) bool {
	names := []*pg.TypeName{n.GetRangeTableFuncCol().GetTypeName(), n.GetJsonTableColumn().GetTypeName(), n.GetJsonFuncExpr().GetOutput().GetTypeName()}
	if f := n.GetRangeFunction(); f != nil && syntax.Contains(f, func(part *pg.Node) bool {
		return fillsRow.MatchString(syntax.Qualified(part.GetFuncCall().GetFuncname()).Name)
	}) {
		syntax.Inspect(f, func(part *pg.Node) bool {
			names = append(names, part.GetColumnDef().GetTypeName())
			return true
		})
	}
	return slices.ContainsFunc(names, func(name *pg.TypeName) bool {
		to := p.Bound.Type(name).Type
		return Of(to) != "" || Holds(to)
	})
}

func (p *Pass) convert(value *pg.Node, to *bind.Type) {
	from, alias := p.Bound.Of(value).Type, Of(to)
	switch row, array := value.GetRowExpr(), value.GetAArrayExpr(); {
	case from == to, value.GetAConst().GetIsnull():
	case alias != "":
		value.Node = syntax.Expression("$1::pg_catalog."+alias, &pg.Node{Node: value.Node}).Node
	case !Holds(to):
	case row != nil && len(row.Args) == len(to.Fields):
		for i, field := range row.Args {
			p.convert(field, to.Fields[i].Type)
		}
	case array != nil:
		for _, element := range array.Elements {
			p.convert(element, to.Element)
		}
	case p.Bound.Of(value).Untyped, from != nil && from.Category == "S":
		panic(errHiddenAlias)
	}
}
