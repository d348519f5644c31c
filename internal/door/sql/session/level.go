package session

// SET TRANSACTION may follow LOCK TABLE, which in a branch has taken the backend's snapshot. See prologue.go.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

var isolationLevels = []string{"read uncommitted", "read committed", "repeatable read", "serializable"}

// transactionModes reports whether a statement sets or resets one of the transaction's modes, and whether to valid values that must precede its snapshot. READ ONLY need not.
func transactionModes(sql string) (sets, early bool) {
	var set *pg.VariableSetStmt
	if !setsTransaction.MatchString(sql) || syntax.Attempt(func() { set = syntax.Parse(sql).GetVariableSetStmt() }) != nil {
		return false, false
	}
	name := strings.ToLower(set.GetName())
	readOnly := len(set.GetArgs()) == 1 && set.Args[0].GetDefElem().GetDefname() == "transaction_read_only" && set.Args[0].GetDefElem().Arg.GetAConst().GetIval().GetIval() == 1
	early = name == "transaction" && !readOnly || name == "transaction_isolation" && len(set.Args) == 1 &&
		slices.Contains(isolationLevels, strings.ToLower(set.Args[0].GetAConst().GetSval().GetSval()))
	return slices.Contains([]string{"transaction", "transaction_isolation", "transaction_read_only", "transaction_deferrable"}, name), early
}

// relevel begins a transaction that has only locked tables again, with a statement that sets its modes, and reports whether it has.
// After a savepoint of the client's that statement is left to fail, as it does on PostgreSQL.
func (t *transaction) relevel(sql string) bool {
	p, l := t.pipe, &t.prologue
	if !p.drain() || p.status != open || l.locks() == nil || l.bytes > maxPrologue || slices.ContainsFunc(l.steps, func(s step) bool { return s.nests }) {
		return false
	}
	if err := p.branch.CheckLocked(p.home.ctx, l.locks()); err != nil {
		p.fail(err)
		return false
	}
	// The modes that were set so far pass along the chain, but for those that lowerIsolation has changed.
	l.steps = slices.DeleteFunc(l.steps, func(s step) bool { sets, _ := transactionModes(s.sql); return sets || s.lowers })
	l.steps = slices.Insert(l.steps, 0, step{sql: sql})
	if t.serial.lowered != "" {
		l.steps = slices.Insert(l.steps, 0, step{sql: "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, " + t.serial.lowered})
	}
	t.serial.forget()
	t.beginAgain(l.locks())
	return !p.failed()
}
