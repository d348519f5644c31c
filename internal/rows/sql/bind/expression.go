package bind

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// expression binds a node and all that is inside it, and returns its value.
func (b *binder) expression(n *pg.Node, in *level) Value {
	if n.GetNode() == nil {
		return Value{}
	}
	e := b.at(n)
	e.Value = b.value(n, e, in)
	b.result.MeetsRows = b.result.MeetsRows || e.Type != nil && e.Type.Own || e.Opaque() && len(e.Routines) > 0
	return e.Value
}

func (b *binder) value(n *pg.Node, e *Expression, in *level) Value {
	boolean := b.core("bool")
	switch v := n.Node.(type) {
	case *pg.Node_AConst:
		return b.literal(v.AConst)
	case *pg.Node_ParamRef:
		return b.parameter(v.ParamRef)
	case *pg.Node_ColumnRef:
		return b.column(v.ColumnRef, e, in)
	case *pg.Node_AIndirection:
		return b.indirection(v.AIndirection, e, in)
	case *pg.Node_TypeCast:
		return b.cast(v.TypeCast, e, in)
	case *pg.Node_AExpr:
		return b.operation(v.AExpr, e, in)
	case *pg.Node_FuncCall:
		return b.call(v.FuncCall, e, in)
	case *pg.Node_SubLink:
		return b.subLink(v.SubLink, e, in)
	case *pg.Node_CaseExpr:
		return b.choice(v.CaseExpr, e, in)
	case *pg.Node_BoolExpr:
		b.conditions(in, v.BoolExpr.Args...)
		return boolean
	case *pg.Node_BooleanTest:
		b.conditions(in, v.BooleanTest.Arg)
		return boolean
	case *pg.Node_NullTest:
		b.expression(v.NullTest.Arg, in)
		b.want(v.NullTest.Arg, neutral)
		return boolean
	case *pg.Node_CollateClause:
		return b.expression(v.CollateClause.Arg, in)
	case *pg.Node_CoalesceExpr:
		b.walkAll(in, v.CoalesceExpr.Args)
		return b.unify(v.CoalesceExpr.Args...)
	case *pg.Node_MinMaxExpr:
		b.walkAll(in, v.MinMaxExpr.Args)
		result := b.unify(v.MinMaxExpr.Args...)
		before := b.result.Overloads
		b.operator(e, schema.Name{Name: "<"}, make([]*pg.Node, 2), []Value{result, result})
		b.result.Overloads = before // these go by the base type's order
		return result
	case *pg.Node_AArrayExpr:
		b.walkAll(in, v.AArrayExpr.Elements)
		element := b.unify(v.AArrayExpr.Elements...)
		if element.Type == nil || element.Type.Category == "A" { // their dimensions must agree
			e.Runs = union(e.Runs, Unknown)
		}
		return Value{Type: element.Type.Array(), Own: element.Own, Lost: element.Lost}
	case *pg.Node_RowExpr:
		return b.row(v.RowExpr, in)
	case *pg.Node_SqlvalueFunction:
		return b.core(sqlValueType(v.SqlvalueFunction.Op))
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		b.query(n, in)
		return Value{}
	case *pg.Node_List:
		b.walkAll(in, v.List.Items)
		return Value{}
	}
	e.Runs = union(e.Runs, Unknown)
	if inside := syntax.Unwrap(n); n.GetPrepareStmt() != nil {
		b.walk(inside, in)
	} else {
		syntax.EachChild(inside, func(child proto.Message) { b.walk(child, in) })
	}
	b.defineColumn(n.GetColumnDef())
	return Value{}
}

// defineColumn notes the user's casts by which a default or a generated value may go into its column.
func (b *binder) defineColumn(column *pg.ColumnDef) {
	for _, n := range column.GetConstraints() {
		c := n.GetConstraint()
		if column.TypeName == nil || c.GetContype() != pg.ConstrType_CONSTR_DEFAULT && c.GetContype() != pg.ConstrType_CONSTR_GENERATED {
			continue
		}
		value, to := b.at(c.RawExpr), b.Type(column.TypeName)
		casts := b.castsOf(value.Value, to.Type)
		if value.Opaque() {
			casts = b.usersCastsOf(c.RawExpr, to)
		}
		b.addCasts(value, slices.DeleteFunc(slices.Clone(casts), func(f *Function) bool { return !f.Users }))
	}
}

