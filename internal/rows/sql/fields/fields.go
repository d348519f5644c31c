// Package fields settles what each x.f of a statement means.
//
// PostgreSQL reads x.f as f(x) if x has no such field, and would find main's f, even one that main creates
// after the statement was translated. So a field is left alone only if the binder has found it. If it is surely
// missing, it becomes a call. Otherwise it is spelled in a way that only a column can satisfy.
package fields

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Input is a statement that has been bound.
type Input struct {
	*analysis.Statement
	Variables []string // of its routine
	// OnServer returns those of some names that are now functions of the user's on main.
	OnServer func(names []string) []string
}

// Outcome lists the fields that are still in doubt.
type Outcome struct {
	Calls []string // those that have the names of functions, for the wording of errors
	Open  []string // those that are left as they are, and that a later function could stand in for
}

// Settle changes the tree.
func (in Input) Settle(statement *pg.Node) (outcome Outcome) {
	if in.Site == analysis.Definition { // PostgreSQL printed it, and prints a call as a call
		return outcome
	}
	var doubtful []string
	in.eachField(statement, func(_ *pg.Node, f field) {
		if f.is != bind.Present && !slices.Contains(doubtful, f.name) {
			doubtful = append(doubtful, f.name)
		}
	})
	if len(doubtful) == 0 {
		return outcome
	}
	onServer := in.OnServer(doubtful)
	var checks []field
	in.eachField(statement, func(n *pg.Node, f field) {
		own, builtin := len(in.OwnFunctions(schema.Name{Name: f.name})) > 0, len(in.Builtins(f.name)) > 0
		forbidden := own || slices.Contains(onServer, f.name) || !policy.Free(in.Server, f.name)
		builtin = builtin && (!f.temporary || slices.ContainsFunc(in.Builtins(f.name), (*bind.Function).MayTakeRow))
		switch {
		case f.is == bind.Present:
		case f.is == bind.Absent && (own || builtin):
			outcome.Calls = append(outcome.Calls, f.name)
			n.Node = pg.MakeFuncCallNode(syntax.NameNodes(f.name), []*pg.Node{f.row}, -1).Node
		case f.is == bind.Absent && (forbidden || in.Routine) && !in.IsType(schema.Name{Name: f.name}):
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, f.name))
		case f.is == bind.Doubtful && f.where != nil && (forbidden || !builtin): // the field may be grouped by, so its query only parses a check
			if forbidden {
				outcome.Calls = append(outcome.Calls, f.name)
			}
			if !slices.ContainsFunc(checks, func(other field) bool {
				return other.where == f.where && other.name == f.name && proto.Equal(other.row, f.row)
			}) {
				checks = append(checks, f)
			}
		case !forbidden: // PostgreSQL finds a field or says what is wrong. The next run looks again.
			outcome.Open = append(outcome.Open, f.name)
		case in.Aggregates(f.row) || in.ReturnsSet(f.row) || in.Guards.Volatile(f.row):
			panic(sqlstate.Hinted(syntax.Unsupported("a field with the name of function %s", f.name), "Write the call with brackets, or select the row in a subquery."))
		default:
			outcome.Calls = append(outcome.Calls, f.name)
			n.Node = f.asColumn().Node
		}
	})
	for _, f := range checks {
		*f.where = syntax.And(*f.where, syntax.Expression("true OR $1 IS NULL", f.asColumn()))
	}
	return outcome
}

// field is a use of row.name.
type field struct {
	row   *pg.Node
	name  string
	is    bind.Field
	where **pg.Node // of the query that has the relation, if there is just one of that name

	temporary bool // the relation is, so no cast can make its row into something else
}

// asColumn reads the field by its bare name. If the row lacks it, the next one out is ambiguous.
func (f field) asColumn() *pg.Node {
	return syntax.Expression(fmt.Sprintf("(SELECT (SELECT %[1]s FROM (SELECT ($1).*) tine_row) FROM (SELECT 1 AS %[1]s, 1 AS %[1]s) tine_rest)", schema.Quote(f.name)), f.row)
}

// eachField visits inner fields first, and leaves each as a node of its own.
func (in Input) eachField(statement *pg.Node, visit func(*pg.Node, field)) {
	var look func(n *pg.Node, scope []analysis.Item) bool
	look = func(n *pg.Node, scope []analysis.Item) bool {
		known := in.Bound.Of(n)
		if parts := syntax.NameParts(n.GetColumnRef().GetFields()); len(parts) > 1 && !syntax.IsStar(n) {
			f := field{row: syntax.Column(parts[:len(parts)-1]...), name: parts[len(parts)-1], is: known.FieldAt(0)}
			relations := analysis.Named(scope, parts[len(parts)-2])
			switch {
			case known.From == "" && in.Site != analysis.Body, in.Site == analysis.Piece && slices.Contains(in.Variables, parts[0]):
				f.is = bind.Present // or a variable's, which only an SQL function would pass to a call
			case known.From != "":
				f.row.GetColumnRef().Fields = append(f.row.GetColumnRef().Fields, pg.MakeAStarNode())
			}
			if known.From != "" && len(relations) == 1 {
				r := relations[0].Item.GetRangeVar()
				f.where, f.temporary = relations[0].Where, r != nil && in.IsTemp(schema.Name{Schema: r.Schemaname, Name: r.Relname})
			}
			visit(n, f)
		}
		e := n.GetAIndirection()
		if e == nil {
			return true
		}
		in.Spend(25 * len(e.Indirection)) // a step that is replaced has the rest of its chain read again
		in.Scoped(e, scope, look)
		for i := range e.Indirection {
			f := field{row: e.Arg, name: e.Indirection[i].GetString_().GetSval(), is: known.FieldAt(i)}
			if i > 0 {
				f.row = indirection(e.Arg, e.Indirection[:i])
			}
			part := indirection(e.Arg, e.Indirection[:i+1])
			if f.name != "" {
				visit(part, f)
			}
			if part.GetAIndirection() == nil {
				n.Node = part.Node
				if i+1 < len(e.Indirection) {
					n.Node = indirection(part, e.Indirection[i+1:]).Node
					look(n, scope)
				}
				break
			}
		}
		return false
	}
	in.Scoped(statement, nil, look)
}

func indirection(row *pg.Node, steps []*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: row, Indirection: steps}}}
}

// TypeWrittenRows gives a write's target its table's type, where it is passed whole to a user's function.
func (in Input) TypeWrittenRows(statement *pg.Node) {
	if len(in.Routines) == 0 {
		return
	}
	in.Scoped(statement, nil, func(n *pg.Node, scope []analysis.Item) bool {
		if call := n.GetFuncCall(); call == nil || len(in.OwnFunctions(syntax.Qualified(call.Funcname))) == 0 {
			return true
		}
		for _, argument := range n.GetFuncCall().Args {
			parts := syntax.NameParts(argument.GetColumnRef().GetFields())
			if len(parts) == 0 || len(parts) > 1 && parts[1] != "" {
				continue
			}
			if rows := analysis.Named(scope, parts[0]); len(rows) > 0 && rows[len(rows)-1].Written {
				written := rows[len(rows)-1:]
				if _, whole := in.HasColumn(written, parts[0]); whole || len(parts) > 1 {
					rowType := in.Among(nil).Resolve(written[0].Item.GetRangeVar()).Name
					argument.Node = syntax.Expression(fmt.Sprintf("ROW(%s.*)::%s", schema.Quote(parts[0]), rowType.SQL())).Node
				}
			}
		}
		return true
	})
}
