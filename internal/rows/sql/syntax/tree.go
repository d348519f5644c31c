package syntax

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Inspect calls visit for each node in m, and skips the insides of those for which it returns false.
func Inspect(m proto.Message, visit func(*pg.Node) bool) {
	if n, ok := m.(*pg.Node); ok && (n == nil || !visit(n)) {
		return
	}
	EachChild(m, func(child proto.Message) { Inspect(child, visit) })
}

// Contains reports whether a node in m matches.
func Contains(m proto.Message, match func(*pg.Node) bool) (found bool) {
	Inspect(m, func(n *pg.Node) bool {
		found = found || match(n)
		return !found
	})
	return found
}

// Clone copies a tree.
func Clone[M proto.Message](m M) M { return proto.Clone(m).(M) }

// SelectNode wraps a query, and fills in its defaults.
func SelectNode(s *pg.SelectStmt) *pg.Node {
	if s.Op == 0 {
		s.Op = pg.SetOperation_SETOP_NONE
	}
	if s.LimitOption == 0 {
		s.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
	}
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: s}}
}

// Subquery makes a query an item of FROM.
func Subquery(query *pg.Node, alias *pg.Alias) *pg.Node {
	return &pg.Node{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: query, Alias: alias}}}
}

// Target makes a result column.
func Target(name string, value *pg.Node) *pg.Node {
	return pg.MakeResTargetNodeWithNameAndVal(name, value, -1)
}

// Column makes a reference to a column.
func Column(fields ...string) *pg.Node { return pg.MakeColumnRefNode(NameNodes(fields...), -1) }

// NameNodes makes a dotted name.
func NameNodes(names ...string) []*pg.Node {
	nodes := make([]*pg.Node, len(names))
	for i, name := range names {
		nodes[i] = pg.MakeStrNode(name)
	}
	return nodes
}

// NameParts returns the parts of a dotted name. A star is the empty string.
func NameParts(nodes []*pg.Node) []string {
	parts := make([]string, len(nodes))
	for i, node := range nodes {
		parts[i] = node.GetString_().GetSval()
	}
	return parts
}

// Qualified reads the last two parts of a dotted name.
func Qualified(nodes []*pg.Node) schema.Name {
	parts := append([]string{"", ""}, NameParts(nodes)...)
	return schema.Name{Schema: parts[len(parts)-2], Name: parts[len(parts)-1]}
}

// IsStar reports whether e ends in a star.
func IsStar(e *pg.Node) bool {
	fields := e.GetColumnRef().GetFields()
	if e.GetAIndirection() != nil {
		fields = e.GetAIndirection().Indirection
	}
	return len(fields) > 0 && fields[len(fields)-1].GetAStar() != nil
}

// Conjuncts returns the terms of a condition, which may be nil.
func Conjuncts(condition *pg.Node) []*pg.Node {
	if condition == nil {
		return nil
	}
	b := condition.GetBoolExpr()
	if b.GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{condition}
	}
	var terms []*pg.Node
	for _, arg := range b.Args {
		terms = append(terms, Conjuncts(arg)...)
	}
	return terms
}

// And joins the conditions that are not nil.
func And(conditions ...*pg.Node) *pg.Node {
	conditions = slices.DeleteFunc(conditions, func(c *pg.Node) bool { return c == nil })
	switch len(conditions) {
	case 0:
		return nil
	case 1:
		return conditions[0]
	}
	return pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, -1)
}

// StringConstant returns the text of a string literal, whatever it is cast to.
func StringConstant(e *pg.Node) (string, bool) {
	for e.GetTypeCast() != nil {
		e = e.GetTypeCast().Arg
	}
	text := e.GetAConst().GetSval()
	return text.GetSval(), text != nil
}

// Unwrap returns what a node holds.
func Unwrap(n *pg.Node) (inside proto.Message) {
	EachChild(n, func(child proto.Message) { inside = child })
	return inside
}

// Children returns the messages directly inside m, in the order of its fields.
func Children(m proto.Message) (children []proto.Message) {
	EachChild(m, func(child proto.Message) { children = append(children, child) })
	return children
}
