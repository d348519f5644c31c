package bind

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// This file follows "Type Conversion" in PostgreSQL's manual.

// A candidate is an operator, or a function with one number of arguments.
type candidate struct {
	schema   string
	function *Function
	args     []*Type  // nil for one of the user's types
	domains  []domain // of those arguments that have one; see noteOverloads
}

// choose returns the candidates that PostgreSQL may pick for these arguments. With all their types known, that is one.
func (b *binder) choose(candidates []candidate, args []Value, operator bool) []candidate {
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !b.fits(c, args) })
	unsure := slices.ContainsFunc(args, func(v Value) bool { return v.Opaque() || v.Type != nil && v.Type.Own && b.ownImplicit })
	if unsure || slices.ContainsFunc(candidates, func(c candidate) bool { return takesOwn(c, args) }) {
		return undominated(candidates, args)
	}
	assumed := assume(args, operator)
	if i := slices.IndexFunc(candidates, func(c candidate) bool { return matches(c, assumed, false) == len(args) }); i >= 0 {
		return candidates[i : i+1] // they are in the order of the search path
	}
	candidates = best(candidates, func(c candidate) int { return matches(c, args, false) })
	candidates = best(candidates, func(c candidate) int { return matches(c, args, true) })
	return byUntyped(candidates, args)
}

// assume gives an operator's untyped argument the type of its other, as the search for an exact match does.
func assume(args []Value, operator bool) []Value {
	assumed := slices.Clone(args)
	if operator && len(args) == 2 && args[0].Untyped != args[1].Untyped {
		assumed[0].Type = cmp.Or(args[0].Type, args[1].Type)
		assumed[1].Type = assumed[0].Type
	}
	return assumed
}

// takesOwn reports whether a candidate may be one that the user has made for the type of an argument.
func takesOwn(c candidate, args []Value) bool {
	for i, t := range c.args {
		if t == nil && !args[i].Untyped {
			return true
		}
	}
	return false
}

func matches(c candidate, args []Value, orPreferred bool) (count int) {
	for i, t := range c.args {
		if given := args[i].Type; given != nil && t != nil && (given == t || orPreferred && t.Preferred && t.Category == given.Category) {
			count++
		}
	}
	return count
}

func best(candidates []candidate, score func(candidate) int) []candidate {
	top := 0
	for _, c := range candidates {
		top = max(top, score(c))
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return score(c) < top })
}

// undominated drops each candidate that loses to another whatever the arguments that are not known turn out to be.
func undominated(candidates []candidate, args []Value) (kept []candidate) {
	beats := func(better, worse candidate) bool {
		for i, v := range args {
			if better.args[i] != worse.args[i] && (v.Type == nil || better.args[i] != v.Type) || worse.args[i] == nil {
				return false
			}
		}
		return !slices.Equal(better.args, worse.args)
	}
	for _, c := range candidates {
		if !slices.ContainsFunc(candidates, func(other candidate) bool { return beats(other, c) }) {
			kept = append(kept, c)
		}
	}
	return kept
}

// byUntyped prefers strings for untyped arguments, and then a category's preferred type.
func byUntyped(candidates []candidate, args []Value) []candidate {
	kept := slices.Clone(candidates)
	for i, v := range args {
		if !v.Untyped || len(candidates) < 2 {
			continue
		}
		if slices.ContainsFunc(candidates, func(c candidate) bool { return c.args[i] == nil }) {
			return candidates
		}
		category := candidates[0].args[i].Category
		if slices.ContainsFunc(candidates, func(c candidate) bool { return c.args[i].Category == "S" }) {
			category = "S"
		} else if slices.ContainsFunc(candidates, func(c candidate) bool { return c.args[i].Category != category }) {
			return candidates
		}
		preferred := slices.ContainsFunc(candidates, func(c candidate) bool { return c.args[i].Category == category && c.args[i].Preferred })
		kept = slices.DeleteFunc(kept, func(c candidate) bool { return c.args[i].Category != category || preferred && !c.args[i].Preferred })
	}
	if len(kept) == 0 {
		return candidates
	}
	return kept
}

func (b *binder) fits(c candidate, args []Value) bool {
	for i, v := range args {
		switch t := c.args[i]; {
		case v.Type == nil:
		case t == nil:
			if !v.Own && !v.Type.Own && !b.ownImplicit {
				return false
			}
		case !b.converts(v.Type, t):
			return false
		}
	}
	return true
}

// converts reports whether a value of one type may be passed as another.
func (b *binder) converts(from, to *Type) bool {
	if from == to || b.casts[[2]*Type{from, to}].implicit || from.Own && b.ownImplicit {
		return true
	}
	if to.Kind != "p" {
		return from.Is("record") && to.Kind == "c" || from.Element != nil && to.Element != nil && b.converts(from.Element, to.Element)
	}
	switch strings.Replace(to.Name.Name, "compatible", "", 1) {
	case "any", "anyelement":
		return true
	case "anyarray":
		return from.Category == "A"
	case "anynonarray":
		return from.Category != "A"
	case "anyenum":
		return from.Kind == "e"
	case "anyrange":
		return from.Kind == "r"
	case "anymultirange":
		return from.Kind == "m"
	}
	return to.Is("record") && from.Kind == "c"
}

