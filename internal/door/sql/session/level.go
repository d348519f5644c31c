package session

// SET TRANSACTION may follow LOCK TABLE, which in a branch has taken the backend's snapshot. See prologue.go.

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

var isolationLevels = []string{"read uncommitted", "read committed", "repeatable read", "serializable"}

// transactionModes reports whether a statement sets or resets one of the transaction's modes, and to which isolation level if any.
func transactionModes(sql string) (level string, sets bool) {
	var set *pg.VariableSetStmt
	if !setsTransaction.MatchString(sql) || syntax.Attempt(func() { set = syntax.Parse(sql).GetVariableSetStmt() }) != nil {
		return "", false
	}
	name := strings.ToLower(set.GetName())
	for _, arg := range set.GetArgs() {
		if name == "transaction" && arg.GetDefElem().GetDefname() == "transaction_isolation" {
			arg = arg.GetDefElem().Arg
		} else if name != "transaction_isolation" {
			continue
		}
		if value := strings.ToLower(arg.GetAConst().GetSval().GetSval()); slices.Contains(isolationLevels, value) {
			level = value
		}
	}
	return level, slices.Contains([]string{"transaction", "transaction_isolation", "transaction_read_only", "transaction_deferrable"}, name)
}

// relevel begins a transaction that has only locked tables again, at a level that other modes may follow. The statement that asks
// for that level then changes nothing, and so passes. After a savepoint it is left to fail, as it does on PostgreSQL.
func (t *transaction) relevel(level string) {
	p, l := t.pipe, &t.prologue
	if !p.drain() || p.status != open || l.locks() == nil || l.bytes > maxPrologue || slices.ContainsFunc(l.steps, func(s step) bool { return s.nests }) {
		return
	}
	if err := p.branch.CheckLocked(p.home.ctx, l.locks()); err != nil {
		p.fail(err)
		return
	}
	// The modes that were set so far pass along the chain.
	l.steps = slices.DeleteFunc(l.steps, func(s step) bool { _, sets := transactionModes(s.sql); return sets })
	l.steps = slices.Insert(l.steps, 0, step{sql: "SET TRANSACTION ISOLATION LEVEL " + level})
	t.serial.decided = false
	t.beginAgain(l.locks())
}
