package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

var namedResult = lazy.Compile(`OUT |TABLE\(`)

func (b *binder) call(f *pg.FuncCall, e *Expression, in *level) Value {
	name, args := syntax.Qualified(f.Funcname), make([]Value, len(f.Args))
	for i, n := range f.Args {
		args[i] = b.expression(n, in)
	}
	b.walkAll(in, f.AggOrder, f.Over.GetPartitionClause(), f.Over.GetOrderClause(), []*pg.Node{f.Over.GetStartOffset(), f.Over.GetEndOffset()})
	b.conditions(in, f.AggFilter)

	e.Routines = b.OwnFunctions(name)
	count := len(args)
	if f.AggWithinGroup {
		count += len(f.AggOrder)
	}
	var all []candidate
	for _, function := range b.functions[name.Name] {
		if function.Users && !b.runsAsItIs(function, e.Routines) {
			continue
		}
		if c, ok := function.taking(count, f.FuncVariadic); ok {
			all = append(all, c)
		}
	}
	candidates := b.visible(name, all)
	for _, c := range candidates { // not just those chosen, so that a wrong type lets nothing through
		b.result.Named = union(b.result.Named, c.function)
	}
	positional := !f.AggWithinGroup && !slices.ContainsFunc(f.Args, func(n *pg.Node) bool { return n.GetNamedArgExpr() != nil })
	b.noteOverloadedCall(f, e.Routines, candidates)
	switch {
	case len(e.Routines) > 0:
		e.Runs = union(e.Runs, Unknown)
		return b.ownResult(e.Routines, slices.ContainsFunc(candidates, func(c candidate) bool { return !c.function.Users }))
	case !positional, len(args) == 1 && b.mayCast(name, args[0], candidates):
		e.Runs = union(e.Runs, Unknown)
		return Value{}
	}
	return b.apply(e, b.choose(candidates, args, false), f.Args, args)
}

// runsAsItIs reports whether one of main's functions stands for one of the catalog's, which cannot be copied.
func (b *binder) runsAsItIs(f *Function, own []*schema.Function) bool {
	return f.Language != "sql" && f.Language != "plpgsql" && slices.ContainsFunc(own, func(o *schema.Function) bool {
		return o.Name == f.Name && o.Language == f.Language
	})
}

// mayCast reports whether a call may be read as a cast to the type of its name.
func (b *binder) mayCast(name schema.Name, arg Value, candidates []candidate) bool {
	exact := slices.ContainsFunc(candidates, func(c candidate) bool { return arg.Type != nil && c.args[0] == arg.Type })
	return !exact && b.namedType(name).Type != nil
}

func (b *binder) ownResult(own []*schema.Function, overloads bool) Value {
	if overloads || slices.ContainsFunc(own, func(f *schema.Function) bool { return f.Result != own[0].Result }) {
		return Value{}
	}
	result := b.resultOf(own[0])
	if len(own) > 1 && result.Type.Is("record") {
		return Value{}
	}
	return result
}

// taking returns the function as a candidate for so many arguments.
func (f *Function) taking(count int, packed bool) (candidate, bool) {
	c := candidate{schema: f.Schema, function: f}
	switch {
	case f.variadic != nil && !packed && count >= len(f.args):
		c.args = slices.Concat(f.args[:len(f.args)-1], slices.Repeat([]*Type{f.variadic}, count-len(f.args)+1))
	case count <= len(f.args) && count >= len(f.args)-f.defaults:
		c.args, c.domains = f.args[:count], f.domains[:min(count, len(f.domains))]
	default:
		return c, false
	}
	return c, true
}
