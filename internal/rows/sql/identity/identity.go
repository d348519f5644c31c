// Package identity keeps a definition's operators the ones that PostgreSQL chose when it was made.
//
// A printed definition qualifies an extension's operator, except where the grammar has no place for one: in IS DISTINCT FROM, NULLIF,
// a simple CASE, a comparison of rows and JOIN USING. Read again under another search path, those would compare citext as text.
package identity

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// largestOperand bounds what is copied, since each such construct around another doubles it.
const largestOperand = 32 << 10

// Arguments are the types of a function's, by name and by number.
type Arguments map[string]*bind.Type

// Spell writes out those constructs of a printed definition that can be. It returns the schemas that the rest need on the search path.
// The tree must be bound again afterwards.
func Spell(definition *pg.Node, scope bind.Scope, arguments Arguments) (needed []string) {
	if !scope.HasOperatorsOfTypes() || !syntax.Contains(definition, hidesOperator) {
		return nil
	}
	scope.Routine = arguments != nil
	p := &pass{Result: bind.Bind(definition, scope), arguments: arguments}
	syntax.Inspect(definition, func(n *pg.Node) bool {
		if hidesOperator(n) {
			p.plan(n)
		}
		return true
	})
	for _, edit := range slices.Backward(p.edits) { // the innermost first, so that copies are of what is spelled already
		edit()
	}
	slices.Sort(p.needed)
	return slices.Compact(p.needed)
}

// SpellIn is Spell for an expression over a table's columns, or over a trigger's OLD and NEW. table may be nil.
func SpellIn(e *pg.Node, table *schema.Table, scope bind.Scope) { Spell(Over(e, table), scope, nil) }

// Over returns a query in which one of a table's expressions can be bound.
func Over(e *pg.Node, table *schema.Table) *pg.Node {
	query := &pg.SelectStmt{TargetList: []*pg.Node{syntax.Target("", e)}}
	for _, alias := range []string{"new", "old"} {
		if table != nil {
			query.FromClause = append(query.FromClause, pg.MakeFullRangeVarNode(table.Schema, table.Name.Name, alias, -1))
		}
	}
	return syntax.SelectNode(query)
}

func hidesOperator(n *pg.Node) bool {
	x := n.GetAExpr()
	return x.GetKind() == pg.A_Expr_Kind_AEXPR_DISTINCT || x.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF || ordersRows(x) ||
		n.GetCaseExpr().GetArg() != nil || len(n.GetJoinExpr().GetUsingClause()) > 0 || n.GetSubLink().GetTestexpr().GetRowExpr() != nil
}

func ordersRows(x *pg.A_Expr) bool {
	left, right := x.GetLexpr().GetRowExpr().GetArgs(), x.GetRexpr().GetRowExpr().GetArgs()
	return x.GetKind() == pg.A_Expr_Kind_AEXPR_OP && len(left) > 0 && len(left) == len(right) &&
		slices.Contains([]string{"<", "<=", ">", ">="}, syntax.Qualified(x.Name).Name)
}

type pass struct {
	*bind.Result
	arguments Arguments
	edits     []func()
	needed    []string
}

// home returns the schema of the operator for two values, or "" if it is PostgreSQL's. Any cast of an operand is printed,
// so one whose type is not known has the other's.
func (p *pass) home(operator string, left, right *pg.Node) string {
	l, r := p.typeOf(left), p.typeOf(right)
	return p.OperatorHome(operator, cmp.Or(l, r), cmp.Or(r, l))
}

func (p *pass) typeOf(n *pg.Node) *bind.Type {
	if n.GetParamRef() != nil {
		return p.arguments[strconv.Itoa(int(n.GetParamRef().Number))]
	} else if p.Of(n).Variable {
		return p.arguments[syntax.Qualified(n.GetColumnRef().GetFields()).Name]
	}
	return p.Of(n).Type
}

