// Package bind resolves the names of a statement to objects, and its expressions to types.
//
// Its input is a parse tree and a Scope. Its output is a Result, which later passes only read. It changes nothing in
// the tree, and leaves it to PostgreSQL to reject what is wrong with the statement.
//
// What must hold: the binder may fail to know, but never knows wrongly. Where it cannot tell which function or cast
// PostgreSQL will choose, the Result lists all that it might, or Unknown. A node that is not in the Result is Unknown too.
// The rules of choice are PostgreSQL's; the types, functions, operators and casts are read from the server.
package bind

import (
	"maps"
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// An Expression is what is known of one node.
type Expression struct {
	Value
	// Runs are the functions that the node may itself call, apart from those of its operands.
	Runs []*Function
	// Routines are the functions of the catalog that a call may mean.
	Routines []*schema.Function
	// Casts are those that its context may apply to its value, to make it a Wanted.
	Casts  []*Function
	Wanted *Type

	// Open says what, if created later, could displace an operator that the node uses.
	Open Reach
	// OpenCast says what could displace the way in which its value is converted.
	OpenCast Reach
	// Mixed is set if its type is not known, and other values may be converted to that.
	Mixed bool

	// From names the item of FROM that a column belongs to. Variable is set if it is surely no column.
	From     string
	Variable bool
	Outer    bool // it is surely a column of an enclosing query
	Whole    bool // it is surely the whole row of that item
	// Field says what x.f is, on a column reference. For a chain of fields and subscripts there is one for each.
	Field []Field
	// Joined is set on a join, and has the types of each pair of columns that it compares by their name.
	Joined [][2]*Type
	// Compared has the origins of those columns.
	Compared []Origin
	// Headings are set on functions in FROM. They name the first columns, as far as those are known, before any alias.
	Headings []string
	// Table is set on a relation in FROM that is just a table's rows.
	Table *schema.Table
}

// A Reach is a set of the operators and casts that main might create. Each includes those before it.
type Reach int

// The reaches. tine_run.callers knows their numbers.
const (
	NoCaller    Reach = iota
	CoreCaller        // a cast between two of PostgreSQL's own types
	UsualCaller       // any cast, and an operator with the name of one of PostgreSQL's
	AnyCaller
)

// FieldAt returns what is known of one step of the node.
func (e Expression) FieldAt(step int) Field {
	if step >= len(e.Field) {
		return Doubtful
	}
	return e.Field[step]
}

// A Field says whether x.f is a field of x. If it is not, PostgreSQL reads it as f(x).
type Field int

// What is known of a field.
const (
	Doubtful Field = iota
	Present
	Absent
)

// A Result holds what is known of a statement. It follows what a node holds, so a later pass may wrap or move that.
type Result struct {
	Scope
	// Named are the functions that the statement may call by their names. Implied are the rest: those behind operators and casts.
	Named, Implied []*Function
	// Unwritten are the types to which a whole column of a query is converted, with no expression to hold a cast.
	Unwritten []*Type
	// Printed are the types from which such a column is converted to text.
	Printed []*Type
	// Blind is set if such a column may be converted to the type of another, and neither is known.
	Blind bool
	// Overloads are the arguments whose domain may decide what is called.
	Overloads []Overload
	// MeetsRows is set if the statement may have values from the user's tables.
	MeetsRows bool

	nodes      map[any]*Expression
	columns    map[proto.Message][]Column
	correlated map[*pg.SelectStmt]bool
}

func newResult(scope Scope) *Result {
	return &Result{Scope: scope, nodes: map[any]*Expression{}, columns: map[proto.Message][]Column{}, correlated: map[*pg.SelectStmt]bool{}}
}

// Of returns what is known of a node.
func (r *Result) Of(n *pg.Node) Expression {
	if e := r.nodes[n.GetNode()]; e != nil {
		return *e
	}
	return Expression{Runs: []*Function{Unknown}}
}

// Columns returns what a query or a write returns, or nil if that is not known.
func (r *Result) Columns(statement proto.Message) []Column { return r.columns[statement] }

// Row returns the type of a relation's rows.
func (r *Result) Row(name *pg.RangeVar) Value {
	return (&binder{Scope: r.Scope, result: new(Result)}).stored(name).row
}

// Correlated reports whether a subquery may name a column of an enclosing query.
func (r *Result) Correlated(s *pg.SelectStmt) bool {
	correlated, known := r.correlated[s]
	return correlated || !known
}

// Clone copies a part of the statement, with what is known of it.
func (r *Result) Clone(n *pg.Node) *pg.Node { return r.CloneWith(n, func(_, _ *pg.Node) {}) }

// CloneWith is Clone, and visits each node with its copy.
func (r *Result) CloneWith(n *pg.Node, visit func(original, twin *pg.Node)) *pg.Node {
	if n == nil {
		return nil
	}
	var pair func(original, twin proto.Message)
	pair = func(original, twin proto.Message) {
		switch v := original.(type) {
		case *pg.Node:
			visit(v, twin.(*pg.Node))
			if e := r.nodes[v.Node]; e != nil {
				r.nodes[twin.(*pg.Node).Node] = e
			}
		case *pg.SelectStmt:
			r.correlated[twin.(*pg.SelectStmt)], r.columns[twin] = r.Correlated(v), r.columns[v]
		}
		twins := syntax.Children(twin)
		for i, child := range syntax.Children(original) {
			pair(child, twins[i])
		}
	}
	twin := syntax.Clone(n)
	pair(n, twin)
	return twin
}

// Include adds what is known of a query that has been put into the statement.
func (r *Result) Include(other *Result) {
	maps.Copy(r.nodes, other.nodes)
	maps.Copy(r.columns, other.columns)
	maps.Copy(r.correlated, other.correlated)
}

// Bind takes a statement of any kind, or an expression.
func Bind(n *pg.Node, scope Scope) *Result {
	b := &binder{Scope: scope, result: newResult(scope), parameters: map[int32]*parameter{}}
	b.noteDefined(n)
	b.walk(n, nil)
	if b.markFickle() {
		b.result = newResult(scope)
		b.walk(n, nil)
	}
	return b.result
}

type binder struct {
	Scope
	result     *Result
	parameters map[int32]*parameter
	declared   []Value  // by PREPARE
	reach      int      // the outermost level that the current query has named
	printed    bool     // the query is a view's, whose aliases it may pad
	defining   []Column // see noteDefined
	infers     bool     // the expression is of ON CONFLICT, and only names an index
}

// at returns the entry of a node.
func (b *binder) at(n *pg.Node) *Expression {
	e := b.result.nodes[n.GetNode()]
	if e == nil {
		e = new(Expression)
		if n.GetNode() != nil {
			b.result.nodes[n.Node] = e
		}
	}
	return e
}

// walk binds the queries and expressions inside what is neither.
func (b *binder) walk(m proto.Message, in *level) {
	switch v := m.(type) {
	case *pg.Node:
		b.expression(v, in)
		return
	case *pg.FuncCall: // of CALL
		b.expression(&pg.Node{Node: &pg.Node_FuncCall{FuncCall: v}}, in)
		return
	case *pg.PrepareStmt:
		b.declared, b.Params = nil, nil
		for _, n := range v.Argtypes {
			b.declared = append(b.declared, b.Type(n.GetTypeName()))
		}
	}
	syntax.EachChild(m, func(child proto.Message) { b.walk(child, in) })
}

func (b *binder) walkAll(in *level, lists ...[]*pg.Node) {
	for _, list := range lists {
		for _, n := range list {
			b.expression(n, in)
		}
	}
}

// nowhere is the reach of a query that has named no column.
const nowhere = math.MaxInt
