package syntax

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// The deparser leaves out brackets that many operators need: it prints (a AND b) IS NULL as a AND b IS NULL.
// It does print a row of one field as (field), so while a tree is printed, such a row stands around each of those operands.

// bracket does that, and returns the nodes that it has changed.
func bracket(m proto.Message, room int, changed []*pg.Node) []*pg.Node {
	if room == 0 {
		panic(ErrTooDeep)
	}
	EachChild(m, func(child proto.Message) { changed = bracket(child, room-1, changed) })
	_, subscripted := m.(*pg.A_Indirection)
	_, table := m.(*pg.RangeTableFunc)
	call, _ := m.(*pg.FuncCall)
	primary := subscripted || table || Qualified(call.GetFuncname()).Name == "xmlexists" // not even a cast can stand bare there
	for _, n := range operands(m) {
		if isOperation(n) || primary && n.GetColumnRef() == nil && n.GetParamRef() == nil {
			row := &pg.RowExpr{Args: []*pg.Node{{Node: n.Node}}, RowFormat: pg.CoercionForm_COERCE_IMPLICIT_CAST}
			n.Node, changed = &pg.Node_RowExpr{RowExpr: row}, append(changed, n)
		}
	}
	return changed
}

func unbracket(changed []*pg.Node) {
	for _, n := range slices.Backward(changed) {
		n.Node = n.GetRowExpr().Args[0].Node
	}
}

// operands returns the parts of a message that are printed with no brackets or commas around them.
func operands(m proto.Message) []*pg.Node {
	switch v := m.(type) {
	case *pg.A_Expr:
		if v.Kind == pg.A_Expr_Kind_AEXPR_SIMILAR { // the call that holds its pattern is not printed
			return append([]*pg.Node{v.Lexpr}, v.Rexpr.GetFuncCall().GetArgs()...)
		}
		return append([]*pg.Node{v.Lexpr, v.Rexpr}, v.Rexpr.GetList().GetItems()...)
	case *pg.NullTest:
		return []*pg.Node{v.Arg}
	case *pg.BooleanTest:
		return []*pg.Node{v.Arg}
	case *pg.CollateClause:
		return []*pg.Node{v.Arg}
	case *pg.TypeCast:
		return []*pg.Node{v.Arg}
	case *pg.A_Indirection:
		return []*pg.Node{v.Arg}
	case *pg.SubLink:
		return []*pg.Node{v.Testexpr}
	case *pg.JsonIsPredicate:
		return []*pg.Node{v.Expr}
	case *pg.XmlExpr:
		return v.Args
	case *pg.RangeTableFunc:
		return []*pg.Node{v.Docexpr, v.Rowexpr}
	case *pg.RangeTableFuncCol:
		return []*pg.Node{v.Colexpr, v.Coldefexpr}
	case *pg.SelectStmt:
		if v.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
			return []*pg.Node{v.LimitCount}
		}
	case *pg.Constraint:
		return []*pg.Node{v.RawExpr}
	case *pg.FuncCall:
		if v.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX {
			return v.Args
		}
	}
	return nil
}

func isOperation(n *pg.Node) bool {
	switch v := n.GetNode().(type) {
	case *pg.Node_AExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CollateClause, *pg.Node_JsonIsPredicate:
		return true
	case *pg.Node_SubLink:
		return v.SubLink.Testexpr != nil
	case *pg.Node_XmlExpr:
		return v.XmlExpr.Op == pg.XmlExprOp_IS_DOCUMENT
	case *pg.Node_FuncCall:
		return v.FuncCall.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX
	case *pg.Node_AConst:
		return v.AConst.GetIval().GetIval() < 0 || strings.HasPrefix(v.AConst.GetFval().GetFval(), "-")
	}
	return false
}