func (p *pass) plan(n *pg.Node) {
	x := n.GetAExpr()
	switch {
	case n.GetJoinExpr() != nil:
		for _, pair := range p.Of(n).Joined {
			p.need(p.OperatorHome("=", pair[0], pair[1]))
		}
	case n.GetSubLink() != nil:
		p.subLink(n.GetSubLink())
	case n.GetCaseExpr() != nil:
		p.choice(n.GetCaseExpr())
	case ordersRows(x):
		p.rows(n)
	default:
		home, pattern := p.home("=", x.Lexpr, x.Rexpr), "CASE WHEN $1 THEN NULL ELSE $2 END"
		if x.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT {
			pattern = "coalesce(NOT $1, ($2 IS NULL) OPERATOR(pg_catalog.<>) ($3 IS NULL))"
		}
		if home != "" {
			p.edits = append(p.edits, func() {
				n.Node = syntax.Expression(pattern, compare(x.Lexpr, home, "=", x.Rexpr), p.again(x.Lexpr), p.again(x.Rexpr)).Node
			})
		}
	}
}

func (p *pass) need(home string) {
	if home != "" {
		p.needed = append(p.needed, home)
	}
}

// subLink takes a row that is compared with a query's. It is printed with the operator of its first field alone.
func (p *pass) subLink(link *pg.SubLink) {
	name := cmp.Or(syntax.Qualified(link.OperName).Name, "=")
	for _, field := range link.Testexpr.GetRowExpr().Args {
		p.need(p.home(name, field, field))
	}
	if len(link.OperName) > 1 {
		p.need(syntax.Qualified(link.OperName).Schema)
		link.OperName = syntax.NameNodes(name)
	}
}

func (p *pass) choice(c *pg.CaseExpr) {
	homes := make([]string, len(c.Args))
	for i, when := range c.Args {
		homes[i] = p.home("=", c.Arg, when.GetCaseWhen().Expr)
	}
	if cmp.Or(homes...) == "" {
		return
	}
	p.edits = append(p.edits, func() {
		for i, n := range c.Args {
			when := n.GetCaseWhen()
			when.Expr = compare(p.again(c.Arg), homes[i], "=", when.Expr)
		}
		c.Arg = nil
	})
}

// rows compares field by field, since each has its own operator.
func (p *pass) rows(n *pg.Node) {
	x := n.GetAExpr()
	name, left, right := syntax.Qualified(x.Name), x.Lexpr.GetRowExpr().Args, x.Rexpr.GetRowExpr().Args
	homes := make([]string, len(left))
	for i := range left {
		homes[i] = p.home(name.Name, left[i], right[i])
	}
	homes[0] = cmp.Or(name.Schema, homes[0])
	if cmp.Or(homes...) == "" {
		return
	}
	p.edits = append(p.edits, func() {
		last := len(left) - 1
		whole := compare(left[last], homes[last], name.Name, right[last])
		for i := last - 1; i >= 0; i-- {
			decides, ties := compare(left[i], homes[i], name.Name[:1], right[i]), compare(p.again(left[i]), homes[i], "=", p.again(right[i]))
			whole = syntax.Expression("CASE WHEN $1 THEN $2 ELSE $3 END", ties, whole, decides)
		}
		n.Node = whole.Node
	})
}

func compare(left *pg.Node, home, operator string, right *pg.Node) *pg.Node {
	return pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, syntax.NameNodes(cmp.Or(home, "pg_catalog"), operator), left, right, -1)
}

// again copies an operand that will be evaluated more than once.
func (p *pass) again(operand *pg.Node) *pg.Node {
	volatile := syntax.Contains(operand, func(n *pg.Node) bool {
		return n.GetFuncCall() != nil && p.Traits(syntax.Qualified(n.GetFuncCall().Funcname)).Volatile
	})
	if volatile || proto.Size(operand) > largestOperand {
		panic(syntax.Unsupported("a definition that compares a volatile or very long value of an extension's type by IS DISTINCT FROM, NULLIF, CASE or as a row"))
	}
	return syntax.Clone(operand)
}
