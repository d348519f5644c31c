package rewrite

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// PostgreSQL reads x.f as f(x) if x has no such field, and would find main's f, even one that main creates
// after the statement was translated. So a field is left alone only if the binder has found it. If it is surely
// missing, it becomes a call. Otherwise it is spelled in a way that only a column can satisfy.

// settleFields does that to a statement before it is translated.
func (t *Translation) settleFields(statement *pg.Node) {
	if t.text == "" && !t.inRoutine { // PostgreSQL printed it, and prints a call as a call
		return
	}
	var doubtful []string
	t.eachField(statement, func(_ *pg.Node, f field) {
		if f.is != bind.Present && !slices.Contains(doubtful, f.name) {
			doubtful = append(doubtful, f.name)
		}
	})
	if len(doubtful) == 0 {
		return
	}
	onServer := must(t.branch.rewriter.runtime.UsersFunctions(t.Context, doubtful))
	var checks []field
	t.eachField(statement, func(n *pg.Node, f field) {
		own, builtin := len(t.functions(schema.Name{Name: f.name})) > 0, len(t.space.environment.Builtins(f.name)) > 0
		forbidden := own || slices.Contains(onServer, f.name) || !policy.Free(t.space.environment, f.name)
		switch {
		case f.is == bind.Present:
		case f.is == bind.Absent && (own || builtin):
			t.result.fieldCalls = append(t.result.fieldCalls, f.name)
			n.Node = pg.MakeFuncCallNode(nameNodes(f.name), []*pg.Node{f.row}, -1).Node
		case f.is == bind.Absent && (forbidden || t.inRoutine) && !t.isType(schema.Name{Name: f.name}):
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, f.name))
		case f.is == bind.Doubtful && f.where != nil && (forbidden || !builtin): // the field may be grouped by, so its query only parses a check
			if forbidden {
				t.result.fieldCalls = append(t.result.fieldCalls, f.name)
			}
			if !slices.ContainsFunc(checks, func(other field) bool {
				return other.where == f.where && other.name == f.name && proto.Equal(other.row, f.row)
			}) {
				checks = append(checks, f)
			}
		case !forbidden: // PostgreSQL finds a field or says what is wrong. The next run looks again.
			t.private, t.openFields = t.private || !t.inRoutine, append(t.openFields, f.name)
		case t.aggregates(f.row) || t.returnsSet(f.row) || t.guards.Volatile(f.row):
			panic(sqlstate.Hinted(unsupported("a field with the name of function %s", f.name), "Write the call with brackets, or select the row in a subquery."))
		default:
			t.result.fieldCalls = append(t.result.fieldCalls, f.name)
			n.Node = f.asColumn().Node
		}
	})
	for _, f := range checks {
		*f.where = and(*f.where, expression("true OR $1 IS NULL", f.asColumn()))
	}
}

// field is a use of row.name.
type field struct {
	row   *pg.Node
	name  string
	is    bind.Field
	where **pg.Node // of the query that has the relation, if there is just one of that name
}

// asColumn reads the field by its bare name. If the row lacks it, the next one out is ambiguous.
func (f field) asColumn() *pg.Node {
	return expression(fmt.Sprintf("(SELECT (SELECT %[1]s FROM (SELECT ($1).*) tine_row) FROM (SELECT 1 AS %[1]s, 1 AS %[1]s) tine_rest)", schema.Quote(f.name)), f.row)
}

// fieldAt returns what the binder knows of one step of a node.
func fieldAt(known bind.Expression, step int) bind.Field {
	if step >= len(known.Field) {
		return bind.Doubtful
	}
	return known.Field[step]
}

// eachField visits inner fields first, and leaves each as a node of its own.
func (t *Translation) eachField(statement *pg.Node, visit func(*pg.Node, field)) {
	var look func(n *pg.Node, scope []inScope) bool
	look = func(n *pg.Node, scope []inScope) bool {
		known := t.bound.Of(n)
		if parts := nameParts(n.GetColumnRef().GetFields()); len(parts) > 1 && !isStar(n) {
			f := field{row: column(parts[:len(parts)-1]...), name: parts[len(parts)-1], is: fieldAt(known, 0)}
			relations := named(scope, parts[len(parts)-2])
			switch {
			case known.From == "" && (!t.inRoutine || t.outermost), t.outermost && slices.Contains(t.variables.all(), parts[0]):
				f.is = bind.Present // or a variable's, which only an SQL function would pass to a call
			case known.From != "":
				f.row.GetColumnRef().Fields = append(f.row.GetColumnRef().Fields, pg.MakeAStarNode())
			}
			if known.From != "" && len(relations) == 1 {
				f.where = relations[0].where
			}
			visit(n, f)
		}
		e := n.GetAIndirection()
		if e == nil {
			return true
		}
		t.lookups += 25 * len(e.Indirection) // a step that is replaced has the rest of its chain read again
		t.spend()
		t.scoped(e, scope, look)
		for i := range e.Indirection {
			f := field{row: e.Arg, name: e.Indirection[i].GetString_().GetSval(), is: fieldAt(known, i)}
			if i > 0 {
				f.row = indirection(e.Arg, e.Indirection[:i])
			}
			part := indirection(e.Arg, e.Indirection[:i+1])
			if f.name != "" {
				visit(part, f)
			}
			if part.GetAIndirection() == nil {
				if n.Node = part.Node; i+1 < len(e.Indirection) {
					n.Node = indirection(part, e.Indirection[i+1:]).Node
					look(n, scope)
				}
				break
			}
		}
		return false
	}
	t.scoped(statement, nil, look)
}

func indirection(row *pg.Node, steps []*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: row, Indirection: steps}}}
}

// typeWrittenRows gives a write's target its table's type, where it is passed whole to a user's function.
func (t *Translation) typeWrittenRows(statement *pg.Node) {
	if len(t.space.names.Routines) == 0 {
		return
	}
	t.scoped(statement, nil, func(n *pg.Node, scope []inScope) bool {
		if call := n.GetFuncCall(); call == nil || len(t.functions(qualified(call.Funcname))) == 0 {
			return true
		}
		for _, argument := range n.GetFuncCall().Args {
			parts := nameParts(argument.GetColumnRef().GetFields())
			if len(parts) == 0 || len(parts) > 1 && parts[1] != "" {
				continue
			}
			if rows := named(scope, parts[0]); len(rows) > 0 && rows[len(rows)-1].written {
				written := rows[len(rows)-1:]
				if _, whole := t.hasColumn(written, parts[0]); whole || len(parts) > 1 {
					rowType := t.among(nil).Resolve(written[0].item.GetRangeVar()).Name
					argument.Node = expression(fmt.Sprintf("ROW(%s.*)::%s", schema.Quote(parts[0]), rowType.SQL())).Node
				}
			}
		}
		return true
	})
}
