package alias

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A routine converts what it assigns and returns, in many ways and with no cast, so a variable that is a regclass or the
// like may hold any OID. It is cast each time that it is read, which lets out only the branch's own; see cast.go.
// A field of a row is not always read by itself, so such a one cannot be assigned.

var errAssignedAlias = sqlstate.Hinted(syntax.Unsupported("assigning to a regclass or the like in a row or an OUT parameter"), "Use a variable of its own, or an oid.")

// Variables are what is known of a routine's.
type Variables struct {
	names   []string
	First   bool                  // they come before columns of the same name
	types   map[string]*bind.Type // of the innermost, or else the last, of each name; nil if not known
	untyped map[string]bool       // some declaration of the name has a type that is not known, or is polymorphic
	spelled map[string]string     // the types of those, and of records' fields, that are a regclass or the like
	columns map[string]string     // see LikeColumn
	blocks  []block               // that are open, outermost first
	Result  *bind.Type

	recordsHoldAlias bool // some query has filled a record with one
	outputs          bool // an OUT parameter is a regclass or the like, and is returned without being read
}

// A block is one of a routine's, or a loop.
type block struct {
	label  string
	hidden map[string]*bind.Type // the types that its variables' names had before it
}

// Enter begins one.
func (v *Variables) Enter(label string) {
	v.blocks = append(v.blocks, block{label, map[string]*bind.Type{}})
}

// Leave ends it. A name that has stood for a row with a regclass or the like stays under that suspicion.
func (v *Variables) Leave() {
	last := len(v.blocks) - 1
	for name, kind := range v.blocks[last].hidden {
		if !Holds(v.types[name]) {
			v.types[name] = kind
		}
	}
	v.blocks = v.blocks[:last]
}

// NewVariables has those that any routine may.
func NewVariables() *Variables {
	return &Variables{
		names: []string{"new", "old", "found"}, types: map[string]*bind.Type{}, spelled: map[string]string{}, untyped: map[string]bool{}, columns: map[string]string{},
	}
}

// Declare takes nil for a type that is not known.
func (v *Variables) Declare(name string, kind *bind.Type) {
	earlier, known := v.types[name]
	if known && (Of(earlier) != Of(kind) || Holds(earlier) && earlier != kind) {
		panic(syntax.Unsupported("declaring %s both as a regclass or the like and as something else", name))
	}
	if known && len(v.blocks) > 0 {
		v.blocks[len(v.blocks)-1].hidden[name] = earlier
	}
	v.untyped[name] = v.untyped[name] || kind == nil || kind.Kind == "p"
	v.names, v.types[name], v.spelled[name] = append(v.names, name), kind, Of(kind)
}

// NoteLike takes the variable, column or field from which a declaration copies its type, if any.
func (v *Variables) NoteLike(name string, like []string) {
	if last := len(like) - 1; last > 0 {
		v.columns[name] = like[last]
	} else if last == 0 {
		v.columns[name] = cmp.Or(v.columns[like[0]], v.columns[name])
	}
}

// LikeColumn returns the name of the column whose %TYPE a variable of that name has been given, or "".
func (v *Variables) LikeColumn(name string) string {
	if v == nil {
		return ""
	}
	return v.columns[name]
}

// All returns their names.
func (v *Variables) All() []string {
	if v == nil {
		return nil
	}
	return v.names
}

// Hiding returns those that come before columns.
func (v *Variables) Hiding() []string {
	if v == nil || !v.First {
		return nil
	}
	return v.names
}

func (v *Variables) typeOf(name string) string {
	if v == nil {
		return ""
	}
	return v.spelled[name]
}

// Named returns the type of the variable that a name means, which may have a block's label.
func (v *Variables) Named(parts []string) *bind.Type {
	if len(parts) == 2 && !slices.Contains(v.names, parts[0]) {
		return v.labelled(parts[0], parts[1])
	}
	if len(parts) != 1 {
		return nil
	}
	return v.types[parts[0]]
}

// labelled looks past the blocks that are inside the one with a label. No block has the routine's, which its parameters take.
func (v *Variables) labelled(label, name string) *bind.Type {
	kind := v.types[name]
	for _, inner := range slices.Backward(v.blocks) {
		if inner.label == label || Holds(kind) {
			break
		}
		if earlier, hides := inner.hidden[name]; hides {
			kind = earlier
		}
	}
	return kind
}

// IsUntyped reports whether a variable, which may have a block's label, can hold values of different types.
func (v *Variables) IsUntyped(parts []string) bool { return v.untyped[parts[len(parts)-1]] }

