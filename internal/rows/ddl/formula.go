package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A formula is an SQL function that is one expression of its arguments and of PostgreSQL's own immutable functions and operators. It does
// not matter whose rights that has. Whatever is not known to be one is not: any other kind of node, any setting, and any name that could be another's.
type formula struct{ functions, operators, types []string }

// IsFormula reports whether a function is one. c has any namesakes that the server lacks so far.
func IsFormula(ctx context.Context, db Database, c *schema.Catalog, function *schema.Function) (is bool, err error) {
	var f formula
	if function.Language != "sql" || function.SecurityDefiner || strings.Contains(function.Definition, `\'`) || !f.readDefinition(function.Definition) ||
		slices.ContainsFunc(c.Functions, func(other *schema.Function) bool { return slices.Contains(f.functions, other.Name.Name) }) {
		return false, nil
	}
	err = db.QueryRow(ctx, `
		SELECT NOT EXISTS (SELECT FROM unnest($1::name[]) name LEFT JOIN pg_proc p ON proname = name
			WHERE (p.oid < 16384 AND (provolatile = 'i' OR name = 'length') OR provolatile = 'i' AND NOT `+usersCode+`) IS NOT TRUE)
		AND NOT EXISTS (SELECT FROM pg_operator o JOIN pg_proc p ON p.oid = oprcode WHERE o.oid >= 16384 AND (oprname = ANY ($2::name[]) OR oprname = '=')
			AND (provolatile <> 'i' OR `+usersCode+`))
		AND NOT EXISTS (SELECT FROM unnest($3::name[]) name LEFT JOIN pg_type t ON typname = name WHERE (t.oid < 16384 AND typtype = 'b') IS NOT TRUE)`,
		f.functions, f.operators, f.types).Scan(&is)
	return is, err
}

func (f *formula) readDefinition(definition string) bool {
	tree, err := pg.Parse(definition)
	if err != nil || len(tree.Stmts) != 1 || tree.Stmts[0].Stmt.GetCreateFunctionStmt() == nil {
		return false
	}
	create := tree.Stmts[0].Stmt.GetCreateFunctionStmt()
	for _, node := range create.Parameters {
		if p := node.GetFunctionParameter(); !f.readType(p.ArgType) || !f.read(p.Defexpr) {
			return false
		}
	}
	body := create.SqlBody.GetReturnStmt().GetReturnval()
	for _, node := range create.Options {
		switch option := node.GetDefElem(); option.Defname {
		case "as":
			body = soleExpression(option.Arg.GetList().Items[0].GetString_().Sval)
		case "language", "volatility", "strict", "parallel", "cost":
		default:
			return false
		}
	}
	return body != nil && f.readType(create.ReturnType) && f.read(body)
}

// soleExpression returns that of a text which selects one and has no other clause.
func soleExpression(text string) *pg.Node {
	tree, err := pg.Parse(text)
	if err != nil || len(tree.Stmts) != 1 || len(tree.Stmts[0].Stmt.GetSelectStmt().GetTargetList()) != 1 {
		return nil
	}
	query := tree.Stmts[0].Stmt.GetSelectStmt()
	if !proto.Equal(query, &pg.SelectStmt{TargetList: query.TargetList, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, Op: pg.SetOperation_SETOP_NONE}) {
		return nil
	}
	return query.TargetList[0].GetResTarget().Val
}

func (f *formula) read(nodes ...*pg.Node) bool {
	return !slices.ContainsFunc(nodes, func(node *pg.Node) bool { return !f.readNode(node) })
}

func (f *formula) readNode(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case nil, *pg.Node_AConst, *pg.Node_ParamRef:
		return true
	case *pg.Node_ColumnRef: // x.f can be a call
		return len(n.ColumnRef.Fields) == 1
	case *pg.Node_FuncCall:
		call := n.FuncCall
		return call.Over == nil && call.AggFilter == nil && call.AggOrder == nil && note(&f.functions, call.Funcname) && f.read(call.Args...)
	case *pg.Node_AExpr:
		f.operators = append(f.operators, "<", "<=", ">", ">=") // which BETWEEN stands for
		return note(&f.operators, n.AExpr.Name) && f.read(n.AExpr.Lexpr, n.AExpr.Rexpr)
	case *pg.Node_TypeCast:
		return f.readType(n.TypeCast.TypeName) && f.read(n.TypeCast.Arg)
	case *pg.Node_CaseExpr:
		return f.read(n.CaseExpr.Arg, n.CaseExpr.Defresult) && f.read(n.CaseExpr.Args...)
	case *pg.Node_CaseWhen:
		return f.read(n.CaseWhen.Expr, n.CaseWhen.Result)
	case *pg.Node_NullTest:
		return f.read(n.NullTest.Arg)
	case *pg.Node_BoolExpr:
		return f.read(n.BoolExpr.Args...)
	case *pg.Node_CoalesceExpr:
		return f.read(n.CoalesceExpr.Args...)
	case *pg.Node_MinMaxExpr:
		return f.read(n.MinMaxExpr.Args...)
	case *pg.Node_AArrayExpr:
		return f.read(n.AArrayExpr.Elements...)
	case *pg.Node_List:
		return f.read(n.List.Items...)
	}
	return false
}

func (f *formula) readType(name *pg.TypeName) bool {
	return name != nil && !name.Setof && !name.PctType && note(&f.types, name.Names) && f.read(name.Typmods...)
}

// note adds a name without its schema, since every one of that name must pass.
func note(names *[]string, parts []*pg.Node) bool {
	if len(parts) > 0 {
		*names = append(*names, parts[len(parts)-1].GetString_().GetSval())
	}
	return len(parts) > 0
}
