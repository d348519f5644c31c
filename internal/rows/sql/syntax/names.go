package syntax

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
)

// Spell names the function that prints a regclass or the like. It does not show in the name of a result.
const Spell = "tine_spell"

// NameOf returns the name by which a query knows an item of its FROM clause.
func NameOf(item *pg.Node) string {
	switch v := item.Node.(type) {
	case *pg.Node_RangeVar:
		return AliasOf(v.RangeVar)
	case *pg.Node_RangeSubselect:
		return v.RangeSubselect.Alias.GetAliasname()
	case *pg.Node_RangeTableSample:
		return NameOf(v.RangeTableSample.Relation)
	case *pg.Node_RangeTableFunc:
		return cmp.Or(v.RangeTableFunc.Alias.GetAliasname(), "xmltable")
	case *pg.Node_JsonTable:
		return cmp.Or(v.JsonTable.Alias.GetAliasname(), "json_table")
	case *pg.Node_RangeFunction:
		return cmp.Or(v.RangeFunction.Alias.GetAliasname(), ColumnName(v.RangeFunction.Functions[0].GetList().Items[0]))
	}
	return item.GetJoinExpr().GetAlias().GetAliasname()
}

// Joins returns the joins of a FROM clause, inner ones first.
func Joins(from ...*pg.Node) []*pg.Node {
	var found []*pg.Node
	for _, item := range from {
		if join := item.GetJoinExpr(); join != nil {
			found = append(append(found, Joins(join.Larg, join.Rarg)...), item)
		}
	}
	return found
}

// ColumnName is the name that PostgreSQL gives a result column with no AS.
func ColumnName(e *pg.Node) string {
	return ColumnNameBy(e, func(*pg.SelectStmt) string { return "" })
}

// ColumnNameBy is ColumnName for a caller that may know the first column of a subquery that selects a star.
func ColumnNameBy(e *pg.Node, first func(*pg.SelectStmt) string) string {
	name, _ := figureName(e, first)
	return cmp.Or(name, "?column?")
}

func figureName(e *pg.Node, first func(*pg.SelectStmt) string) (name string, firm bool) {
	lastField := func(fields []*pg.Node) string {
		parts := NameParts(fields)
		slices.Reverse(parts)
		return cmp.Or(parts...)
	}
	switch v := e.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return lastField(v.ColumnRef.Fields), true
	case *pg.Node_AIndirection:
		if name := lastField(v.AIndirection.Indirection); name != "" {
			return name, true
		}
		return figureName(v.AIndirection.Arg, first)
	case *pg.Node_FuncCall:
		if lastField(v.FuncCall.Funcname) == Spell && len(v.FuncCall.Args) == 1 {
			return figureName(v.FuncCall.Args[0], first)
		}
		return lastField(v.FuncCall.Funcname), true
	case *pg.Node_TypeCast:
		if name, firm := figureName(v.TypeCast.Arg, first); firm {
			return name, true
		}
		return lastField(v.TypeCast.TypeName.Names), false
	case *pg.Node_CollateClause:
		return figureName(v.CollateClause.Arg, first)
	case *pg.Node_CaseExpr:
		if name, firm := figureName(v.CaseExpr.Defresult, first); firm {
			return name, true
		}
		return "case", false
	case *pg.Node_SubLink:
		s := v.SubLink.Subselect.GetSelectStmt()
		for s.Larg != nil {
			s = s.Larg
		}
		if v.SubLink.SubLinkType == pg.SubLinkType_EXPR_SUBLINK && len(s.ValuesLists) > 0 {
			return "column1", true
		} else if v.SubLink.SubLinkType == pg.SubLinkType_EXPR_SUBLINK && len(s.TargetList) > 0 {
			result := s.TargetList[0].GetResTarget()
			if IsStar(result.Val) {
				name = first(s)
			}
			return cmp.Or(result.Name, name, ColumnNameBy(result.Val, first)), true
		}
		name = map[pg.SubLinkType]string{pg.SubLinkType_EXISTS_SUBLINK: "exists", pg.SubLinkType_ARRAY_SUBLINK: "array"}[v.SubLink.SubLinkType]
	case *pg.Node_AExpr:
		if v.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			name = "nullif"
		}
	case *pg.Node_AArrayExpr:
		name = "array"
	case *pg.Node_RowExpr:
		name = "row"
	case *pg.Node_CoalesceExpr:
		name = "coalesce"
	case *pg.Node_MergeSupportFunc:
		name = "merge_action"
	case *pg.Node_GroupingFunc:
		name = "grouping"
	case *pg.Node_MinMaxExpr:
		name = Keyword(v.MinMaxExpr.Op.String(), "IS_")
	case *pg.Node_XmlExpr:
		name = map[bool]string{true: Keyword(v.XmlExpr.Op.String(), "IS_")}[v.XmlExpr.Op != pg.XmlExprOp_IS_DOCUMENT]
	case *pg.Node_XmlSerialize:
		name = "xmlserialize"
	case *pg.Node_JsonParseExpr:
		name = "json"
	case *pg.Node_JsonScalarExpr:
		name = "json_scalar"
	case *pg.Node_JsonSerializeExpr:
		name = "json_serialize"
	case *pg.Node_JsonObjectConstructor:
		name = "json_object"
	case *pg.Node_JsonArrayConstructor, *pg.Node_JsonArrayQueryConstructor:
		name = "json_array"
	case *pg.Node_JsonObjectAgg:
		name = "json_objectagg"
	case *pg.Node_JsonArrayAgg:
		name = "json_arrayagg"
	case *pg.Node_JsonFuncExpr:
		name = strings.TrimSuffix(Keyword(v.JsonFuncExpr.Op.String(), ""), "_op")
	case *pg.Node_SqlvalueFunction:
		name = Keyword(strings.TrimSuffix(v.SqlvalueFunction.Op.String(), "_N"), "SVFOP_")
	}
	return name, name != ""
}

// Keyword turns one of the parser's constants into the word that it stands for.
func Keyword(constant, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(constant, prefix))
}

// Leaves returns the items of a FROM clause that are not joins.
func Leaves(from ...*pg.Node) []*pg.Node {
	var items []*pg.Node
	for _, item := range from {
		if join := item.GetJoinExpr(); join != nil {
			items = append(items, Leaves(join.Larg, join.Rarg)...)
		} else {
			items = append(items, item)
		}
	}
	return items
}

var identifier = lazy.Compile(`"(?:[^"]|"")*"|[^\s,."]+`)

// AliasOf returns the name by which the rest of a query knows r.
func AliasOf(r *pg.RangeVar) string { return cmp.Or(r.Alias.GetAliasname(), r.Relname) }

// Identifiers reads a list of names from the text of a setting or a regclass.
func Identifiers(text string) []string {
	list := identifier.FindAllString(text, -1)
	for i, name := range list {
		if name[0] == '"' {
			list[i] = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		} else {
			list[i] = strings.ToLower(name)
		}
	}
	return list
}
