package syntax

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// What is printed is what PostgreSQL runs, so it must mean just what the passes saw. The deparser does not see to that:
//
//   - It leaves out brackets, and prints (a AND b) IS NULL as a AND b IS NULL. It does print a row of one field as
//     (field), so while a tree is printed, such a row stands around each operand that may need them.
//   - It prints some names with no quotes, so that a window called "w, (TABLE t)" would become SQL. Those are quoted
//     first. In case there are more, text is parsed again if it has any such name, and must still have them all.
//   - It never prints NOT DEFERRABLE, without which PostgreSQL 18's ALTER CONSTRAINT changes nothing. A clause that
//     cannot stand there is printed in its place, and replaced.
//   - It prints pg_catalog.bpchar as char, which is one character long. Another name is printed and replaced likewise.

// Deparse prints a statement.
func Deparse(statement *pg.Node) string {
	if do := statement.GetDoStmt(); do != nil {
		return printDo(do)
	}
	odd := oddNames(statement, maxMessageDepth, nil)
	p := &printer{quoted: map[*string]string{}}
	defer p.restore()
	p.prepare(statement)
	sql := Must(pg.Deparse(&pg.ParseResult{Version: parserVersion(), Stmts: []*pg.RawStmt{{Stmt: statement}}}))
	if p.undefers {
		sql = strings.ReplaceAll(sql, "USING INDEX "+notDeferrable, "NOT DEFERRABLE")
	}
	sql = strings.ReplaceAll(sql, anyLength, "bpchar")
	if len(odd) == 0 {
		return spellVerbatim(sql)
	}
	var kept []string
	err := Attempt(func() { kept = oddNames(Parse(sql), maxMessageDepth, nil) })
	if errors.Is(err, ErrTooDeep) {
		panic(err)
	}
	slices.Sort(odd)
	slices.Sort(kept)
	if !slices.Equal(odd, kept) {
		panic(Unsupported("a quoted name or option in this place"))
	}
	return spellVerbatim(sql)
}

// printDo picks a quote that the body does not have. The deparser knows only two.
func printDo(do *pg.DoStmt) string {
	sql := "DO"
	for _, n := range do.Args {
		option := n.GetDefElem()
		text := option.Arg.GetString_().GetSval()
		if option.Defname == "as" {
			sql += fmt.Sprintf(" $do_%.8[1]x$%[2]s$do_%.8[1]x$", sha256.Sum256([]byte(text)), text)
		} else {
			sql += " LANGUAGE " + schema.Quote(text)
		}
	}
	return sql
}

const usualLetters = "abcdefghijklmnopqrstuvwxyz_0123456789"

var plainName = lazy.Compile(`^([\pL\w]*|[<>=!~+*%^&|#@?]+|[-/]|->>?)$`)

// oddNames appends the strings of a tree, other than its constants, that would not be one word if printed bare.
func oddNames(m proto.Message, room int, odd []string) []string {
	if room == 0 {
		panic(ErrTooDeep)
	}
	if _, constant := m.(*pg.A_Const); constant {
		return odd
	}
	fields, l := fieldsOf(m)
	for _, i := range l.strings {
		if name := fields.Field(i).String(); strings.Trim(name, usualLetters) != "" && !plainName.MatchString(name) {
			odd = append(odd, name)
		}
	}
	EachChild(m, func(child proto.Message) { odd = oddNames(child, room-1, odd) })
	return odd
}

// A printer changes a tree for the deparser, and then changes it back.
type printer struct {
	bracketed []*pg.Node
	quoted    map[*string]string
	undefers  bool
}

var notDeferrable, anyLength = "tine_" + strings.ToLower(rand.Text()), "tine_" + strings.ToLower(rand.Text())

func (p *printer) prepare(m proto.Message) {
	EachChild(m, p.prepare)
	_, subscripted := m.(*pg.A_Indirection)
	_, table := m.(*pg.RangeTableFunc)
	call, _ := m.(*pg.FuncCall)
	primary := subscripted || table || call != nil && Qualified(call.Funcname).Name == "xmlexists" // not even a cast can stand bare there
	for _, n := range operands(m) {
		if isOperation(n) || primary && n.GetColumnRef() == nil && n.GetParamRef() == nil {
			row := &pg.RowExpr{Args: []*pg.Node{{Node: n.Node}}, RowFormat: pg.CoercionForm_COERCE_IMPLICIT_CAST}
			n.Node, p.bracketed = &pg.Node_RowExpr{RowExpr: row}, append(p.bracketed, n)
		}
	}
	if command, ok := m.(*pg.AlterTableCmd); ok && command.Subtype == pg.AlterTableType_AT_AlterConstraint && !command.Def.GetConstraint().Deferrable {
		place := &command.Def.GetConstraint().Indexname
		p.quoted[place], *place, p.undefers = "", notDeferrable, true
	}
	if kind, ok := m.(*pg.TypeName); ok && len(kind.Typmods) == 0 && Qualified(kind.Names) == (schema.Name{Schema: "pg_catalog", Name: "bpchar"}) {
		place := &kind.Names[len(kind.Names)-1].GetString_().Sval
		p.quoted[place], *place = *place, anyLength
	}
	for _, name := range bareNames(m) {
		if _, done := p.quoted[name]; *name != "" && !done { // a tree may have one part in two places
			p.quoted[name], *name = *name, schema.Quote(*name)
		}
	}
}

func (p *printer) restore() {
	for _, n := range slices.Backward(p.bracketed) {
		n.Node = n.GetRowExpr().Args[0].Node
	}
	for name, was := range p.quoted {
		*name = was
	}
}

// bareNames returns the names in a message that the deparser does not quote.
func bareNames(m proto.Message) (names []*string) {
	switch v := m.(type) {
	case *pg.NamedArgExpr:
		return []*string{&v.Name}
	case *pg.WindowDef:
		return []*string{&v.Name}
	case *pg.FunctionParameter:
		return []*string{&v.Name}
	case *pg.JoinExpr:
		if v.JoinUsingAlias != nil {
			return []*string{&v.JoinUsingAlias.Aliasname}
		}
	case *pg.Constraint:
		for _, n := range v.FkDelSetCols {
			names = append(names, &n.GetString_().Sval)
		}
	}
	return names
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
