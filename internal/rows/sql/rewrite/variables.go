package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A routine converts what it assigns and returns, in many ways and with no cast, so a variable that is a regclass or the
// like may hold any OID. It is cast each time that it is read, which lets out only the branch's own; see alias.go.
// A field of a row is not always read by itself, so such a one cannot be assigned.

var errAssignedAlias = sqlstate.Hinted(unsupported("assigning to a regclass or the like in a row or an OUT parameter"), "Use a variable of its own, or an oid.")

// variables are what is known of a routine's.
type variables struct {
	names   []string
	first   bool                  // they come before columns of the same name
	types   map[string]*bind.Type // as last declared; nil if not known
	untyped map[string]bool       // some declaration of the name has a type that is not known, or is polymorphic
	spelled map[string]string     // the types of those, and of records' fields, that are a regclass or the like
	result  *bind.Type

	recordsHoldAlias bool // some query has filled a record with one
	outputs          bool // an OUT parameter is a regclass or the like, and is returned without being read
}

func newVariables() *variables {
	return &variables{names: []string{"new", "old", "found"}, types: map[string]*bind.Type{}, spelled: map[string]string{}, untyped: map[string]bool{}}
}

func (v *variables) declare(name string, kind *bind.Type) {
	if earlier, known := v.types[name]; known && (aliasOfOID(earlier) != aliasOfOID(kind) || holdsAlias(earlier) && earlier != kind) {
		panic(unsupported("declaring %s both as a regclass or the like and as something else", name))
	}
	v.untyped[name] = v.untyped[name] || kind == nil || kind.Kind == "p"
	v.names, v.types[name], v.spelled[name] = append(v.names, name), kind, aliasOfOID(kind)
}

func (v *variables) all() []string {
	if v == nil {
		return nil
	}
	return v.names
}

func (v *variables) hiding() []string {
	if v == nil || !v.first {
		return nil
	}
	return v.names
}

func (v *variables) typeOf(name string) string {
	if v == nil {
		return ""
	}
	return v.spelled[name]
}

// named returns the type of the variable that a name means, which may have a block's label.
func (v *variables) named(parts []string) *bind.Type {
	if len(parts) == 2 && !slices.Contains(v.names, parts[0]) {
		parts = parts[1:]
	}
	if len(parts) != 1 {
		return nil
	}
	return v.types[parts[0]]
}

// castVariables does that to a piece of PL/pgSQL, and reports whether it had any.
func (t *Translation) castVariables(statement *pg.Node) (found bool) {
	if t.variables == nil || !t.outermost {
		return false
	}
	var look func(n *pg.Node) bool
	look = func(n *pg.Node) bool {
		if result := n.GetResTarget(); result != nil && result.Val != nil {
			keepName(result, func() { inspect(result.Val, look) })
			return false
		}
		parts := nameParts(n.GetColumnRef().GetFields())
		if parameter := n.GetParamRef(); parameter != nil {
			parts = []string{parameterName(int(parameter.Number))}
		}
		kind := t.variables.named(parts)
		if aliasOfOID(kind) == "" || t.bound.Of(n).From != "" {
			return true
		}
		number := map[bool]string{false: "oid", true: "oid[]"}[kind.Element != nil]
		n.Node, found = expression("$1::pg_catalog."+number+"::pg_catalog."+aliasOfOID(kind), &pg.Node{Node: n.Node}).Node, true
		return false
	}
	inspect(statement, look)
	return found
}

// mayHoldAlias reports whether the target of an assignment may be such a field, or a row that has one.
func (t *Translation) mayHoldAlias(parts []string) bool {
	last, fields := parts[len(parts)-1], t.space.names.spelled
	switch kind := t.variables.named(parts); {
	case kind != nil:
		return holdsAlias(kind) || t.variables.outputs && aliasOfOID(kind) != ""
	case len(parts) == 1:
		return (last == "new" || last == "old") && len(fields) > 0
	case t.variables.types[parts[0]] != nil && t.variables.types[parts[0]].Fields != nil:
		return slices.ContainsFunc(t.variables.types[parts[0]].Fields, func(c bind.Column) bool {
			return c.Name == parts[1] && (aliasOfOID(c.Type) != "" || holdsAlias(c.Type))
		})
	}
	return fields[last] != "" || t.variables.types[last] == nil && t.variables.spelled[last] != ""
}

// castResults sees to what the last statement of an SQL function returns.
func (t *Translation) castResults(statement *pg.Node, wanted []*bind.Type) {
	if !slices.ContainsFunc(wanted, func(to *bind.Type) bool { return aliasOfOID(to) != "" || holdsAlias(to) }) {
		return
	}
	t.bind(statement)
	given, results := t.bound.Columns(unwrap(statement)), statement.GetSelectStmt().GetTargetList()
	if len(wanted) == 1 && wanted[0].Fields != nil && (len(given) != 1 || given[0].Type != wanted[0]) {
		row := wanted[0]
		wanted = nil
		for _, field := range row.Fields {
			wanted = append(wanted, field.Type)
		}
	}
	for i, to := range wanted {
		switch {
		case aliasOfOID(to) == "" && !holdsAlias(to), i < len(given) && given[i].Type == to:
		case len(results) == len(wanted) && aliasOfOID(to) != "" && !isStar(results[i].GetResTarget().Val):
			t.convert(results[i].GetResTarget().Val, to)
		default:
			panic(errHiddenAlias)
		}
	}
}