// castsOf returns what makes a value of one type from another.
func (b *binder) castsOf(v Value, to *Type) []*Function {
	from := v.Type
	switch c, listed := b.casts[[2]*Type{from, to}]; {
	case v.Untyped, from != nil && from == to, to != nil && to.Kind == "p" && !strings.HasPrefix(to.Name.Name, "anycompatible"):
		return nil
	case listed && c.function == nil:
		return nil
	case listed:
		return []*Function{c.function}
	case from == nil && to != nil && to.Kind != "p":
		return b.castsTo(to)
	case from != nil && from.Own, to != nil && to.Own, to == nil && len(b.ownCasts) > 0:
		return append(slices.Clip(b.ownCasts), Unknown)
	}
	return []*Function{Unknown}
}

// NoteAssigned notes the user's casts by which a bound expression may go into a column.
func (r *Result) NoteAssigned(n *pg.Node, in Scope, table *schema.Table, column string) {
	to, _ := find(in.tableColumns(table), column)
	r.noteCasts(n, in, to.Type)
}

// NoteStored is NoteAssigned for a column that is stored as some type. It does not read the table's other columns.
func (r *Result) NoteStored(n *pg.Node, in Scope, stored string) {
	r.noteCasts(n, in, in.TypeOf(stored).Type)
}

func (r *Result) noteCasts(n *pg.Node, in Scope, to *Type) {
	if e := r.nodes[n.GetNode()]; e != nil {
		for _, f := range (&binder{Scope: in}).castsOf(e.Value, to) {
			if f.Users {
				e.Casts = union(e.Casts, f)
			}
		}
	}
}

// castsTo returns the functions of every implicit cast to a type.
func (b *binder) castsTo(to *Type) (functions []*Function) {
	if to.Element != nil {
		return b.castsTo(to.Element)
	}
	if b.ownImplicit {
		functions = append(slices.Clone(b.ownCasts), Unknown)
	}
	return append(functions, b.implicitTo[to]...)
}

// A usersCast has a function of the user's. Its target is nil if that is the user's too.
type usersCast struct {
	function *Function
	target   *Type
}

// usersCastsTo returns the user's functions that an explicit cast to a type may run, whatever it is given.
func (b *binder) usersCastsTo(to Value) (functions []*Function) {
	for _, c := range b.usersCasts {
		if to.Type == nil || to.Type.Own || to.Type.Kind == "c" || c.target != nil && (c.target == to.Type || c.target == to.Type.Element) {
			functions = append(functions, c.function)
		}
	}
	return functions
}

// coerce notes that a context converts an expression, which has been bound. to is nil if it is not known.
func (b *binder) coerce(n *pg.Node, to *Type) {
	e := b.at(n)
	e.Wanted = to
	b.want(n, to)
	b.addCasts(e, b.castsOf(e.Value, to))
	_, listed := b.casts[[2]*Type{e.Type, to}]
	if !listed && e.Type != nil && to != nil {
		e.OpenCast = max(e.OpenCast, displacers(n, e.Value, to))
	}
}

// displacers returns the casts that converting a node might come to use. ROW and ARRAY convert their parts instead.
func displacers(n *pg.Node, from Value, to *Type) Reach {
	core := func(t *Type) bool {
		return t != nil && t.Schema == "pg_catalog" && t.Kind == "b" && !t.Own
	}
	switch {
	case from.Untyped, from.Fickle, from.Type == to && to != nil, n.GetRowExpr() != nil, n.GetAArrayExpr() != nil:
		return NoCaller
	case core(from.Type) && core(to) && !from.Own:
		return CoreCaller
	}
	return UsualCaller
}

func (b *binder) addCasts(e *Expression, casts []*Function) {
	e.Casts = union(e.Casts, casts...)
	b.result.Implied = union(b.result.Implied, casts...)
}

func union(set []*Function, more ...*Function) []*Function {
	for _, f := range more {
		if !slices.Contains(set, f) {
			set = append(set, f)
		}
	}
	return set
}

// common returns the type that CASE, UNION and the like give to values that stand side by side.
func (b *binder) common(values ...Value) Value {
	var result Value
	for _, v := range values {
		switch have := result.Type; {
		case v.Untyped:
		case v.Type == nil, have != nil && have.Category != v.Type.Category:
			return Value{}
		case have == nil:
			result = v
		case have != v.Type && !have.Preferred && b.converts(have, v.Type) && !b.converts(v.Type, have):
			result = valueOf(v.Type)
		default:
			result.Own, result.Bounded = result.Own || v.Own, result.Bounded && v.Bounded
			result.Fields = have.Fields
		}
	}
	if result.Type == nil {
		return b.core("text")
	}
	result.Lost = lostBy(values)
	if slices.ContainsFunc(values, func(v Value) bool { return !v.Own && v.Lost == nil }) { // a domain stays only if all have it
		result.Lost = nil
	}
	result.Bounded = result.Bounded && !slices.ContainsFunc(values, func(v Value) bool { return v.Untyped })
	return result
}

