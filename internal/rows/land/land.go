// Package land is the database's part in merges and diffs: it finds what a source has written, checks
// that against the target, and writes it in a transaction that it leaves prepared or open. Package rowstore commits it.
package land

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Settings are those that a Lander's connections need. The statistics of side tables are never
// current, and must not tempt the planner away from indexes: a merge costs what was written.
var Settings = map[string]string{
	"lock_timeout": "500ms", "enable_seqscan": "off", "enable_mergejoin": "off", "enable_hashjoin": "off",
	"enable_sort": "off", "enable_incremental_sort": "off", "max_parallel_workers_per_gather": "0", // see package lineage
	"session_replication_role": "replica", // the user's triggers ran in the branch
}

// Lander merges on one server. Its errors are the server's own.
type Lander struct {
	Pool      *conns.Pool
	Aside     *conns.Pool   // for short statements, which must not queue behind merges
	Rehearsal time.Duration // how long a dry run may hold main's tables for DDL

	// CatalogAt returns the schema of a whole lineage.
	CatalogAt func(context.Context, lineage.Layers) (*schema.Catalog, error)
	// CatalogOf returns one that a branch has had, by its generation.
	CatalogOf func(context.Context, string) (*schema.Catalog, error)
	// Inspect lends an empty copy of a schema.
	Inspect func(context.Context, *schema.Catalog, func(*pgx.Conn) error) error
	// Part returns some objects of a schema, to inspect.
	Part func(context.Context, *schema.Catalog, []schema.Name) (*ddl.Part, error)
	// Durably lends one of Pool's connections, and fails unless what that commits or prepares is replicated.
	Durably func(context.Context, func(*pgxpool.Conn) error) error
	// Suspend leaves the connection's transaction to wait for the merge's verdict. It reports whether
	// that is held open rather than prepared, as one that may have sent a notification must be. The connection must not be used afterwards.
	Suspend func(_ context.Context, _ *pgxpool.Conn, _ branch.MergeID, notifies bool) (held bool, err error)
	// Managed reports whether the server is a main on which Tine is no superuser.
	Managed func() bool
	// Starved reports whether CatalogAt would have to wait for a connection. All of those may be waiting for a merge's locks,
	// which the server cannot see to be a deadlock. So a merge sends no pings meanwhile, and the idle timeout ends that.
	Starved func() bool
	// Terminate ends a backend.
	Terminate func(ctx context.Context, pid uint32) error

	dropping sync.Map // the merges for which DropPrepared is at work
}