// castVariables does that to a piece of PL/pgSQL, and reports whether it had any.
func (p *Pass) castVariables(statement *pg.Node) (found bool) {
	if p.Variables == nil || p.Site != analysis.Piece {
		return false
	}
	var look func(n *pg.Node) bool
	look = func(n *pg.Node) bool {
		if result := n.GetResTarget(); result != nil && result.Val != nil {
			syntax.KeepName(result, func() { syntax.Inspect(result.Val, look) })
			return false
		}
		parts := syntax.NameParts(n.GetColumnRef().GetFields())
		if parameter := n.GetParamRef(); parameter != nil {
			parts = []string{ParameterName(int(parameter.Number))}
		}
		kind := p.Variables.Named(parts)
		if Of(kind) == "" || p.Bound.Of(n).From != "" {
			return true
		}
		number := map[bool]string{false: "oid", true: "oid[]"}[kind.Element != nil]
		n.Node, found = syntax.Expression("$1::pg_catalog."+number+"::pg_catalog."+Of(kind), &pg.Node{Node: n.Node}).Node, true
		return false
	}
	syntax.Inspect(statement, look)
	return found
}

// mayHoldAlias reports whether the target of an assignment may be such a field, or a row that has one.
func (p *Pass) mayHoldAlias(parts []string) bool {
	last, fields := parts[len(parts)-1], p.Columns
	switch kind := p.Variables.Named(parts); {
	case kind != nil:
		return Holds(kind) || p.Variables.outputs && Of(kind) != ""
	case len(parts) == 1:
		return (last == "new" || last == "old") && len(fields) > 0
	case p.Variables.types[parts[0]] != nil && p.Variables.types[parts[0]].Fields != nil:
		return slices.ContainsFunc(p.Variables.types[parts[0]].Fields, func(c bind.Column) bool {
			return c.Name == parts[1] && (Of(c.Type) != "" || Holds(c.Type))
		})
	}
	return fields[last] != "" || p.Variables.types[last] == nil && p.Variables.spelled[last] != ""
}

// CastResults sees to what the last statement of an SQL function returns.
func (p *Pass) CastResults(statement *pg.Node, wanted []*bind.Type) {
	if !slices.ContainsFunc(wanted, func(to *bind.Type) bool { return Of(to) != "" || Holds(to) }) {
		return
	}
	p.Bind(statement)
	given, results := p.Bound.Columns(syntax.Unwrap(statement)), statement.GetSelectStmt().GetTargetList()
	if len(wanted) == 1 && wanted[0].Fields != nil && (len(given) != 1 || given[0].Type != wanted[0]) {
		row := wanted[0]
		wanted = nil
		for _, field := range row.Fields {
			wanted = append(wanted, field.Type)
		}
	}
	for i, to := range wanted {
		switch {
		case Of(to) == "" && !Holds(to), i < len(given) && given[i].Type == to:
		case len(results) == len(wanted) && Of(to) != "" && !syntax.IsStar(results[i].GetResTarget().Val):
			p.convert(results[i].GetResTarget().Val, to)
		default:
			panic(errHiddenAlias)
		}
	}
}

// ParameterName is the variable that $n stands for.
func ParameterName(number int) string { return fmt.Sprint("$", number) }

// Returns notes the types of the routine's OUT parameters.
func (v *Variables) Returns(outputs []*bind.Type) {
	v.outputs = slices.ContainsFunc(outputs, func(kind *bind.Type) bool { return Of(kind) != "" })
}

// Assigns refuses the target of an assignment that cannot be read safely afterwards.
func (p *Pass) Assigns(target []string) error {
	if len(target) > 0 && p.mayHoldAlias(target) {
		return errAssignedAlias
	}
	return nil
}

// BeforeAssigning checks a field of a record, which converts what it is given to a type that only its last query knows.
func (p *Pass) BeforeAssigning(target []string) string {
	if len(target) < 2 || !p.Variables.untyped[target[len(target)-2]] {
		return ""
	}
	// The first check's plan is tied to the type that the field first had. If that has changed, the whole record is looked at.
	return fmt.Sprintf("BEGIN IF tine_run.is_no_alias(%s) THEN END IF; EXCEPTION WHEN datatype_mismatch THEN IF pg_catalog.num_nulls(tine_run.unmixed_row(%s)) IS NULL THEN END IF; END;",
		syntax.DeparseExpression(syntax.Column(target...)), syntax.DeparseExpression(syntax.Column(target[:len(target)-1]...)))
}

// NoteFields learns which fields are to be spelled, of a record that a query fills.
func (p *Pass) NoteFields(query *pg.Node) {
	p.Bind(query)
	names, types := p.speller(query).columns(query.GetSelectStmt())
	for i, name := range names {
		p.Variables.recordsHoldAlias = p.Variables.recordsHoldAlias || types[i] != ""
		p.Variables.spelled[name] = cmp.Or(types[i], p.Variables.spelled[name])
	}
}

// Printed spells a result of a statement, which its routine turns into text.
func (p *Pass) Printed(statement, value *pg.Node) {
	p.Bind(statement)
	p.checkPrinted(value)
	p.speller(statement).spell(value)
}
