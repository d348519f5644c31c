package rewrite

import (
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// parserVersion is the version of the trees that Deparse takes.
var parserVersion = must(pg.Parse("")).Version

func parseAll(sql string) []*pg.Node {
	checkDepth(sql)
	tree, err := pg.Parse(sql)
	if syntax, ok := errors.AsType[*parser.Error](err); ok {
		refusal := sqlstate.Errorf(sqlstate.Syntax, "%s", syntax.Message)
		refusal.Position = int32(syntax.Cursorpos)
		panic(refusal)
	}
	var statements []*pg.Node
	for _, raw := range must(tree, err).Stmts {
		statements = append(statements, raw.Stmt)
	}
	return statements
}

func parse(sql string) *pg.Node { return parseOne(parseAll(sql)) }

func parseOne(statements []*pg.Node) *pg.Node {
	if len(statements) != 1 {
		panic(sqlstate.Errorf(sqlstate.Syntax, "cannot insert multiple commands into a prepared statement"))
	}
	return statements[0]
}

// The parser and the deparser are C, and recurse without looking at their stack.
// The deparser takes about 1 kB for each message of a tree, and a thread has 8 MB.
const (
	maxDepth        = 2000 // of text, in operators
	bracketDepth    = 6    // what a bracket counts for: it may hold a whole query
	maxMessageDepth = 5000
)

var errTooDeep = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooComplex, "statement is nested too deeply"),
	fmt.Sprintf("In a branch, the limit is about %d operators or %d brackets.", maxDepth, maxDepth/bracketDepth))

// checkDepth refuses text whose tree might be deeper than maxDepth. A tree grows
// deeper with each operator, join or bracket, and only wider with a list.
func checkDepth(sql string) {
	if len(sql) < maxDepth {
		return
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return // the parser stops at the same place, before it recurses
	}
	type level struct{ chain, item, inner, widest int }
	levels := []level{{}}
	closeLevel := func() {
		l := levels[len(levels)-1]
		levels = levels[:len(levels)-1]
		outer := &levels[len(levels)-1]
		outer.inner = max(outer.inner, bracketDepth+l.chain+max(l.widest, l.item+l.inner))
	}
	levels = append(levels, level{})
	for _, token := range scanned.Tokens {
		switch l := &levels[len(levels)-1]; token.Token {
		case pg.Token_ASCII_40, pg.Token_ASCII_91, pg.Token_CASE:
			levels = append(levels, level{})
		case pg.Token_ASCII_41, pg.Token_ASCII_93, pg.Token_END_P:
			if len(levels) > 2 {
				closeLevel()
			}
		case pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT, pg.Token_JOIN, pg.Token_BETWEEN:
			l.chain++
		case pg.Token_ASCII_44, pg.Token_ASCII_59, pg.Token_AND, pg.Token_OR, pg.Token_WHEN:
			l.widest, l.item, l.inner = max(l.widest, l.item+l.inner), 0, 0
		case pg.Token_IDENT, pg.Token_ICONST, pg.Token_SCONST, pg.Token_SQL_COMMENT, pg.Token_C_COMMENT:
		default:
			l.item++
		}
	}
	for len(levels) > 1 {
		closeLevel()
	}
	if levels[0].inner > maxDepth {
		panic(errTooDeep)
	}
}

func checkMessageDepth(m proto.Message, room int) {
	if room == 0 {
		panic(errTooDeep)
	}
	eachChild(m, func(child proto.Message) { checkMessageDepth(child, room-1) })
}

func deparse(statement *pg.Node) string {
	checkMessageDepth(statement, maxMessageDepth)
	return must(pg.Deparse(&pg.ParseResult{Version: parserVersion, Stmts: []*pg.RawStmt{{Stmt: statement}}}))
}

func deparseExpression(e *pg.Node) string {
	return deparse(selectNode(&pg.SelectStmt{TargetList: []*pg.Node{target("", e)}}))[len("SELECT "):]
}

// expression parses an expression, and puts the arguments in place of $1, $2 and so on.
func expression(sql string, args ...*pg.Node) *pg.Node {
	e := parse("SELECT " + sql).GetSelectStmt().TargetList[0].GetResTarget().Val
	if len(args) > 0 {
		inspect(e, func(n *pg.Node) bool {
			p := n.GetParamRef()
			if p != nil {
				n.Node = args[p.Number-1].Node
			}
			return p == nil
		})
	}
	return e
}

