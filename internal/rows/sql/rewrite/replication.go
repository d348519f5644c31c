package rewrite

import (
	"github.com/tinedb/tine/internal/rows/sql/control"
)

// The setting that clients name, and the one that a branch keeps it in.
const (
	ReplicationRole       = control.ReplicationRole
	BranchReplicationRole = control.BranchReplicationRole
)

// checkTempTriggers refuses a write of a temporary table in the role replica, which real triggers and foreign keys do not heed.
func (b *Branch) checkTempTriggers(scope Scope) error {
	answer := scope.Ask(`SELECT tine_run.replication_role() OPERATOR(pg_catalog.=) 'replica' AND EXISTS (
		SELECT FROM pg_catalog.pg_class WHERE relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND relhastriggers)`)
	if len(answer) > 0 && answer[0][0] == "t" {
		return unsupported("writing a temporary table while one has triggers or foreign keys and %s is replica", ReplicationRole)
	}
	return nil
}