func (b *binder) conditions(in *level, list ...*pg.Node) {
	for _, n := range list {
		if n != nil {
			b.expression(n, in)
			b.coerce(n, b.core("bool").Type)
		}
	}
}

func (b *binder) literal(c *pg.A_Const) Value {
	switch {
	case c.GetIval() != nil:
		return b.core("int4")
	case c.GetBoolval() != nil:
		return b.core("bool")
	case c.GetBsval() != nil:
		return b.core("bit")
	case c.GetFval() == nil:
		return Value{Untyped: true, Null: c.Isnull}
	}
	switch whole, err := strconv.ParseInt(c.GetFval().Fval, 0, 64); {
	case err == nil && int64(int32(whole)) == whole:
		return b.core("int4")
	case err == nil:
		return b.core("int8")
	case strings.HasPrefix(strings.TrimPrefix(c.GetFval().Fval, "-"), "0") && !strings.Contains(c.GetFval().Fval, "."):
		return Value{} // to Go, a leading zero means octal
	}
	return b.core("numeric")
}

func sqlValueType(op pg.SQLValueFunctionOp) string {
	switch name := strings.TrimSuffix(syntax.Keyword(op.String(), "SVFOP_"), "_n"); name {
	case "current_date":
		return "date"
	case "current_time", "current_timestamp":
		return strings.TrimPrefix(name, "current_") + "tz"
	case "localtime", "localtimestamp":
		return strings.TrimPrefix(name, "local")
	}
	return "name"
}

func (b *binder) row(r *pg.RowExpr, in *level) Value {
	row := Value{Type: b.core("record").Type, Fields: []Column{}}
	b.walkAll(in, r.Args)
	if slices.ContainsFunc(r.Args, syntax.IsStar) {
		return Value{Type: row.Type}
	}
	for i, n := range r.Args {
		row.Fields = append(row.Fields, Column{"f" + strconv.Itoa(i+1), b.settled(b.at(n).Value)})
	}
	return row
}

// settled returns what an untyped value is where nothing gives it a type.
func (b *binder) settled(v Value) Value {
	if v.Untyped {
		return b.core("text")
	}
	v.Fickle = false
	return v
}

func (b *binder) choice(c *pg.CaseExpr, e *Expression, in *level) Value {
	subject := b.settled(b.expression(c.Arg, in))
	var arms []*pg.Node
	if c.Defresult != nil {
		arms = append(arms, c.Defresult)
	}
	for _, n := range c.Args {
		when := n.GetCaseWhen()
		b.at(n)
		if c.Arg == nil {
			b.conditions(in, when.Expr)
		} else {
			b.compareSubject(e, c.Arg, when.Expr, []Value{subject, b.expression(when.Expr, in)})
		}
		arms = append(arms, when.Result)
	}
	b.walkAll(in, arms)
	result := b.unify(arms...)
	if c.Defresult == nil { // its NULL has no domain
		result.Lost = nil
	}
	return result
}

func (b *binder) cast(c *pg.TypeCast, e *Expression, in *level) Value {
	from, to := b.expression(c.Arg, in), b.Type(c.TypeName)
	b.want(c.Arg, to.Type)
	if array := c.Arg.GetAArrayExpr(); array != nil { // each element is cast by itself
		for _, n := range array.Elements {
			b.want(n, to.Type.Elements())
		}
	}
	_, listed := b.casts[[2]*Type{from.Type, to.Type}]
	b.at(c.Arg).OpenCast = NoCaller
	if !listed {
		b.at(c.Arg).OpenCast = displacers(c.Arg, from, to.Type)
	}
	prints := to.Type.Is("text", "varchar") && from.Type != nil && !listed && from.Type != to.Type
	switch {
	case prints && from.Type.Kind != "c" && from.Type.Kind != "p" && (from.Type.Schema == "pg_catalog" || from.Type.Kind == "e" && len(b.ownCasts) == 0):
		e.Runs = union(e.Runs, Print)
	case from.Opaque():
		e.Runs = union(e.Runs, append(b.castsOf(from, to.Type), Unknown)...)
		if !b.infers {
			e.Runs = union(e.Runs, b.usersCastsOf(c.Arg, to)...)
		}
	default:
		e.Runs = union(e.Runs, b.castsOf(from, to.Type)...)
	}
	// A domain has checks, and a modifier may not fit. Only a string is cut short in silence.
	if to.Own || to.Type == nil || len(c.TypeName.Typmods) > 0 && !to.Type.Is("varchar", "bpchar") {
		e.Runs = union(e.Runs, Unknown)
	}
	b.result.Implied = union(b.result.Implied, e.Runs...)
	return concreteOrRecord(to, from)
}

