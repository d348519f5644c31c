package rules

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// infers reports whether the columns, expressions and condition of ON CONFLICT mean an index.
func infers(a *analysis.Statement, infer *pg.InferClause, table *schema.Table, index schema.Index) bool {
	var keys []outline
	for _, key := range index.Keys {
		expression, bound := a.BindOver(table, key.Expression)
		keys = append(keys, outlineOf(expression, bound, table))
	}
	met := make([]bool, len(keys))
	for _, n := range infer.IndexElems {
		element := n.GetIndexElem()
		if len(element.Opclass) > 0 {
			panic(syntax.Unsupported("an operator class in ON CONFLICT"))
		}
		given, found := outlineOf(cmp.Or(element.Expr, syntax.Column(element.Name)), a.Bound, table), false
		for i, key := range keys {
			if given.means(key) {
				met[i], found = true, found || collates(element, index.Keys[i])
			}
		}
		if !found {
			return false
		}
	}
	if index.Excludes() || slices.Contains(met, false) {
		return false
	}
	if index.Predicate == "" {
		return true
	}
	predicate, bound := a.BindOver(table, index.Predicate)
	return !slices.ContainsFunc(syntax.Conjuncts(predicate), func(term *pg.Node) bool {
		needed := outlineOf(term, bound, table)
		return !slices.ContainsFunc(syntax.Conjuncts(infer.WhereClause), func(given *pg.Node) bool { return outlineOf(given, a.Bound, table).means(needed) })
	})
}

func collates(element *pg.IndexElem, key schema.IndexKey) bool {
	collation := syntax.Qualified(element.Collation).Name
	return collation == "" ||
		key.Collation != "" && syntax.Qualified(syntax.Expression("x COLLATE "+key.Collation).GetCollateClause().Collname).Name == collation
}

// An outline is an expression without what PostgreSQL spells in its own way when it stores one.
type outline struct {
	text  string       // with no cast or qualifier
	parts []conversion // of each part that is not constant, the whole first
}

// A conversion is what becomes of a value on its way to where it is used.
type conversion struct {
	casts  []string   // those that change it, the last first
	unsure bool       // its type is not known, so a cast may change nothing
	wanted *bind.Type // by what uses it, if that is known
}

// means reports whether an expression that was written out is one that was stored.
func (o outline) means(stored outline) bool {
	if o.text != stored.text || len(o.parts) != len(stored.parts) {
		return false
	}
	for i, given := range o.parts {
		casts, wanted := stored.parts[i].casts, stored.parts[i].wanted
		switch {
		case slices.Equal(given.casts, casts):
			if i > 0 && given.wanted != nil && wanted != nil && given.wanted.Name != wanted.Name {
				return false
			}
		case given.unsure && len(given.casts) > 0 && slices.Equal(given.casts[:len(given.casts)-1], casts):
		case i > 0 && (given.implies(casts) || stored.parts[i].implies(given.casts)):
		default:
			return false
		}
	}
	return true
}

// implies reports whether these are its casts, with the one that its use adds unasked.
func (c conversion) implies(casts []string) bool {
	return len(casts) > 0 && slices.Equal(casts[1:], c.casts) && (c.wanted == nil || c.wanted.Name.Name == casts[0])
}

func outlineOf(e *pg.Node, bound *bind.Result, table *schema.Table) (o outline) {
	e = bound.Clone(e)
	if e.GetAArrayExpr() != nil { // so that its first element is not taken for the whole
		o.parts = []conversion{{}}
	}
	syntax.Inspect(e, func(n *pg.Node) bool {
		plainTruth(n)
		if c := uncast(n, bound, table); !syntax.Constant(n) && n.GetList() == nil && n.GetAArrayExpr() == nil {
			o.parts = append(o.parts, c)
		}
		switch v := n.Node.(type) {
		case *pg.Node_ColumnRef:
			v.ColumnRef.Fields = v.ColumnRef.Fields[len(v.ColumnRef.Fields)-1:]
		case *pg.Node_AExpr:
			plainOperator(v.AExpr)
		case *pg.Node_FuncCall:
			v.FuncCall.Funcname = v.FuncCall.Funcname[len(v.FuncCall.Funcname)-1:]
			v.FuncCall.Funcformat = pg.CoercionForm_COERCE_EXPLICIT_CALL
		}
		return true
	})
	syntax.Inspect(e, func(n *pg.Node) bool { // the order of a list does not matter
		if x := n.GetAExpr(); x.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ANY || x.GetKind() == pg.A_Expr_Kind_AEXPR_OP_ALL {
			if syntax.Constant(x.Rexpr) {
				slices.SortFunc(x.Rexpr.GetAArrayExpr().GetElements(), func(a, b *pg.Node) int {
					return strings.Compare(syntax.DeparseExpression(a), syntax.DeparseExpression(b))
				})
			}
		}
		return true
	})
	o.text = syntax.DeparseExpression(e)
	return o
}

