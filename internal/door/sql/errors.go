package sqldoor

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/branch"
)

// The SQLSTATEs that the door raises or looks for.
const (
	codeConnectionFailure  = "08006"
	codeOutcomeUnknown     = "08007"
	codeProtocolViolation  = "08P01"
	codeUnsupported        = "0A000"
	codeActiveTransaction  = "25001"
	codeNoTransaction      = "25P01"
	codeIdleTimeout        = "25P03"
	codeTransactionTimeout = "25P04"
	codeUnknownStatement   = "26000"
	codeInvalidLogin       = "28000"
	codeWrongPassword      = "28P01"
	codeUnknownDatabase    = "3D000"
	codeDenied             = "42501"
	codeSyntax             = "42601"
	codeUnknownParameter   = "42P02"
	codeDuplicateStatement = "42P05"
	codeTooManyConnections = "53300"
	codeConfigurationLimit = "53400"
	codeNotReady           = "55000"
	codeCanceled           = "57014"
	codeAdminShutdown      = "57P01"
	codeCannotConnectNow   = "57P03"
	codeInternal           = "XX000"
)

func sqlError(code, format string, args ...any) *pgconn.PgError {
	return &pgconn.PgError{Code: code, Message: fmt.Sprintf(format, args...)}
}

func hint(err *pgconn.PgError, text string) *pgconn.PgError {
	err.Hint = text
	return err
}

var (
	errClientGone = errors.New("the client hung up")
	errCanceled   = sqlError(codeCanceled, "canceling statement due to user request")
	errDiscarded  = sqlError(codeAdminShutdown, "branch discarded")
	errMalformed  = sqlError(codeProtocolViolation, "invalid message format")
	errShutdown   = hint(sqlError(codeAdminShutdown, "terminating connection because this Tine node is stopping"),
		"Connect to another node.")
	errPoolBusy = hint(sqlError(codeTooManyConnections, "no database connection became free for this branch"),
		"End open transactions and sessions that hold temporary tables, locks or listeners, or raise the node's pool size.")
	errUnreplicated = hint(sqlError(codeOutcomeUnknown, "the commit was interrupted before a standby confirmed it"),
		"It may or may not last. Reconnect and check before repeating it.")
	errResultChanged = &pgconn.PgError{
		Code: codeUnsupported, Message: "cached plan must not change result type",
		Routine: "RevalidateCachedQuery", // drivers look for this, and prepare again
	}
)

func errUnreachable(cause error) error {
	var refusal *pgconn.PgError
	if errors.As(cause, &refusal) {
		return sqlError(codeCannotConnectNow, "the database refuses connections: %s", refusal.Message)
	}
	return hint(sqlError(codeCannotConnectNow, "the database cannot be reached"), "Try again, and see `tine status`.")
}

func errLost() error {
	return hint(sqlError(codeConnectionFailure, "the connection to the database was lost"),
		"Reconnect. A commit that was in progress may or may not have happened.")
}

func errTooManyConnections(limit int) error {
	return hint(sqlError(codeTooManyConnections, "this branch is at its limit of %d connections to one node", limit),
		"Close some, or raise the node's limit.")
}

func errStatementTime(limit time.Duration) *pgconn.PgError {
	return sqlError(codeCanceled, "canceling statement: a branch's statements may run for at most %s", limit)
}

func errIdleTime(limit time.Duration) error {
	return sqlError(codeIdleTimeout, "terminating connection: a branch's transactions may be idle for at most %s", limit)
}

func errTransactionTime(limit time.Duration) error {
	return sqlError(codeTransactionTimeout, "terminating connection: a branch's transactions may last at most %s", limit)
}

// asSQL gives any error a SQLSTATE.
func asSQL(err error) *pgconn.PgError {
	var known *pgconn.PgError
	switch {
	case errors.As(err, &known):
		return known
	case errors.Is(err, branch.ErrDiscarded):
		return errDiscarded
	case errors.Is(err, branch.ErrUnsupported):
		return sqlError(codeUnsupported, "%s", err)
	case errors.Is(err, branch.ErrLimit):
		return sqlError(codeConfigurationLimit, "%s", err)
	case errors.Is(err, branch.ErrUnavailable), errors.Is(err, branch.ErrBusy):
		return sqlError(codeCannotConnectNow, "%s", err)
	case errors.As(err, new(*pgconn.ConnectError)):
		return asSQL(errUnreachable(err))
	default:
		return sqlError(codeInternal, "%s", err)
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
