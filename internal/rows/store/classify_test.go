package rowstore

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The server ends the transactions of a node that is paused. Their callers must then try again.
func TestATransactionThatTimedOutIdleIsUnavailable(t *testing.T) {
	require.ErrorIs(t, Classify("merging rows", &pgconn.PgError{Severity: "FATAL", Code: sqlstate.IdleTimeout}), branch.ErrUnavailable)
}
