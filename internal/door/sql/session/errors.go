package session

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Reasons for which a session ends.
var (
	ErrClientGone = errors.New("the client hung up")
	ErrDiscarded  = sqlstate.Errorf(sqlstate.AdminShutdown, "branch discarded")
	ErrLost       = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConnectionFailure, "the connection to the database was lost"),
		"Reconnect. A commit that was in progress may or may not have happened.")
)

var (
	errCanceled     = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to user request")
	errTimeout      = sqlstate.Errorf(sqlstate.Canceled, "canceling statement due to statement timeout")
	errMalformed    = sqlstate.Errorf(sqlstate.ProtocolViolation, "invalid message format")
	errNewerSyntax  = sqlstate.Errorf(sqlstate.Unsupported, "a branch reads PostgreSQL 17's grammar, nested at most 3,000 deep, and this statement is beyond it")
	errUnreplicated = sqlstate.Hinted(sqlstate.Errorf(sqlstate.OutcomeUnknown, "the commit was interrupted before a standby confirmed it"),
		"It may or may not last. Reconnect and check before repeating it.")
	errViewsGone = sqlstate.Hinted(sqlstate.Errorf("40001", "could not run the statement, since the branch's generated views are being made again"),
		"Repeat the transaction.")
	errResultChanged = &pgconn.PgError{
		Code: sqlstate.Unsupported, Message: "cached plan must not change result type",
		Routine: "RevalidateCachedQuery", // drivers look for this, and prepare again
	}
)

// Crashed is the reason for which a session ends after a panic.
func Crashed(bug error) error {
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.Internal, "%v", bug), ErrLost.Hint)
}

func errOvergrown(limit int64) error {
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "terminating connection: its temporary tables took the branch past its limit of %d MB", limit>>20),
		"Keep less in temporary tables, or raise its --max-bytes or the node's limit.")
}

func errStrangeSetting(name string) error {
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.AdminShutdown, "terminating connection: the database has been given the setting %q since this session began", name),
		"Reconnect. A pooled connection cannot be made to lack it.")
}

func errStatementTime(limit time.Duration) *pgconn.PgError {
	return sqlstate.Errorf(sqlstate.Canceled, "canceling statement: a branch's statements may run for at most %s", limit)
}

func errIdleTime(limit time.Duration) error {
	return sqlstate.Errorf(sqlstate.IdleTimeout, "terminating connection: a branch's transactions may be idle for at most %s", limit)
}

func errTransactionTime(limit time.Duration) error {
	return sqlstate.Errorf(sqlstate.TransactionTimeout, "terminating connection: a branch's transactions may last at most %s", limit)
}

// asSQL gives any error a SQLSTATE.
func asSQL(err error) *pgconn.PgError {
	var known *pgconn.PgError
	switch {
	case errors.As(err, &known):
		return known
	case errors.Is(err, branch.ErrDiscarded):
		return ErrDiscarded
	case errors.Is(err, branch.ErrUnsupported):
		return sqlstate.Errorf(sqlstate.Unsupported, "%s", err)
	case errors.Is(err, branch.ErrLimit):
		return sqlstate.Errorf(sqlstate.ConfigurationLimit, "%s", err)
	case errors.Is(err, branch.ErrUnavailable), errors.Is(err, branch.ErrBusy):
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "%s", err)
	case errors.As(err, new(*pgconn.ConnectError)), errors.As(err, new(net.Error)), pgconn.SafeToRetry(err),
		errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, context.Canceled):
		return pool.Unreachable(err)
	default:
		return sqlstate.Errorf(sqlstate.Internal, "%s", err)
	}
}

func response(severity string, err error) *pgproto3.ErrorResponse {
	e := asSQL(err)
	return &pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: e.Code, Message: e.Message, Detail: e.Detail, Hint: e.Hint,
		Position: e.Position, Where: e.Where, SchemaName: e.SchemaName, TableName: e.TableName, ColumnName: e.ColumnName,
		DataTypeName: e.DataTypeName, ConstraintName: e.ConstraintName, Routine: e.Routine,
	}
}

// countFailure counts an error if it is no fault of the client's.
func countFailure(code string) {
	switch code {
	case sqlstate.ConnectionFailure, sqlstate.OutcomeUnknown, sqlstate.TooManyConnections, sqlstate.CannotConnectNow, sqlstate.Internal:
		metric.SQLQuery.Failed()
	}
}
