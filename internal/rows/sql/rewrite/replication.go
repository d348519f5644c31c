package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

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
	for _, value := range settingValues(s) {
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
func (t *Translation) passRole(n *pg.Node) {
	if n.GetVariableShowStmt() != nil {
		n.Node, t.result.Tag = parse("SELECT tine_run.replication_role() AS "+ReplicationRole).Node, "SHOW"
	}
}

// checkTempTriggers refuses a write of a temporary table in the role replica, which real triggers and foreign keys do not heed.
func (b *Branch) checkTempTriggers(scope Scope) error {
	answer := scope.Ask(`SELECT tine_run.replication_role() OPERATOR(pg_catalog.=) 'replica' AND EXISTS (
		SELECT FROM pg_catalog.pg_class WHERE relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND relhastriggers)`)
	if len(answer) > 0 && answer[0][0] == "t" {
		return unsupported("writing a temporary table while one has triggers or foreign keys and %s is replica", ReplicationRole)
	}
	return nil
}