func concreteOrRecord(to, from Value) Value {
	if to.Type.Is("record") {
		return from
	}
	return concrete(to)
}

func (b *binder) indirection(x *pg.A_Indirection, e *Expression, in *level) Value {
	v := b.expression(x.Arg, in)
	e.Field = make([]Field, len(x.Indirection))
	for i, step := range x.Indirection {
		if name := step.GetString_(); name != nil {
			v, e.Field[i] = fieldOf(v, name.Sval)
			if e.Field[i] == Absent {
				e.Runs = union(e.Runs, Unknown)
			}
		} else if subscript := step.GetAIndices(); subscript != nil {
			b.walkAll(in, []*pg.Node{subscript.Lidx, subscript.Uidx})
			v = subscripted(v, x.Indirection[i:])
			e.Runs = union(e.Runs, Unknown)
		}
	}
	return v
}

// subscripted returns a value after the first of some steps. A run of subscripts is one step to PostgreSQL.
func subscripted(v Value, steps []*pg.Node) Value {
	switch {
	case v.Type.Is("jsonb"):
		return v
	case len(steps) > 1 && steps[1].GetAIndices() != nil || v.Type.Elements() == nil:
		return Value{}
	case steps[0].GetAIndices().IsSlice:
		return v
	}
	element := valueOf(v.Type.Element)
	element.Own, element.Lost = v.Own, v.Lost
	return element
}

func fieldOf(row Value, name string) (Value, Field) {
	if v, ok := find(row.Fields, name); ok {
		return v, Present
	}
	if row.Fields != nil || row.Type != nil && row.Type.Kind != "c" && row.Type.Kind != "p" {
		return Value{}, Absent
	}
	return Value{}, Doubtful
}

// visible puts candidates in the order of the search path, without those that are not on it.
func (b *binder) visible(name schema.Name, all []candidate) (found []candidate) {
	for _, in := range b.Schemas(name, "pg_catalog") {
		for _, c := range all {
			if c.schema == in {
				found = append(found, c)
			}
		}
	}
	return found
}

// operator binds one use of an operator. See apply for nodes.
func (b *binder) operator(e *Expression, name schema.Name, nodes []*pg.Node, args []Value) Value {
	candidates := slices.DeleteFunc(b.visible(name, b.operators[name.Name]), func(c candidate) bool { return len(c.args) != len(args) })
	b.noteOverloads(name.Name, candidates, nodes, args, true)
	chosen := b.choose(candidates, args, true)
	for _, c := range chosen {
		b.result.Implied = union(b.result.Implied, c.function)
	}
	switch {
	case b.final(name, chosen, args):
	case slices.ContainsFunc(b.operators[name.Name], func(c candidate) bool { return c.schema == "pg_catalog" && c.function.Extension == "" }):
		e.Open = max(e.Open, UsualCaller)
	default:
		e.Open = AnyCaller
	}
	return b.apply(e, chosen, nodes, args)
}

// final reports whether an operator is PostgreSQL's own for exactly these types, and is looked for first.
func (b *binder) final(name schema.Name, chosen []candidate, args []Value) bool {
	if first := b.Schemas(name, "pg_catalog")[0]; first != "pg_catalog" || name.Schema != "" {
		return name.Schema == "pg_catalog"
	}
	if len(chosen) != 1 || chosen[0].schema != "pg_catalog" || slices.ContainsFunc(args, func(v Value) bool { return v.Own || v.Opaque() }) {
		return false
	}
	return matches(chosen[0], assume(args, true), false) == len(args)
}

