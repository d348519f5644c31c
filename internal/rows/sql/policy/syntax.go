package policy

import (
	_ "embed"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

type class int

const (
	unclassed class = iota // by anyone, so it is refused too
	honoured
	irrelevant
	refused
)

//go:embed nodes.txt
var nodesText string

// classes holds each message and field, by its full name.
var classes = readClasses(nodesText)

func readClasses(text string) map[protoreflect.FullName]class {
	classes, root := map[protoreflect.FullName]class{}, pg.File_pg_query_proto.Package()
	for line := range strings.Lines(comment.ReplaceAllString(text, "")) {
		parent := root
		for word := range strings.FieldsSeq(line) {
			name := parent.Append(protoreflect.Name(strings.Trim(word, "~!:")))
			classes[name] = max(honoured, map[byte]class{'~': irrelevant, '!': refused}[word[0]])
			if strings.HasSuffix(word, ":") {
				parent = name
			}
		}
	}
	return classes
}

const maxResults = 1664

func allowed(d protoreflect.Descriptor) bool {
	return classes[d.FullName()] == honoured || classes[d.FullName()] == irrelevant
}

// Syntax refuses a statement with a part that the later passes would not honour.
func Syntax(statement *pg.Node) error {
	return syntax.Attempt(func() { checkMessage(statement, statement) })
}

func checkMessage(m proto.Message, statement *pg.Node) {
	message := m.ProtoReflect()
	if _, wrapper := m.(*pg.Node); !wrapper {
		if !allowed(message.Descriptor()) {
			panic(unsupportedPart(m, statement))
		}
		message.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
			if !allowed(field) {
				panic(unsupportedPart(m, statement))
			}
			return true
		})
	}
	if merge, ok := m.(*pg.MergeStmt); ok && merge.WithClause.GetRecursive() { // PostgreSQL will not see the MERGE
		panic(sqlstate.Errorf(sqlstate.Syntax, "WITH RECURSIVE is not supported for MERGE statement"))
	}
	if s, ok := m.(*pg.SelectStmt); ok && len(s.TargetList) > maxResults { // before any star is spelled out
		panic(sqlstate.Errorf("54011", "target lists can have at most %d entries", maxResults))
	}
	syntax.EachChild(m, func(child proto.Message) { checkMessage(child, statement) })
}

func unsupportedPart(m proto.Message, statement *pg.Node) error {
	switch m.(type) {
	case *pg.CurrentOfExpr:
		return syntax.Unsupported("WHERE CURRENT OF")
	case *pg.TransactionStmt:
		return syntax.Unsupported("a prepared transaction")
	}
	if m != syntax.Unwrap(statement) {
		return syntax.Unsupported("this use of %s", m.ProtoReflect().Descriptor().Name())
	}
	words := strings.Fields(syntax.Deparse(statement))
	return syntax.UnsupportedCommand(statement, strings.Join(words[:min(len(words), 2)], " "))
}
