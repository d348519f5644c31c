package follow

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Rows travel as text, under the Store's settings on both ends. Plans are kept,
// and one made while a table was empty must still use its indexes.
var settings = map[string]string{
	"application_name": "tine follower",
	"plan_cache_mode":  "force_generic_plan",
	"enable_seqscan":   "off",
	"enable_hashjoin":  "off",
	"enable_mergejoin": "off",

	"max_parallel_workers_per_gather": "0",
}

var (
	// A follower never waits long behind main's DDL, since it holds other tables meanwhile.
	onMain = map[string]string{"lock_timeout": "20ms", "enable_sort": "off", "idle_in_transaction_session_timeout": "10min"}
	// A turn waits for main as long as it must. tine.take_turn ends one that has stalled.
	// If a change of the schema deadlocks with a reader, the turn notices first, and so is the one to start again.
	onHost = map[string]string{"idle_in_transaction_session_timeout": "0", "deadlock_timeout": "5ms"}
)

// unplanned lets one transaction's statements have the plans that suit whole tables.
const unplanned = `SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL enable_sort = on; SET LOCAL plan_cache_mode = auto`

// yielding has a host's transaction give way to a change of the schema.
const yielding = `SET LOCAL application_name = 'tine indexer'`

// connect returns a pool with the Store's rights and checks, and a follower's settings.
func connect(ctx context.Context, store *rowstore.Store, more map[string]string) *conns.Pool {
	config := store.PoolConfig()
	config.MaxConns, config.MaxConnIdleTime, config.HealthCheckPeriod = 8+2*streams, 20*time.Second, 10*time.Second
	config.ConnConfig.BuildFrontend = conns.InPieces
	maps.Copy(config.ConnConfig.RuntimeParams, settings)
	maps.Copy(config.ConnConfig.RuntimeParams, more)
	pool, err := store.Pool().Group().Open(ctx, config)
	if err != nil {
		panic(err) // the Store's own pool has the same configuration
	}
	return pool
}

// confirm ends a transaction with a replicated commit, so that no crash or
// failover can take back what it saw or reuse a transaction id that it passed.
func confirm(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, `SELECT setval('tine.confirmations', 1); COMMIT`); err != nil {
		return err
	}
	return rowstore.Confirmed(conn)
}

// lastingly confirms the transaction that fn leaves open, and has it witnessed, since another server is about to rely on it.
func lastingly(ctx context.Context, server *rowstore.Store, pool *conns.Pool, fn func(*pgx.Conn) error) error {
	return server.Witnessed(ctx, func() error {
		return using(ctx, pool, func(conn *pgx.Conn) error {
			if err := fn(conn); err != nil {
				return err
			}
			return confirm(ctx, conn)
		})
	})
}

// using lends fn a connection, and closes it if fn fails, which undoes whatever fn left open or held.
func using(ctx context.Context, pool *conns.Pool, fn func(*pgx.Conn) error) error {
	return pool.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		err := fn(pooled.Conn())
		if err != nil {
			_ = pooled.Conn().PgConn().Conn().Close()
			_ = pooled.Conn().Close(ctx)
		}
		return err
	})
}

func failedWith(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

// snapshotTarget scans the text of a pg_snapshot, or NULL.
type snapshotTarget struct{ to **branch.Snapshot }

func into(to **branch.Snapshot) snapshotTarget { return snapshotTarget{to} }

func (s snapshotTarget) Scan(value any) error {
	text, ok := value.(string)
	*s.to = nil
	if !ok {
		return nil
	}
	snapshot, err := branch.ParseSnapshot(text)
	*s.to = &snapshot
	return err
}

// text spells a snapshot as an argument.
func text(snapshot *branch.Snapshot) *string {
	if snapshot == nil {
		return nil
	}
	return new(snapshot.String())
}

func covers(later *branch.Snapshot, earlier branch.Snapshot) bool {
	return later != nil && later.Covers(earlier)
}