// compare is operator for two nodes that have been bound. Rows are compared field by field.
func (b *binder) compare(e *Expression, name schema.Name, left, right *pg.Node) Value {
	l, r := left.GetRowExpr().GetArgs(), right.GetRowExpr().GetArgs()
	if len(l) == 0 || len(l) != len(r) || b.at(left).Fields == nil || b.at(right).Fields == nil {
		return b.operator(e, name, []*pg.Node{left, right}, []Value{b.at(left).Value, b.at(right).Value})
	}
	for i := range l {
		b.operator(e, name, []*pg.Node{l[i], r[i]}, []Value{b.at(l[i]).Value, b.at(r[i]).Value})
	}
	return b.core("bool")
}

func (b *binder) operation(x *pg.A_Expr, e *Expression, in *level) Value {
	left, right, name := b.expression(x.Lexpr, in), b.expression(x.Rexpr, in), syntax.Qualified(x.Name)
	items := x.Rexpr.GetList().GetItems()
	switch x.Kind {
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		element := right
		if right.Type != nil {
			element = Value{Type: right.Type.Element, Own: right.Own, Lost: right.Lost}
		}
		b.operator(e, name, []*pg.Node{x.Lexpr, x.Rexpr}, []Value{left, element})
		array := b.at(x.Rexpr)
		array.Wanted = array.Wanted.Array()
		b.want(x.Rexpr, array.Wanted)
	case pg.A_Expr_Kind_AEXPR_IN:
		b.among(e, name, x.Lexpr, items)
	case pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN, pg.A_Expr_Kind_AEXPR_BETWEEN_SYM, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM:
		for _, bound := range items {
			for _, operator := range []string{"<", "<=", ">", ">="} {
				b.compare(e, schema.Name{Name: operator}, x.Lexpr, bound)
			}
		}
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		b.compare(e, name, x.Lexpr, x.Rexpr)
		if wanted := b.at(x.Lexpr).Wanted; wanted != nil && wanted == left.Type {
			left.Origin = Origin{}
			return left
		}
		return Value{}
	default:
		if x.Lexpr == nil {
			return b.operator(e, name, []*pg.Node{x.Rexpr}, []Value{right})
		}
		return b.compare(e, name, x.Lexpr, x.Rexpr)
	}
	return b.core("bool")
}

// among binds IN. PostgreSQL compares with each item by itself, or with an array of their common type.
func (b *binder) among(e *Expression, name schema.Name, left *pg.Node, items []*pg.Node) {
	values := []Value{b.at(left).Value}
	for i, n := range items {
		v := b.at(n).Value
		if last := values[len(values)-1]; i > 0 && n.GetAConst() != nil && v.Type == last.Type && v.Untyped == last.Untyped {
			b.at(n).Wanted = b.at(items[i-1]).Wanted // a long list of literals has few types
			continue
		}
		values = append(values, v)
		b.compare(e, name, left, n)
	}
	if all := b.common(values...); len(items) > 1 && all.Type != nil && !all.Type.Is("record") {
		b.operator(e, name, []*pg.Node{left, nil}, []Value{values[0], all})
		for _, n := range items {
			b.coerce(n, all.Type)
		}
	}
}

func (b *binder) subLink(link *pg.SubLink, e *Expression, in *level) Value {
	left, results := b.expression(link.Testexpr, in), b.query(link.Subselect, in)
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return b.core("bool")
	case pg.SubLinkType_EXPR_SUBLINK, pg.SubLinkType_ARRAY_SUBLINK:
		if len(results) != 1 {
			return Value{}
		} else if link.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
			return Value{Type: results[0].Type.Array(), Own: results[0].Own, Lost: results[0].Lost}
		}
		return results[0].Value
	}
	name, sides := schema.Name{Name: "="}, []*pg.Node{link.Testexpr}
	if len(link.OperName) > 0 {
		name = syntax.Qualified(link.OperName)
	}
	if row := link.Testexpr.GetRowExpr(); row != nil && left.Fields != nil {
		sides = row.Args
	}
	if len(results) != len(sides) {
		results = make([]Column, len(sides))
		e.Runs = union(e.Runs, Unknown)
	}
	for i, side := range sides {
		b.operator(e, name, []*pg.Node{side, nil}, []Value{b.at(side).Value, results[i].Value})
	}
	return b.core("bool")
}
