package rewrite

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The statements with which a REPEATABLE READ transaction is made serializable. See runtime_serial.sql.
const (
	// NoteReadsSQL takes no snapshot.
	NoteReadsSQL = "SET LOCAL tine.reads = ','"
	// NoteAllReadSQL follows a rollback to a savepoint.
	NoteAllReadSQL = "SET LOCAL tine.reads = ',0,'"
	// CertifySQL needs the context. Deferred triggers may read and write, so they go first.
	CertifySQL = "DO 'BEGIN CALL tine_run.set_constraints(NULL, false); PERFORM tine_run.certify(); END'"
)

const isolationSetting = "transaction_isolation"

// namesIsolation reports whether a BEGIN, SET or SHOW would tell a serializable transaction its real level.
func (t *Translation) namesIsolation(n *pg.Node) bool {
	set := n.GetVariableSetStmt()
	return t.asked.Serializable && (strings.EqualFold(n.GetVariableShowStmt().GetName(), isolationSetting) ||
		len(n.GetTransactionStmt().GetOptions()) > 0 || set.GetName() == "TRANSACTION" || strings.EqualFold(set.GetName(), isolationSetting))
}

// passForSerializable swaps the two levels, so that only a true change fails.
func (t *Translation) passForSerializable(n *pg.Node) {
	if n.GetVariableShowStmt() != nil {
		n.Node, t.result.Tag = parse("SELECT tine_run.isolation() AS "+isolationSetting).Node, "SHOW"
	}
	inspect(n, func(part *pg.Node) bool {
		switch level := part.GetAConst().GetSval(); strings.ToLower(level.GetSval()) {
		case "serializable":
			level.Sval = "repeatable read"
		case "repeatable read":
			level.Sval = "serializable"
		}
		return true
	})
}
