package session

// What a session in a real database has in common with these. See package conduit.

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/rows/realdb"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// LoginSettings returns those of a startup message, held to what a branch may have.
func LoginSettings(parameters map[string]string) (map[string]string, error) {
	asked, err := startupSettings(parameters, nil)
	if err != nil {
		return nil, err
	}
	values := asked.values
	err = limitSettings(values)
	if role, given := values[rewrite.BranchReplicationRole]; given {
		values[rewrite.ReplicationRole] = role
	}
	return values, err
}

// Response is the message for an error that leaves the session open.
func Response(err error) *pgproto3.ErrorResponse { return response("ERROR", err) }

// Outlasted returns the limit on time that a backend is past, and whether canceling its statement is still enough.
func (l Limits) Outlasted(v realdb.Vitals) (cancel bool, _ error) {
	switch {
	case v.Running > l.Statement:
		return v.Running < l.Statement+cancelGrace, errStatementTime(l.Statement)
	case v.Idle > l.IdleTransaction:
		return false, errIdleTime(l.IdleTransaction)
	case v.Open > l.Transaction:
		return false, errTransactionTime(l.Transaction)
	}
	return false, nil
}

// Weigh returns the reason to end a process that has taken too much memory.
func (h *Home) Weigh(ctx context.Context, pid uint32) (reason, err error) {
	held, err := h.Store.Memory(ctx, pid)
	if held[pid] > h.Limits.Memory {
		return errMemory(h.Limits.Memory), nil
	}
	return nil, err
}

// ErrResultChanged is PostgreSQL's own error for a prepared statement that must be prepared again.
var ErrResultChanged = errResultChanged
