// Package syntax parses, walks and prints SQL, for the passes over a branch's statements.
//
// It is the only way to PostgreSQL's parser, which is C and would end the process
// if it ran out of stack. A pass gives up by panicking with an error, as go/parser
// does, and Attempt turns that into a result.
package syntax

import (
	"errors"
	"fmt"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// parserVersion is the version of the trees that Deparse takes.
var parserVersion = sync.OnceValue(func() int32 { return Must(pg.Parse("")).Version })

// ParseAll returns the statements of a text.
func ParseAll(sql string) []*pg.Node {
	checkSize(sql)
	tree, err := pg.Parse(sql)
	if syntax, ok := errors.AsType[*parser.Error](err); ok {
		refusal := sqlstate.Errorf(sqlstate.Syntax, "%s", syntax.Message)
		refusal.Position = int32(syntax.Cursorpos)
		panic(refusal)
	}
	var statements []*pg.Node
	for _, raw := range Must(tree, err).Stmts {
		statements = append(statements, raw.Stmt)
	}
	return statements
}

// Parse returns the one statement of a text.
func Parse(sql string) *pg.Node { return ParseOne(ParseAll(sql)) }

// ParseOne refuses all but one statement.
func ParseOne(statements []*pg.Node) *pg.Node {
	if len(statements) != 1 {
		panic(sqlstate.Errorf(sqlstate.Syntax, "cannot insert multiple commands into a prepared statement"))
	}
	return statements[0]
}

// DeparseExpression prints an expression.
func DeparseExpression(e *pg.Node) string {
	return Deparse(SelectNode(&pg.SelectStmt{TargetList: []*pg.Node{Target("", e)}}))[len("SELECT "):]
}

// Expression parses an expression, and puts the arguments in place of $1, $2 and so on.
func Expression(sql string, args ...*pg.Node) *pg.Node {
	e := Parse("SELECT " + sql).GetSelectStmt().TargetList[0].GetResTarget().Val
	if len(args) > 0 {
		Inspect(e, func(n *pg.Node) bool {
			p := n.GetParamRef()
			if p != nil {
				n.Node = args[p.Number-1].Node
			}
			return p == nil
		})
	}
	return e
}

// FromItem parses one item of a FROM clause.
func FromItem(format string, args ...any) *pg.Node {
	return Parse("SELECT FROM " + fmt.Sprintf(format, args...)).GetSelectStmt().FromClause[0]
}

// Parses reports whether sql is free of syntax errors, by the grammar that the rewriter reads.
func Parses(sql string) bool {
	return Attempt(func() {
		checkSize(sql)
		Must(pg.SplitWithParser(sql, false))
	}) == nil
}
