package rewrite

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// PostgreSQL reads x.f as f(x) if x has no such field, and would find main's f.
// So a field that has the name of a function is left alone only if it is surely
// a column. If it surely is not, it becomes a call. Otherwise it is spelled in a
// way that only a column can satisfy.

// settleFields does that to a statement before it is translated.
func (t *Translation) settleFields(statement *pg.Node) {
	var doubtful []string
	t.eachField(statement, func(_ *pg.Node, f field) {
		if !f.column && !slices.Contains(doubtful, f.name) {
			doubtful = append(doubtful, f.name)
		}
	})
	if len(doubtful) == 0 {
		return
	}
	onServer := must(t.branch.rewriter.runtime.UsersFunctions(t.Context, doubtful))
	var later []func()
	t.eachField(statement, func(n *pg.Node, f field) {
		_, builtin := t.space.environment.Functions[f.name]
		own := len(t.functions(schema.Name{Name: f.name})) > 0
		switch {
		case f.column || !own && !slices.Contains(onServer, f.name) && (!builtin || !t.standsIn(f.name)):
		case f.call && !own && !builtin:
			panic(sqlstate.Errorf(sqlstate.UndefinedColumn, `column "%s" does not exist`, f.name))
		case f.call:
			t.result.fieldCalls = append(t.result.fieldCalls, f.name)
			n.Node = pg.MakeFuncCallNode(nameNodes(f.name), []*pg.Node{f.row}, -1).Node
		case t.aggregates(f.row) || t.returnsSet(f.row):
			panic(sqlstate.Hinted(unsupported("a field with the name of function %s", f.name), "Write the call with brackets, or select the row in a subquery."))
		default:
			t.result.fieldCalls = append(t.result.fieldCalls, f.name)
			name := schema.Quote(f.name) // if the row lacks it, the next one out is ambiguous
			value := expression(fmt.Sprintf("(SELECT (SELECT %[1]s FROM (SELECT ($1).*) tine_row) FROM (SELECT 1 AS %[1]s, 1 AS %[1]s) tine_rest)", name), f.row)
			if f.where == nil {
				n.Node = value.Node
			} else { // the field itself may be grouped by, so its query only has to parse this
				later = append(later, func() { *f.where = and(*f.where, expression("true OR $1 IS NULL", value)) })
			}
		}
	})
	for _, check := range later {
		check()
	}
}

// field is a use of row.name.
type field struct {
	row          *pg.Node
	name         string
	where        **pg.Node // of the query that has the relation, if there is just one of that name
	column, call bool      // what it surely is
}

// eachField visits inner fields first, and leaves each as a node of its own.
func (t *Translation) eachField(statement *pg.Node, visit func(*pg.Node, field)) {
	var look func(n *pg.Node, scope []inScope) bool
	look = func(n *pg.Node, scope []inScope) bool {
		if parts := nameParts(n.GetColumnRef().GetFields()); len(parts) > 1 && !isStar(n) {
			f, relations := field{name: parts[len(parts)-1]}, named(scope, parts[len(parts)-2])
			if f.row = column(parts[:len(parts)-1]...); len(relations) > 0 {
				f.row.GetColumnRef().Fields = append(f.row.GetColumnRef().Fields, pg.MakeAStarNode())
				if f.column, f.call = t.hasColumn(relations, f.name); len(relations) == 1 {
					f.where = relations[0].where
				}
			} else { // a variable, which only an SQL function would pass to a call
				f.column = !t.inRoutine || t.outermost
			}
			visit(n, f)
		}
		e := n.GetAIndirection()
		if e == nil {
			return true
		}
		t.scoped(e, scope, look)
		for i := range e.Indirection {
			f := field{row: e.Arg, name: e.Indirection[i].GetString_().GetSval()}
			if i > 0 {
				f.row = indirection(e.Arg, e.Indirection[:i])
			}
			if parts := nameParts(f.row.GetColumnRef().GetFields()); len(parts) == 1 && !t.inRoutine && len(named(scope, parts[0])) > 0 {
				if _, whole := t.hasColumn(scope, parts[0]); whole {
					f.column, f.call = t.hasColumn(named(scope, parts[0]), f.name)
				}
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
	if len(t.space.names.functions) == 0 {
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
				if _, whole := t.hasColumn(written, parts[0]); whole {
					rowType := t.among(nil).Resolve(written[0].item.GetRangeVar()).Name
					argument.Node = expression(fmt.Sprintf("ROW(%s.*)::%s", schema.Quote(parts[0]), rowType.SQL())).Node
				}
			}
		}
		return true
	})
}
