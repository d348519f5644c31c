package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A parameter that the client has not declared takes its type from the first use that PostgreSQL comes to, and the
// rewrite may change which that is. So each use is bound as if it were the first. If they disagree, the statement is
// bound again with that parameter as Fickle.
type parameter struct {
	wanted map[*pg.ParamRef]*Type // nil where a use wants a type that is not known
	fickle bool
}

func (b *binder) parameter(p *pg.ParamRef) Value {
	switch i := int(p.Number) - 1; {
	case i == 0 && b.Given != nil:
		return b.rowOf(Relation{Table: b.Given})
	case b.Routine || i < 0 || b.parameters == nil:
		return Value{}
	case i < len(b.declared):
		return concrete(b.declared[i])
	case i < len(b.Params) && b.Params[i] != 0 && !b.byOID[b.Params[i]].Type.Is("unknown"):
		return concrete(b.byOID[b.Params[i]])
	}
	known := b.parameters[p.Number]
	if known == nil {
		known = &parameter{wanted: map[*pg.ParamRef]*Type{}}
		b.parameters[p.Number] = known
	}
	known.wanted[p] = nil
	return Value{Untyped: !known.fickle, Fickle: known.fickle}
}

// want notes the type that a context gives an untyped value. neutral is a context that gives it none.
func (b *binder) want(n *pg.Node, t *Type) {
	if p := n.GetParamRef(); p != nil && b.parameters[p.Number] != nil {
		b.parameters[p.Number].wanted[p] = t
	}
}

var neutral = new(Type)

// markFickle reports whether any parameter is.
func (b *binder) markFickle() (found bool) {
	for _, p := range b.parameters {
		var wanted []*Type
		for _, t := range p.wanted {
			if t != neutral {
				wanted = append(wanted, t)
			}
		}
		p.fickle = len(wanted) > 1 && slices.ContainsFunc(wanted, func(t *Type) bool { return !interchangeable(t, wanted[0]) })
		found = found || p.fickle
	}
	return found
}

// interchangeable reports whether taking one type for the other changes no cast that can fail.
func interchangeable(a, b *Type) bool {
	both := func(names ...string) bool { return a.Is(names...) && b.Is(names...) }
	return a != nil && a == b || both("int2", "int4", "int8") || both("text", "varchar")
}
