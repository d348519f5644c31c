package rows

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
)

const warned = "warned"

func noteWarning(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.SeverityUnlocalized == "WARNING" && notice.Routine == "SyncRepWaitForLSN" {
		conn.CustomData()[warned] = notice.Message
	}
}

// prepareConnection overrides a default that would skip the disk or the standbys.
func prepareConnection(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') <> 'remote_apply'`)
	if err == nil {
		conn.PgConn().CustomData()[databaseOID], err = one[uint32](ctx, conn, `SELECT oid FROM pg_database WHERE datname = current_database()`)
	}
	return err
}

// durably runs commit, and fails unless what it committed is replicated. A
// commit whose wait for a standby is cancelled succeeds with only a warning.
func durably(ctx context.Context, pool *pgxpool.Pool, commit func(*pgxpool.Conn) error) error {
	return pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		data := conn.Conn().PgConn().CustomData()
		delete(data, warned)
		if err := commit(conn); err != nil {
			return err
		}
		if warning, ok := data[warned]; ok {
			return branch.ErrUnavailable.Withf("the database did not confirm a commit: %s", warning)
		}
		return nil
	})
}