// fromItem parses one item of a FROM clause.
func fromItem(format string, args ...any) *pg.Node {
	return parse("SELECT FROM " + fmt.Sprintf(format, args...)).GetSelectStmt().FromClause[0]
}

// eachChild calls visit for the messages directly inside m.
func eachChild(m proto.Message, visit func(proto.Message)) {
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Kind() != protoreflect.MessageKind:
		case field.IsList():
			for i, list := 0, value.List(); i < list.Len(); i++ {
				visit(list.Get(i).Message().Interface())
			}
		default:
			visit(value.Message().Interface())
		}
		return true
	})
}

// inspect calls visit for each node in m, and skips the insides of those for which it returns false.
func inspect(m proto.Message, visit func(*pg.Node) bool) {
	if n, ok := m.(*pg.Node); ok && (n == nil || !visit(n)) {
		return
	}
	eachChild(m, func(child proto.Message) { inspect(child, visit) })
}

func contains(m proto.Message, match func(*pg.Node) bool) (found bool) {
	inspect(m, func(n *pg.Node) bool {
		found = found || match(n)
		return !found
	})
	return found
}

func clone[M proto.Message](m M) M { return proto.Clone(m).(M) }

func selectNode(s *pg.SelectStmt) *pg.Node {
	if s.Op == 0 {
		s.Op = pg.SetOperation_SETOP_NONE
	}
	if s.LimitOption == 0 {
		s.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: s}}
}

func subquery(query *pg.Node, alias *pg.Alias) *pg.Node {
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: query, Alias: alias}}}
}

func target(name string, value *pg.Node) *pg.Node {
	return pg.MakeResTargetNodeWithNameAndVal(name, value, -1)
}

func column(fields ...string) *pg.Node { return pg.MakeColumnRefNode(nameNodes(fields...), -1) }

func nameNodes(names ...string) []*pg.Node {
	nodes := make([]*pg.Node, len(names))
	for i, name := range names {
		nodes[i] = pg.MakeStrNode(name)
	}
	return nodes
}

// nameParts returns the parts of a dotted name. A star is the empty string.
func nameParts(nodes []*pg.Node) []string {
	parts := make([]string, len(nodes))
	for i, node := range nodes {
		parts[i] = node.GetString_().GetSval()
	}
	return parts
}

// qualified reads the last two parts of a dotted name.
func qualified(nodes []*pg.Node) schema.Name {
	parts := append([]string{"", ""}, nameParts(nodes)...)
	return schema.Name{Schema: parts[len(parts)-2], Name: parts[len(parts)-1]}
}

func isStar(e *pg.Node) bool {
	fields := e.GetColumnRef().GetFields()
	if e.GetAIndirection() != nil {
		fields = e.GetAIndirection().Indirection
	}
	return len(fields) > 0 && fields[len(fields)-1].GetAStar() != nil
}

// conjuncts returns the terms of a condition, which may be nil.
func conjuncts(condition *pg.Node) []*pg.Node {
	if condition == nil {
		return nil
	}
	b := condition.GetBoolExpr()
	if b.GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{condition}
	}
	var terms []*pg.Node
	for _, arg := range b.Args {
		terms = append(terms, conjuncts(arg)...)
	}
	return terms
}

// and joins the conditions that are not nil.
func and(conditions ...*pg.Node) *pg.Node {
	conditions = slices.DeleteFunc(conditions, func(c *pg.Node) bool { return c == nil })
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, -1)
}

// stringConstant returns the text of a string literal, whatever it is cast to.
func stringConstant(e *pg.Node) (string, bool) {
	for e.GetTypeCast() != nil {
		e = e.GetTypeCast().Arg
	}
	text := e.GetAConst().GetSval()
	return text.GetSval(), text != nil
}

// Parses reports whether sql is free of syntax errors, by the grammar that the rewriter reads.
func Parses(sql string) bool {
	return attempt(func() {
		checkDepth(sql)
		must(pg.SplitWithParser(sql, false))
	}) == nil
}
