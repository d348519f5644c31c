package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/recheck"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// Directly returns the direct form of a statement (see direct.go in package views), or nil if it has none. That may
// be tried for a transaction of one statement at READ COMMITTED. If it fails, the statement must be run as it is.
func (s *Statement) Directly() *Statement {
	if s.direct == "" || s.Opaque {
		return nil
	}
	direct := *s
	direct.SQL, direct.Tag, direct.Direct, direct.NeedsContext = s.direct, "UPDATE", true, false
	direct.inline, direct.Scans, direct.ScanMode = true, s.directScans, "shared"
	return &direct
}

// direct notes that form of an UPDATE, which has been translated but for its visibility.
func (t *Translation) direct(s *pg.UpdateStmt, write *shape.Write) {
	table, read, alias := write.Table, write.Read, write.Alias
	// Rows that have been returned may have reached the client before a later one fails.
	if s == nil || read.Key == nil && len(s.ReturningList) > 0 || alias == views.Assigned || t.asked.Serializable || t.needsToken() || t.ties.copies || !t.movable(s, table) {
		return
	}
	text := t.builder.DirectUpdate(table, targetNames(s.TargetList), read, alias, t.branch.rewriter.options.MaxBytes)
	if text == "" {
		return
	}
	statement := parse(text)
	insert := statement.GetInsertStmt()
	query := insert.SelectStmt.GetSelectStmt()
	inspect(pg.MakeListNode(query.TargetList), func(n *pg.Node) bool {
		parts := nameParts(n.GetColumnRef().GetFields())
		assigned := len(parts) == 2 && parts[0] == views.Assigned
		if assigned {
			n.Node = s.TargetList[slices.Index(targetNames(s.TargetList), parts[1])].GetResTarget().Val.Node
		}
		return !assigned
	})
	if insert.WithClause != nil {
		query = insert.WithClause.Ctes[0].GetCommonTableExpr().Ctequery.GetSelectStmt()
	}
	query.FromClause = append(query.FromClause, s.FromClause...) // the guards
	query.WhereClause, insert.ReturningList = and(s.WhereClause, query.WhereClause), s.ReturningList
	t.result.Params, t.result.directScans = read.Params, read.Scan != 0
	t.result.direct = t.branch.rewriter.runtime.Seal(views.Mark(t.text), deparse(statement))
}

// movable reports whether an UPDATE's expressions mean the same in INSERT ... SELECT, and can be evaluated twice unnoticed.
func (t *Translation) movable(s *pg.UpdateStmt, table *schema.Table) bool {
	var assigned []string
	for _, n := range s.TargetList {
		target := n.GetResTarget()
		if table.Column(target.Name) == nil || len(target.Indirection) > 0 || slices.Contains(assigned, target.Name) {
			return false
		}
		assigned = append(assigned, target.Name)
	}
	if slices.ContainsFunc(slices.Concat(t.Bound.Named, t.Bound.Implied), func(f *bind.Function) bool { return f.Users }) {
		return false
	}
	// The clauses are analysed in another order, which could give another type to a parameter that is used twice.
	used := map[int32]bool{}
	return !contains(s, func(n *pg.Node) bool {
		switch v := n.Node.(type) {
		case *pg.Node_ParamRef:
			again := used[v.ParamRef.Number]
			used[v.ParamRef.Number] = true
			return again
		case *pg.Node_FuncCall:
			plain := t.Builtin(v.FuncCall.Funcname, plainFunctions...) || recheck.IsCheck(n) || t.Guards.Owns(v.FuncCall)
			return !plain || v.FuncCall.Over != nil
		case *pg.Node_SubLink, *pg.Node_SetToDefault, *pg.Node_MultiAssignRef, *pg.Node_CurrentOfExpr, *pg.Node_GroupingFunc,
			*pg.Node_JsonObjectAgg, *pg.Node_JsonArrayAgg, *pg.Node_JsonArrayQueryConstructor:
			return true
		}
		return false
	})
}

// plainFunctions are those that updates often call. None has an effect, aggregates, or returns a set.
var plainFunctions = []string{"now", "timezone", "lower", "upper", "btrim", "length", "concat", "replace", "round", "abs", "jsonb_set", "array_append", "array_remove"}
