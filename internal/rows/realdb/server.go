// Package realdb makes, copies and drops the real databases of branches on one server, and logs in to them.
//
// A branch's SQL runs in such a database as it is, and a function's body can hold any statement. So every wall is the server's own:
//
//   - Tine's login owns the database. One role, which cannot log in, owns what is in all of them, so that a copy needs no change.
//   - Each session logs in as a role of its own, which loses that right before the client can send anything. A role may
//     change its own password and defaults, and so neither is ever used again.
//   - The catalogs and functions that tell of the whole server are closed or replaced, in each database. See sql/walls.sql.
//
// The manifest alone knows whose a database is. Its name on the server says nothing of its branch.
package realdb

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"text/template"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/policy"
	"github.com/tinedb/tine/internal/rows/sqlfile"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

var (
	//go:embed sql
	files     embed.FS
	templates = sqlfile.Parse(files, "sql/*.sql", template.FuncMap{"literal": schema.Literal})
)

func render(name string, data any) string { return sqlfile.Render(templates, name, data) }

// ErrMissing says that the server lacks a database.
var ErrMissing = errors.New("the server has no such database")

// mostOwnConnections bounds those that a node opens to one server for slow work, which must not hold up the Store's.
// Turns count apart, since one may wait for a copy.
const mostOwnConnections = 16

// A Server holds no durable state.
type Server struct {
	store       *rowstore.Store
	site        atomic.Pointer[site]
	slow, turns *semaphore.Weighted

	survey     survey
	crowded    atomic.Bool
	crowdAsked atomic.Int64
}

// site has the names that belong to one attached database. uninstall.sql in package rowstore and tine_run.stored_as know them too.
type site struct {
	First    string // the attached database's own
	Prefix   string // of the databases
	Role     string // that owns their contents. Sessions' roles extend it.
	Template string
	Locale   map[string]string // the first database's, as options of CREATE DATABASE
}

// New does no I/O.
func New(store *rowstore.Store) *Server {
	return &Server{store: store, slow: semaphore.NewWeighted(mostOwnConnections), turns: semaphore.NewWeighted(mostOwnConnections)}
}

func (s *Server) locate(ctx context.Context) (*site, error) {
	if known := s.site.Load(); known != nil {
		return known, nil
	}
	found := &site{}
	if err := s.store.Pool().QueryRow(ctx, render("site", nil)).Scan(&found.First, &found.Prefix, &found.Role, &found.Template, &found.Locale); err != nil {
		return nil, rowstore.Classify("finding the real databases", err)
	}
	s.site.Store(found)
	return found, nil
}

func (at *site) name(id branch.RealID) string {
	return at.Prefix + id.Suffix()
}

func (at *site) id(name string) (id branch.RealID, ok bool) {
	_, err := fmt.Sscanf(name, at.Prefix+branch.RealFormat, &id.By, &id.Nonce)
	return id, err == nil && at.name(id) == name
}

func (at *site) names(ids []branch.RealID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = at.name(id)
	}
	return names
}

// apart runs fn on a connection of its own to the first database.
func (s *Server) apart(ctx context.Context, fn func(*site, *pgx.Conn) error) error {
	return s.apartAmong(ctx, s.slow, fn)
}

// lastingly is apart, for a change that no failover may take back unnoticed.
func (s *Server) lastingly(ctx context.Context, fn func(*site, *pgx.Conn) error) error {
	return s.store.Witnessed(ctx, func() error {
		return s.apart(ctx, func(at *site, conn *pgx.Conn) error { return cmp.Or(fn(at, conn), rowstore.Confirmed(conn)) })
	})
}

func (s *Server) apartAmong(ctx context.Context, connections *semaphore.Weighted, fn func(*site, *pgx.Conn) error) error {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	if err := connections.Acquire(ctx, 1); err != nil {
		return err
	}
	defer connections.Release(1)
	pooled, err := s.store.Pool().Acquire(ctx)
	if err != nil {
		return err
	}
	conn := pooled.Hijack()
	defer conn.Close(ctx)
	return fn(at, conn)
}

// enter connects to one of the databases, with Tine's rights.
func (s *Server) enter(ctx context.Context, database string) (*pgx.Conn, error) {
	config := s.store.Pool().Config().ConnConfig
	config.Database = database
	return conns.Connect(ctx, config)
}

// inside runs a script there.
func (s *Server) inside(ctx context.Context, database, script string) error {
	conn, err := s.enter(ctx, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, script)
	return err
}

// UnreportedSettings matches the names of those by which the server reads literals, and whose changes it does not report.
const UnreportedSettings = `array_nulls|backslash_quote|lc_monetary|timezone_abbreviations|transform_null_equals|xml\s*option`

func (s *Server) raiseWalls(ctx context.Context, at *site, database string) error {
	return s.inside(ctx, database, render("walls.sql", map[string]string{"Role": at.Role, "Listed": strings.Join(policy.Listed(), ",")})+render("carry.sql", map[string]string{"Role": at.Role, "Unreported": UnreportedSettings}))
}

// List returns the databases that the server has, whether or not a branch has them.
func (s *Server) List(ctx context.Context) (ids []branch.RealID, _ error) {
	at, err := s.locate(ctx)
	if err != nil {
		return nil, err
	}
	names, err := ask.All[string](ctx, s.store.Pool(), `SELECT datname::text FROM pg_database WHERE starts_with(datname, $1)`, at.Prefix)
	for _, name := range names {
		if id, ok := at.id(name); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Size returns the bytes that some databases take, with their temporary tables.
func (s *Server) Size(ctx context.Context, ids []branch.RealID) (int64, error) {
	at, err := s.locate(ctx)
	if err != nil || len(ids) == 0 {
		return 0, err
	}
	return ask.One[int64](ctx, s.store.Pool(), `SELECT coalesce(sum(pg_database_size(oid)), 0)::int8 FROM pg_database WHERE datname = ANY ($1)`, at.names(ids))
}

// explain gives an error the code that callers act on.
func explain(doing string, err error) error {
	if sqlstate.Of(err) == sqlstate.UnknownDatabase {
		return ErrMissing
	}
	return rowstore.Classify(doing, err)
}

// kilobytes is a size as a setting takes it.
func kilobytes(bytes int64) int64 { return min(bytes>>10, 1<<31-1) }
