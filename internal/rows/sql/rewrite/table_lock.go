package rewrite

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// The modes in which statements lock their tables, as tine_run.lock_table numbers them.
const (
	AccessShare  = 1
	RowShare     = 2
	RowExclusive = 3
)

// TableLock is one mode of a table's lock.
type TableLock struct {
	Table int64 `json:"tbl"`
	Mode  int   `json:"mode"`
}

func (t *Translation) noteLock(table *schema.Table, mode int) {
	if lock := (TableLock{table.ID, mode}); !slices.Contains(t.result.Locks, lock) {
		t.result.Locks = append(t.result.Locks, lock)
	}
}

// lockUnread serves a query that can match no row. The server would never run the views that take its tables' locks, but it always
// works out an OFFSET, so the result puts them there once the query has been walked. A view must stay without, or it could not be written through.
func (t *Translation) lockUnread(s *pg.SelectStmt) (finish func()) {
	if t.Site == analysis.Definition || !matchesNothing(s) {
		return func() {}
	}
	before := len(t.tablesRead)
	return func() {
		var locks []string
		for _, id := range t.tablesRead[before:] {
			locks = append(locks, fmt.Sprintf("tine_run.join_readers(tine_run.branch(), %d)", id))
		}
		if len(locks) == 0 {
			return
		}
		s.LimitOffset = expression("CASE WHEN (SELECT "+strings.Join(locks, " AND ")+") THEN $1 ELSE 0::pg_catalog.int8 END", cmp.Or(s.LimitOffset, expression("0")))
		s.LimitOption = max(s.LimitOption, pg.LimitOption_LIMIT_OPTION_COUNT)
		t.result.Retryable = true // one that has waited is run again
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
