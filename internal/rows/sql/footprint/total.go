package footprint

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/schema"
)

// addTotals takes a query whose every result is a count or an exact sum. Confirm sees to it that those are PostgreSQL's own.
func (w *walking) addTotals() bool {
	if s := w.query; len(s.SortClause) > 0 || s.LimitCount != nil || s.LimitOffset != nil || fault.Slow("totals") {
		return false
	}
	for _, result := range w.query.TargetList {
		total, gives := w.total(result.GetResTarget().Val.GetFuncCall())
		if gives == "" {
			return false
		}
		w.Totals, w.Senders = append(w.Totals, total), append(w.Senders, answers.SenderOf(&schema.Column{Stored: gives}))
	}
	return true
}

// total also returns the type of the result, unless a walk cannot work it out.
func (w *walking) total(call *pg.FuncCall) (total answers.Total, gives string) {
	if call == nil || call.AggDistinct || call.AggWithinGroup || call.FuncVariadic || len(call.AggOrder) > 0 || call.AggFilter != nil || call.Over != nil {
		return total, ""
	}
	counts := w.Builtin(call.Funcname, "count")
	if counts && call.AggStar {
		return total, "bigint"
	}
	total.Sums = w.Builtin(call.Funcname, "sum")
	if !counts && !total.Sums || len(call.Args) != 1 {
		return total, ""
	}
	factors := call.Args
	if e := call.Args[0].GetAExpr(); total.Sums && e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && w.Builtin(e.Name, "*") {
		factors = []*pg.Node{e.Lexpr, e.Rexpr}
	}
	var types []string
	for _, factor := range factors {
		cell, c, ok := w.cell(factor)
		if !ok || total.Sums && integerSizes[c.Stored] == 0 && answers.TypeOf(c) != "numeric" {
			return total, ""
		}
		total.Of, types = append(total.Of, cell), append(types, answers.TypeOf(c))
	}
	switch {
	case counts:
		return total, "bigint"
	case slices.Contains(types, "numeric"), len(types) == 1 && types[0] == "bigint":
		return total, "numeric"
	case len(types) > 1: // a product of integers can overflow, which is an error
		return total, ""
	}
	return total, "bigint"
}
