package rewrite

// PostgreSQL locks a table as it parses a statement. A branch's views lock it as they are read, which a plan need not come to.
// EnterSQL precedes a client's statement for that reason. A routine's takes the locks in a part of itself that always runs.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

func (t *Translation) noteRead(tables ...*schema.Table) {
	for _, table := range tables {
		t.noteLock(table, AccessShare)
		t.tablesRead = append(t.tablesRead, table.ID)
	}
}

// noteReadBehind notes a view, and all that it reads.
func (t *Translation) noteReadBehind(r *pg.RangeVar) { t.noteReadIn(t, r) }

func (t *Translation) noteReadIn(scope *Translation, r *pg.RangeVar) {
	view := scope.Existing(r).View
	if view == nil {
		t.noteRead(scope.TablesOf(r)...)
		return
	}
	t.CheckView(view)
	t.viewsRead = append(t.viewsRead, view.OID)
	if view.Rows != nil {
		t.noteRead(view.Rows)
	} else if view.Kind == "v" {
		inspect(definition(view), func(n *pg.Node) bool {
			if below := n.GetRangeVar(); below.GetSchemaname() != "" {
				t.noteReadIn(scope, below)
			}
			return true
		})
	}
}

// joinReaders returns a true condition that locks some tables, or "" for none.
func joinReaders(tables []int64) string {
	var locks []string
	for _, id := range slices.Compact(slices.Clone(tables)) {
		locks = append(locks, fmt.Sprintf("tine_run.join_readers(tine_run.branch(), %d)", id))
	}
	return strings.Join(locks, " AND ")
}

// lockUnread serves a routine's query, and any that can match no row. The server always works out an OFFSET, so the result
// puts the locks there once the query has been walked. A view must stay without, or it could not be written through.
func (t *Translation) lockUnread(s *pg.SelectStmt) (finish func()) {
	unentered := s == t.outermost && !t.inlined
	if t.Site == analysis.Definition || !unentered && !matchesNothing(s) {
		return func() {}
	}
	before := len(t.tablesRead)
	return func() {
		locks := joinReaders(t.tablesRead[before:])
		if locks == "" {
			return
		}
		if !unentered || s.LimitCount == nil { // the planner would ignore a LIMIT whose OFFSET it cannot work out
			locks = "(SELECT " + locks + ")"
		}
		s.LimitOffset = expression("CASE WHEN "+locks+" THEN $1 ELSE 0::pg_catalog.int8 END", cmp.Or(s.LimitOffset, expression("0")))
		s.LimitOption = max(s.LimitOption, pg.LimitOption_LIMIT_OPTION_COUNT)
		t.uses.token = true
		t.result.Retryable = true // one that has waited is run again
	}
}

// lockSources follows the walk of a routine's write. A trigger locks the table that it writes.
func (t *Translation) lockSources(statement *pg.Node) {
	if locks := joinReaders(t.tablesRead); locks != "" && t.Site != analysis.Definition && statement.GetSelectStmt() == nil {
		checkInWrite(statement, locks)
	}
}

// inlinedQuery returns the body of a function that PostgreSQL makes part of a query which selects from it, or nil.
// An OFFSET would keep that query's conditions from the function's indexes, so its caller takes the locks.
func inlinedQuery(f *schema.Function) *pg.Node {
	if !bind.ReturnsSet(f) || f.Volatility == "v" {
		return nil
	}
	return onlyQuery(f, "set", "strict")
}

// openQuery is inlinedQuery, or the body of a function of one value that PostgreSQL may make part of an expression.
func openQuery(f *schema.Function) *pg.Node {
	if bind.ReturnsSet(f) {
		return inlinedQuery(f)
	}
	query := onlyQuery(f, "set")
	if query == nil || contains(query, func(n *pg.Node) bool { return n.GetRangeVar() != nil }) {
		return nil
	}
	return query
}

// onlyQuery returns the body of a function in SQL that is one SELECT, runs as its caller, and has none of some options, or nil.
func onlyQuery(f *schema.Function, barred ...string) (query *pg.Node) {
	if f.Language != "sql" || f.SecurityDefiner {
		return nil
	}
	_ = attempt(func() { // its copy reports what is wrong with it
		s, body := parse(f.Definition).GetCreateFunctionStmt(), ""
		for _, n := range s.Options {
			if option := n.GetDefElem(); option.Defname == "as" {
				body = nameParts(option.Arg.GetList().Items)[0]
			} else if slices.Contains(barred, option.Defname) {
				return
			}
		}
		if statements := sqlBody(s.SqlBody, body); len(statements) == 1 && statements[0].GetSelectStmt() != nil {
			query = statements[0]
		}
	})
	return query
}

// noteInlined notes the tables of such a function that a call may mean, and of those that it calls in turn.
func (t *Translation) noteInlined(call *pg.FuncCall, seen map[*schema.Function]bool) {
	for _, f := range t.OwnFunctions(qualified(call.Funcname)) {
		if seen[f] || !takes(f, len(call.Args)) {
			continue
		}
		seen[f] = true
		query := inlinedQuery(f)
		if query == nil {
			continue
		}
		scope := t.nested(t.RunningPath())
		inspect(query, func(n *pg.Node) bool {
			r := n.GetRangeVar()
			if name := (schema.Name{Schema: r.GetSchemaname(), Name: r.GetRelname()}); r != nil && !t.IsTemp(name) && !mayBeCTE(r, query) {
				_ = attempt(func() { t.noteReadIn(scope, r) }) // likewise
			} else if inner := n.GetFuncCall(); inner != nil {
				t.noteInlined(inner, seen)
			}
			return true
		})
	}
}

// matchesNothing knows the usual ways to ask only for a query's columns: LIMIT 0, WHERE false and WHERE 1 = 0.
func matchesNothing(s *pg.SelectStmt) bool {
	if limit := s.LimitCount.GetAConst().GetIval(); limit != nil && limit.Ival == 0 {
		return true
	}
	return slices.ContainsFunc(syntax.Conjuncts(s.WhereClause), func(term *pg.Node) bool {
		if c := term.GetAConst(); c != nil {
			return c.Isnull || c.GetBoolval() != nil && !c.GetBoolval().Boolval
		}
		x := term.GetAExpr()
		left, right := x.GetLexpr().GetAConst().GetIval(), x.GetRexpr().GetAConst().GetIval()
		if left == nil || right == nil || x.Kind != pg.A_Expr_Kind_AEXPR_OP {
			return false
		}
		return slices.Contains(falseWhen[cmp.Compare(left.Ival, right.Ival)], qualified(x.Name).Name)
	})
}

// falseWhen lists the comparisons that fail, by the order of their operands.
var falseWhen = map[int][]string{-1: {"=", ">", ">="}, 0: {"<>", "<", ">"}, 1: {"=", "<", "<="}}