// unify converts expressions, which have been bound, to their common type.
func (b *binder) unify(nodes ...*pg.Node) Value {
	values := make([]Value, len(nodes))
	for i, n := range nodes {
		values[i] = b.at(n).Value
	}
	result := b.common(values...)
	for _, n := range nodes {
		b.coerce(n, result.Type)
	}
	if result.Type == nil {
		b.mix(nodes, values)
	}
	return result
}

// mix notes values that stand side by side, and whose common type is not known.
func (b *binder) mix(nodes []*pg.Node, values []Value) {
	if len(slices.DeleteFunc(slices.Clone(values), func(v Value) bool { return v.Null })) < 2 {
		return
	}
	for i, v := range values {
		switch {
		case v.Type != nil:
			b.result.Unwritten = append(b.result.Unwritten, v.Type)
		case !v.Opaque():
		case nodes[i] == nil:
			b.result.Blind = true
		default:
			b.at(nodes[i]).Mixed = true
		}
	}
}

// mixArguments is mix for the arguments of a function like array_append, which are given one type.
func (b *binder) mixArguments(c candidate, nodes []*pg.Node, args []Value) {
	var mixed []*pg.Node
	var values []Value
	var kinds []*Type
	for i, t := range c.args {
		if t != nil && strings.HasPrefix(t.Name.Name, "anycompatible") {
			mixed, values = append(mixed, nodes[i]), append(values, args[i])
			kinds = append(kinds, cmp.Or(args[i].Type.Elements(), args[i].Type))
		}
	}
	if slices.Contains(kinds, nil) || len(slices.Compact(kinds)) > 1 {
		b.mix(mixed, values)
	}
}

// actual returns the type that a candidate's pseudo-type stands for, given its arguments, or nil.
func (b *binder) actual(declared *Type, c candidate, args []Value) *Type {
	if declared == nil || declared.Kind != "p" {
		return declared
	} else if declared.Is("record") {
		return nil
	}
	var element *Type
	for i, t := range c.args {
		switch given := args[i].Type; {
		case given == nil || t == nil || t.Is("any"):
		case t == declared && !strings.Contains(t.Name.Name, "compatible"):
			return given
		case t.Is("anyarray"):
			element = given.Element
		case t.Is("anyelement", "anynonarray", "anyenum"):
			element = given
		}
	}
	switch {
	case declared.Is("anyarray"):
		return element.Array()
	case declared.Is("anyelement", "anynonarray", "anyenum"):
		return element
	}
	return nil
}

// apply notes the casts of the arguments to the chosen candidates, and returns the result on which those agree.
// A node is nil where the argument has none of its own, and its casts then count as e's.
func (b *binder) apply(e *Expression, chosen []candidate, nodes []*pg.Node, args []Value) (result Value) {
	if len(chosen) == 0 {
		e.Runs = union(e.Runs, Unknown)
	}
	wanted := make([]*Type, len(args))
	for n, c := range chosen {
		e.Runs = union(e.Runs, c.function)
		if len(chosen) == 1 || !slices.ContainsFunc(args, func(v Value) bool { return v.Type != nil && v.Type.Element == nil }) { // or it may be text's ||
			b.mixArguments(c, nodes, args)
		}
		for i, v := range args {
			casts := b.castsOf(v, c.args[i])
			if nodes[i] == nil {
				e.Runs, b.result.Implied = union(e.Runs, casts...), union(b.result.Implied, casts...)
			} else {
				b.addCasts(b.at(nodes[i]), casts)
			}
			if t := b.actual(c.args[i], c, args); n == 0 || t != wanted[i] {
				wanted[i] = map[bool]*Type{true: t}[n == 0]
			}
		}
		v := b.returned(c.function.result, b.outputs(c, args))
		if v.Type != nil && v.Type.Kind == "p" && v.Fields == nil {
			v = valueOf(b.actual(v.Type, c, args))
			v.Lost = lostBy(args)
		}
		if n == 0 {
			result = v
		} else if v.Type != result.Type || v.Fields != nil {
			result = Value{}
		}
	}
	for i, n := range nodes {
		b.at(n).Wanted = wanted[i]
		b.want(n, wanted[i])
	}
	return result
}

func (b *binder) outputs(c candidate, args []Value) []Column {
	out := slices.Clone(c.function.out)
	for i := range out {
		out[i].Value = valueOf(b.actual(out[i].Type, c, args))
	}
	return out
}
