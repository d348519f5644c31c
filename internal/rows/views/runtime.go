// Package views generates the SQL objects through which branches read and write
// rows: a view of each table, and the triggers that keep its constraints.
//
// The objects depend on the schema alone, so all branches share them and their
// plans. A transaction names its branch with a signed token.
package views

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// Runtime is one node's handle on the branch role and the functions that generated objects call.
type Runtime struct {
	store     *rowstore.Store
	key       []byte
	installed atomic.Bool
	installer *semaphore.Weighted // a cold door's sessions all come at once, and each would queue on the server with a connection

	shortcuts *otter.Cache[uint64, *shortcut] // by marker
	building  atomic.Bool

	errands errands

	// See Builder.outwait.
	blocked  atomic.Int64
	retrying *semaphore.Weighted
}

// NewRuntime does no I/O.
func NewRuntime(store *rowstore.Store) *Runtime {
	return &Runtime{
		store: store, key: derive(store, "token"), installer: semaphore.NewWeighted(1), errands: errands{places: semaphore.NewWeighted(mostErrands)},
		retrying:  semaphore.NewWeighted(1),
		shortcuts: otter.Must(&otter.Options[uint64, *shortcut]{MaximumSize: 10_000}),
	}
}

func derive(store *rowstore.Store, purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(store.Secret()))
	fmt.Fprintf(mac, "rows %s\x00%s", purpose, store.Database())
	return mac.Sum(nil)
}

// Role names the role that branches' statements run as. Roles belong to the
// whole server, so each cluster and database has its own.
func Role(store *rowstore.Store) string {
	return "tine_branch_" + hex.EncodeToString(derive(store, "role")[:6])
}

func (r *Runtime) password() string { return hex.EncodeToString(derive(r.store, "password")) }

// ConnConfig returns the settings with which to log in as the branch role.
func (r *Runtime) ConnConfig() *pgconn.Config {
	config := r.store.Config().Config.Copy()
	config.Database, config.User, config.Password = r.store.Database(), Role(r.store), r.password()
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.RuntimeParams["standard_conforming_strings"] = "on"
	// A plan is made once and serves every branch, however the side tables grow after it.
	config.RuntimeParams["plan_cache_mode"] = "force_generic_plan"
	config.RuntimeParams["enable_seqscan"] = "off"
	config.RuntimeParams["jit"] = "off"
	config.RuntimeParams["constraint_exclusion"] = "off" // the planner would call functions of main's constraints
	return config
}

// Install adds the role and the schema tine_run, or brings them up to date.
func (r *Runtime) Install(ctx context.Context) error {
	if r.installed.Load() {
		return nil
	}
	if err := r.installer.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("installing the branch role: %w", err)
	}
	defer r.installer.Release(1)
	if r.installed.Load() {
		return nil
	}
	var script strings.Builder
	for _, part := range []string{"values", "context", "made", "shared", "locks", "loose", "table_locks", "refresh", "sets", "events", "lookup", "awaited", "pending", "statements", "serial", "builtins", "clock", "seal", "later", "aliases", "scans", "outline", "uses", "sequences", "attempts", "unset", "alter", "direct", "shortcuts", "likeness"} {
		script.WriteString(file("runtime_" + part))
	}
	script.WriteString(sessionScript() + file("runtime_activity"))
	script.WriteString(render("runtime_role.sql", map[string]string{"Role": Role(r.store), "Password": r.password()}))
	revision := digest(script.String())

	install := func(tx pgx.Tx) error {
		var exists, current bool
		if err := tx.QueryRow(ctx, `SELECT to_regnamespace('tine_run') IS NOT NULL`).Scan(&exists); err != nil {
			return err
		}
		if !exists {
			if _, err := tx.Exec(ctx, file("runtime_tables")); err != nil {
				return err
			}
		}
		if err := tx.QueryRow(ctx, `SELECT revision = $1 FROM tine_run.installed`, revision).Scan(&current); err != nil || current {
			return err
		}
		if _, err := tx.Exec(ctx, `UPDATE tine_run.installed SET revision = $1, key = $2`, revision, r.key); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, script.String())
		return err
	}
	// A GRANT takes no lock, and fails with "tuple concurrently updated" once another's change to its object has committed.
	var err error
	for range 10 {
		if err = r.exclusively(ctx, installing, "tine_run", install); err == nil || sqlstate.Of(err) != sqlstate.Internal {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("installing the branch role: %w", err)
	}
	r.installed.Store(true)
	return nil
}

// installing is ddl.Making with a commit that waits.
var installing = pgx.TxOptions{BeginQuery: ddl.Making.BeginQuery + "; SET LOCAL synchronous_commit = on", CommitQuery: ddl.Making.CommitQuery}

// exclusively runs fn in a transaction with Tine's own rights, on one node at a time.
func (r *Runtime) exclusively(ctx context.Context, options pgx.TxOptions, name string, fn func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, r.store.Pool(), options, func(tx pgx.Tx) error {
		if err := lockName(ctx, tx, name); err != nil {
			return err
		}
		return fn(tx)
	})
}

func lockName(ctx context.Context, tx pgx.Tx, name string) error {
	_, err := tx.Exec(ctx, `SELECT set_config('lock_timeout', '30s', true), set_config('check_function_bodies', 'off', true),
		pg_advisory_xact_lock(hashtextextended($1, 0))`, name)
	return err
}

// UsersFunctions returns those of the names that a function of the user's has on the server now.
func (r *Runtime) UsersFunctions(ctx context.Context, names []string) (found []string, err error) {
	err = r.store.Pool().QueryRow(ctx, `SELECT ARRAY(SELECT proname::text FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
		WHERE proname = ANY ($1::name[]) AND pronargs > 0 AND tine.is_users(nspname) AND NOT tine.in_extension('pg_proc', pg_proc.oid))`, names).Scan(&found)
	return found, err
}

// GenerationSQL returns the schema generation of branch $1, empty if it is the
// inherited one, and whether the transaction has written anything.
const GenerationSQL = `SELECT tine_run.generation($1), pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL, tine_run.era()`

// ConfirmSQL is GenerationSQL for a session, and fails if the branch is discarded. A statement that reads no table meets no other fence.
const ConfirmSQL = GenerationSQL + ` WHERE tine_run.lives($1)`

// Generation returns what GenerationSQL would outside a transaction.
func (r *Runtime) Generation(ctx context.Context, id branch.ID) (generation string, era int64, err error) {
	err = r.store.Pool().QueryRow(ctx, GenerationSQL, int64(id)).Scan(&generation, nil, &era)
	return generation, era, err
}

// Ceiling returns the last value that branches may draw from one of main's
// sequences, or nil if it has no end. It must precede any draw from the sequence.
func (r *Runtime) Ceiling(ctx context.Context, sequence uint32) (ceiling *int64, err error) {
	err = r.store.Pool().QueryRow(ctx, `SELECT tine_run.ceiling($1) FROM tine_run.track($1)`, sequence).Scan(&ceiling)
	return ceiling, err
}
