package bind

// PostgreSQL prefers a function or operator that takes exactly a value's domain. It cannot when it is given a branch's
// column, which has the base type. So the binder lists the places where that would change the choice.

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// An Overload is an argument for which one function or operator takes a domain, and another the base type. It may be of another domain.
type Overload struct {
	Value
	Callee string
	Domain schema.Name
	Array  bool     // they take arrays of those
	Node   *pg.Node // nil if the argument has none of its own
}

// A domain is the type of a candidate's argument, or that of its elements.
type domain struct {
	schema.Name
	Array bool
}

// AnyColumn is what a column of a temporary relation has Lost, since it may have been made from any other.
var AnyColumn = new(schema.Column)

func mayHaveLost(v Value) bool { return v.Lost != nil || v.Opaque() }

func lostBy(values []Value) (lost *schema.Column) {
	for _, v := range values {
		lost = cmp.Or(lost, v.Lost)
	}
	return lost
}

func (b *binder) noteOverloads(callee string, candidates []candidate, nodes []*pg.Node, args []Value, operator bool) {
	if !slices.ContainsFunc(args, mayHaveLost) {
		return
	}
	for _, c := range candidates {
		for i, wanted := range c.domains {
			if wanted == (domain{}) || !mayHaveLost(args[i]) || !mayMatchExactly(c, args, operator) {
				continue
			}
			base := Scope{Names: b.Names}.namedType(wanted.Name).Type
			if wanted.Array {
				base = base.Array()
			}
			seen := slices.Clone(args) // by the server, if the argument is of that domain
			if seen[i].Opaque() {
				seen[i] = Value{Type: base, Own: true}
			} else if base != nil && seen[i].Type != base {
				continue
			}
			if slices.ContainsFunc(candidates, func(other candidate) bool { return other.args[i] != nil && b.fits(other, seen) }) {
				b.result.Overloads = append(b.result.Overloads, Overload{args[i], callee, wanted.Name, wanted.Array, nodes[i]})
			}
		}
	}
}

// compareSubject binds one WHEN of a CASE that has a subject, which can hold no cast but may decide an overload.
func (b *binder) compareSubject(e *Expression, subject, when *pg.Node, values []Value) {
	before := len(b.result.Overloads)
	b.operator(e, schema.Name{Name: "="}, []*pg.Node{nil, when}, values)
	for i, o := range b.result.Overloads[before:] {
		b.result.Overloads[before+i].Node = cmp.Or(o.Node, subject)
	}
}

// mayMatchExactly is the only step of PostgreSQL's choice in which a domain counts.
func mayMatchExactly(c candidate, args []Value, operator bool) bool {
	for i, v := range args {
		switch wanted := c.args[i]; {
		case v.Untyped:
			if !operator || wanted != nil {
				return false
			}
		case v.Type == nil, v.Type == wanted:
		case wanted != nil, !v.Own && v.Lost == nil && !v.Type.Own:
			return false
		}
	}
	return true
}

// noteOverloadedCall takes the candidates of the server, and adds those of the catalog.
func (b *binder) noteOverloadedCall(call *pg.FuncCall, own []*schema.Function, others []candidate) {
	var nodes []*pg.Node
	var args []Value
	for _, n := range call.Args {
		n = cmp.Or(n.GetNamedArgExpr().GetArg(), n)
		nodes, args = append(nodes, n), append(args, b.at(n).Value)
	}
	if len(own)+len(others) < 2 || call.AggWithinGroup || !slices.ContainsFunc(args, mayHaveLost) {
		return
	}
	all := slices.Clone(others)
	for _, f := range own {
		if c, ok := b.ownCandidate(f, call); ok {
			all = append(all, c)
		}
	}
	b.noteOverloads(syntax.Qualified(call.Funcname).Name, all, nodes, args, false)
}

// ownCandidate has the types that one of the catalog's functions wants, in the order of a call's arguments.
func (b *binder) ownCandidate(f *schema.Function, call *pg.FuncCall) (c candidate, _ bool) {
	if f.Kind == "a" && strings.Contains(f.Arguments, "ORDER BY") {
		return c, false
	}
	inputs := slices.DeleteFunc(syntax.Parse("CREATE FUNCTION f("+f.Arguments+")").GetCreateFunctionStmt().Parameters, func(n *pg.Node) bool {
		return n.GetFunctionParameter().Mode == pg.FunctionParameterMode_FUNC_PARAM_OUT
	})
	last := len(inputs) - 1
	spread := last >= 0 && inputs[last].GetFunctionParameter().Mode == pg.FunctionParameterMode_FUNC_PARAM_VARIADIC && !call.FuncVariadic
	for at, arg := range call.Args {
		if spread {
			at = min(at, last)
		}
		if named := arg.GetNamedArgExpr(); named != nil {
			at = slices.IndexFunc(inputs, func(n *pg.Node) bool { return n.GetFunctionParameter().Name == named.Name })
		}
		if at < 0 || at >= len(inputs) {
			return c, false
		}
		name := inputs[at].GetFunctionParameter().ArgType
		if spread && at == last {
			name.ArrayBounds = nil
		}
		if wanted := (Scope{Names: b.Names}).Type(name); wanted.Own {
			c.args, c.domains = append(c.args, nil), append(c.domains, domain{syntax.Qualified(name.Names), len(name.ArrayBounds) > 0})
		} else {
			c.args, c.domains = append(c.args, wanted.Type), append(c.domains, domain{})
		}
	}
	return c, len(call.Args) >= len(inputs) || strings.Contains(f.Definition, " DEFAULT ")
}
