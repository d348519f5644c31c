package control

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The server does not hold these settings as the branch sees them.

// The real session_replication_role would silence the triggers through which a branch writes.
// So a branch keeps its choice in a custom setting, which generated code consults.
const (
	ReplicationRole       = "session_replication_role"
	BranchReplicationRole = "tine_session.replication_role"
)

// redirectRole points a SET or RESET of the replication role at the branch's.
func redirectRole(s *pg.VariableSetStmt) {
	if !strings.EqualFold(s.Name, ReplicationRole) {
		return
	}
	for _, value := range Values(s) {
		if !slices.Contains([]string{"origin", "replica", "local"}, strings.ToLower(value)) {
			panic(sqlstate.Errorf("22023", `invalid value for parameter "%s": "%s"`, ReplicationRole, value))
		}
	}
	s.Name = BranchReplicationRole
}

// namesRole reports whether a SET or SHOW is of the replication role.
func namesRole(n *pg.Node) bool {
	return n.GetVariableSetStmt().GetName() == BranchReplicationRole || strings.EqualFold(n.GetVariableShowStmt().GetName(), ReplicationRole)
}

// passRole translates a statement for which namesRole holds.
func (c Session) passRole(n *pg.Node) {
	if n.GetVariableShowStmt() != nil {
		n.Node = syntax.Parse("SELECT tine_run.replication_role() AS " + ReplicationRole).Node
	}
}

// IsolationSetting is what a serializable transaction must not see as it is.
const IsolationSetting = "transaction_isolation"

// namesIsolation reports whether a BEGIN, SET or SHOW would tell a serializable transaction its real level.
func (c Session) namesIsolation(n *pg.Node) bool {
	set := n.GetVariableSetStmt()
	return c.Serializable && (strings.EqualFold(n.GetVariableShowStmt().GetName(), IsolationSetting) ||
		len(n.GetTransactionStmt().GetOptions()) > 0 || set.GetName() == "TRANSACTION" || strings.EqualFold(set.GetName(), IsolationSetting))
}

// passForSerializable swaps the two levels, so that only a true change fails.
func (c Session) passForSerializable(n *pg.Node) {
	if n.GetVariableShowStmt() != nil {
		n.Node = syntax.Parse("SELECT tine_run.isolation() AS " + IsolationSetting).Node
	}
	syntax.Inspect(n, func(part *pg.Node) bool {
		switch level := part.GetAConst().GetSval(); strings.ToLower(level.GetSval()) {
		case "serializable":
			level.Sval = "repeatable read"
		case "repeatable read":
			level.Sval = "serializable"
		}
		return true
	})
}

// IsCustom reports whether a setting is not PostgreSQL's own.
func IsCustom(setting string) bool { return strings.Contains(setting, ".") }

// showCustom translates a SHOW of a custom setting.
func (c Session) showCustom(n *pg.Node, name string) {
	show := syntax.Parse("SELECT tine_run.current_setting('')")
	column := show.GetSelectStmt().TargetList[0].GetResTarget()
	column.Name, column.Val.GetFuncCall().Args[0] = name, pg.MakeAConstStrNode(name, -1)
	n.Node = show.Node
}

// Reserved reports whether a schema is Tine's.
func Reserved(schemaName string) bool {
	return schemaName == "tine" || strings.HasPrefix(schemaName, "tine_")
}