// uncast takes the casts off a node, and gives a literal one spelling.
func uncast(n *pg.Node, bound *bind.Result, table *schema.Table) conversion {
	c := conversion{wanted: bound.Of(n).Wanted}
	read := c.wanted
	for cast := n.GetTypeCast(); cast != nil; cast = n.GetTypeCast() {
		from, to := bound.Of(cast.Arg), bound.Of(n)
		name := syntax.Qualified(cast.TypeName.Names).Name
		if to.Type != nil && !to.Own {
			name = to.Type.Name.Name
		} else if cast.TypeName.ArrayBounds != nil {
			name = "_" + name
		}
		name += modifiers(cast.TypeName)
		if from.Type == nil || from.Type != to.Type || to.Own && !from.Own || cast.TypeName.Typmods != nil && !keepsModifiers(cast, table) {
			c.casts = append(c.casts, name)
		}
		n.Node, read, c.unsure = cast.Arg.Node, to.Type, from.Type == nil
	}
	switch literal := n.GetAConst(); {
	case literal.GetIval() != nil, literal.GetFval() != nil: // a negative number is stored in quotes
		n.Node = pg.MakeAConstStrNode(syntax.DeparseExpression(n), -1).Node
	case literal.GetSval() != nil && read.Is("timestamp"):
		literal.GetSval().Sval = strings.TrimSuffix(literal.GetSval().Sval, " 00:00:00")
	}
	return c
}

func modifiers(of *pg.TypeName) (spelled string) {
	for _, modifier := range of.Typmods {
		spelled += " " + syntax.DeparseExpression(modifier)
	}
	return spelled
}

// keepsModifiers reports whether a cast gives a column the length or precision that it has.
func keepsModifiers(cast *pg.TypeCast, table *schema.Table) bool {
	column := table.Column(syntax.Qualified(cast.Arg.GetColumnRef().GetFields()).Name)
	return column != nil && modifiers(syntax.Expression("NULL::"+column.Type).GetTypeCast().TypeName) == modifiers(cast.TypeName)
}

// plainTruth spells x = true as x, and x = false as NOT x.
func plainTruth(n *pg.Node) {
	x := n.GetAExpr()
	operator := syntax.Qualified(x.GetName()).Name
	if x.GetKind() != pg.A_Expr_Kind_AEXPR_OP || x.Lexpr == nil || operator != "=" && operator != "<>" {
		return
	}
	if truth := x.Rexpr.GetAConst().GetBoolval(); truth != nil && truth.Boolval == (operator == "=") {
		n.Node = x.Lexpr.Node
	} else if truth != nil {
		n.Node = pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{x.Lexpr}, -1).Node
	}
}

// plainOperator spells LIKE and IN as the operators that they are.
func plainOperator(x *pg.A_Expr) {
	switch items := x.Rexpr.GetList().GetItems(); {
	case x.Kind == pg.A_Expr_Kind_AEXPR_LIKE, x.Kind == pg.A_Expr_Kind_AEXPR_ILIKE:
		x.Kind = pg.A_Expr_Kind_AEXPR_OP
	case x.Kind == pg.A_Expr_Kind_AEXPR_IN && len(items) == 1:
		x.Kind, x.Rexpr = pg.A_Expr_Kind_AEXPR_OP, items[0]
	case x.Kind == pg.A_Expr_Kind_AEXPR_IN:
		x.Kind = map[bool]pg.A_Expr_Kind{true: pg.A_Expr_Kind_AEXPR_OP_ANY, false: pg.A_Expr_Kind_AEXPR_OP_ALL}[syntax.Qualified(x.Name).Name == "="]
		x.Rexpr = &pg.Node{Node: &pg.Node_AArrayExpr{AArrayExpr: &pg.A_ArrayExpr{Elements: items}}}
	}
}
