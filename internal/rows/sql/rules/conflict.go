package rules

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Arbiters returns the names of the indexes that ON CONFLICT means.
func Arbiters(conflict *pg.OnConflictClause, relation bind.Relation) (names []string) {
	infer, updates := conflict.Infer, conflict.Action == pg.OnConflictAction_ONCONFLICT_UPDATE
	if infer == nil && updates {
		panic(sqlstate.Errorf(sqlstate.Syntax, "ON CONFLICT DO UPDATE requires inference specification or constraint name"))
	}
	indexes := slices.Clone(relation.Table.Indexes)
	for _, p := range relation.Table.Partitions {
		if infer == nil || p.Name == relation.Name {
			indexes = append(indexes, p.Indexes...)
		}
	}
	for _, element := range infer.GetIndexElems() {
		if name := element.GetIndexElem().Name; name != "" && relation.Table.Column(name) == nil {
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, name))
		}
	}
	for _, index := range indexes {
		switch {
		case !index.Unique && index.Constraint != "x":
		case infer.GetConname() != "" && (index.Constraint == "" || index.Name != infer.Conname):
		case len(infer.GetIndexElems()) > 0 && !infers(infer, index):
		case index.Deferrable:
			panic(sqlstate.Errorf(sqlstate.Prerequisite, "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters"))
		case updates && index.Excludes():
			panic(sqlstate.Errorf(sqlstate.WrongObject, "ON CONFLICT DO UPDATE not supported with exclusion constraints"))
		default:
			names = append(names, index.Name)
		}
	}
	switch {
	case len(names) > 0 || infer == nil:
		return names
	case infer.Conname != "":
		panic(sqlstate.Errorf(sqlstate.UndefinedObject, `constraint "%s" for table "%s" does not exist`, infer.Conname, relation.Name.Name))
	}
	panic(sqlstate.Errorf(sqlstate.InvalidReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification"))
}

func infers(infer *pg.InferClause, index schema.Index) bool {
	var wanted, keys, given []string
	for _, n := range infer.IndexElems {
		element := n.GetIndexElem()
		if len(element.Opclass) > 0 {
			panic(syntax.Unsupported("an operator class in ON CONFLICT"))
		}
		key := outline(cmp.Or(element.Expr, syntax.Column(element.Name)))
		if collation := syntax.Qualified(element.Collation).Name; collation != "" && !slices.ContainsFunc(index.Keys, func(k schema.IndexKey) bool {
			return k.Collation != "" && outline(syntax.Expression(k.Expression)) == key && syntax.Qualified(syntax.Expression("x COLLATE "+k.Collation).GetCollateClause().Collname).Name == collation
		}) {
			return false
		}
		wanted = append(wanted, key)
	}
	for _, key := range index.Keys {
		keys = append(keys, outline(syntax.Expression(key.Expression)))
	}
	slices.Sort(wanted)
	slices.Sort(keys)
	if index.Excludes() || !slices.Equal(slices.Compact(wanted), slices.Compact(keys)) {
		return false
	}
	for _, term := range syntax.Conjuncts(infer.WhereClause) {
		given = append(given, outline(term))
	}
	return index.Predicate == "" ||
		!slices.ContainsFunc(syntax.Conjuncts(syntax.Expression(index.Predicate)), func(term *pg.Node) bool { return !slices.Contains(given, outline(term)) })
}

// outline spells an expression without the casts and qualifiers that PostgreSQL adds or drops when it stores one.
func outline(e *pg.Node) string {
	e = syntax.Clone(e)
	syntax.Inspect(e, func(n *pg.Node) bool {
		for n.GetTypeCast() != nil {
			n.Node = n.GetTypeCast().Arg.Node
		}
		switch v := n.Node.(type) {
		case *pg.Node_ColumnRef:
			v.ColumnRef.Fields = v.ColumnRef.Fields[len(v.ColumnRef.Fields)-1:]
		case *pg.Node_AExpr:
			switch e := v.AExpr; e.Kind {
			case pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
				e.Kind = pg.A_Expr_Kind_AEXPR_OP
			case pg.A_Expr_Kind_AEXPR_IN:
				e.Kind = map[bool]pg.A_Expr_Kind{true: pg.A_Expr_Kind_AEXPR_OP_ANY, false: pg.A_Expr_Kind_AEXPR_OP_ALL}[syntax.Qualified(e.Name).Name == "="]
				e.Rexpr = &pg.Node{Node: &pg.Node_AArrayExpr{AArrayExpr: &pg.A_ArrayExpr{Elements: e.Rexpr.GetList().GetItems()}}}
			}
		case *pg.Node_FuncCall:
			v.FuncCall.Funcname = v.FuncCall.Funcname[len(v.FuncCall.Funcname)-1:]
			v.FuncCall.Funcformat = pg.CoercionForm_COERCE_EXPLICIT_CALL
		}
		return true
	})
	return strings.TrimSuffix(syntax.DeparseExpression(e), " = true")
}
