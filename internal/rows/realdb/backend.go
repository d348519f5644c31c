package realdb

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// A Login asks for a session.
type Login struct {
	Database  *branch.View // which is real, and not shared
	User      string       // that the client logged in as
	Settings  map[string]string
	TempBytes int64
}

// A Backend is one session's process. Its connection is ready for a query, and is the caller's to use.
type Backend struct {
	*pgconn.HijackedConn
	Name    string // of its database, on the server
	Owner   string // the role that its statements run as
	Started string // with PID, names the process even across a failover

	server *Server
	at     *site
	login  string
}

// simply runs a statement that is made for one use.
const simply = pgx.QueryExecModeExec

var errCrowded = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooManyConnections, "the branch's server is nearly at its max_connections"),
	"Each session in a real database takes one.")

// Connect waits for any fork that is copying the branch's databases. It returns branch.ErrDiscarded if the database has been fenced.
func (s *Server) Connect(ctx context.Context, l Login) (*Backend, error) {
	at, err := s.locate(ctx)
	if err != nil {
		return nil, err
	}
	backend, err := retry.WhileBusy(ctx, func() (*Backend, error) {
		login := fmt.Sprintf("%s_b%d_%s", at.Role, l.Database.Owner(), strings.ToLower(rand.Text()[:16])) // so that pg_stat_activity shows the branch
		b := &Backend{Name: at.name(l.Database.Database.Real), Owner: at.Role, server: s, at: at, login: login}
		conn, err := b.dial(ctx, l)
		if err != nil {
			return nil, err
		}
		if err := b.admit(ctx, l, conn); err != nil {
			_ = conn.Close(ctx)
			b.dropRole(ctx)
			return nil, err
		}
		return b, nil
	})
	if err != nil { // a fence ends the process, at any step
		if fenced, _ := ask.One[bool](ctx, s.store.Pool(), `SELECT tine.fenced($1::int8)`, int64(l.Database.Branch)); fenced {
			return nil, branch.ErrDiscarded
		}
	}
	return backend, err
}

func (b *Backend) dial(ctx context.Context, l Login) (*pgconn.PgConn, error) {
	admin, config := b.server.store.Pool(), b.server.store.Config().Config.Copy()
	var free, room bool
	var durability string
	switch err := admin.QueryRow(ctx, render("before login", lockKey(l.Database.Owner())), simply).Scan(&free, &room, &durability); {
	case err != nil:
		return nil, err
	case !free:
		return nil, branch.ErrBusy
	case !room:
		return nil, errCrowded
	}
	config.Database, config.User, config.Password, config.ValidateConnect = b.Name, b.login, rand.Text(), pgconn.ValidateConnectTargetSessionAttrsPrimary
	config.RuntimeParams = maps.Clone(l.Settings)
	maps.Copy(config.RuntimeParams, map[string]string{"role": b.Owner, "tine.database": l.Database.Database.Name, "tine.login": l.User, "synchronous_commit": durability, "jit": "off"})
	if _, err := admin.Exec(ctx, render("login", map[string]any{
		"Login": b.login, "Role": b.Owner, "Password": config.Password, "TempKB": kilobytes(l.TempBytes),
	})); err != nil {
		return nil, err
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		b.dropRole(ctx)
		if exists, failed := ask.One[bool](ctx, admin, `SELECT EXISTS (SELECT FROM pg_database WHERE datname = $1)`, b.Name); failed == nil && !exists {
			return nil, ErrMissing
		}
	}
	return conn, err
}

// admit makes a new connection fit for a client. A fork or a fence that comes after this finds the session.
func (b *Backend) admit(ctx context.Context, l Login, conn *pgconn.PgConn) error {
	admin := b.server.store.Pool()
	if _, err := admin.Exec(ctx, "SET LOCAL synchronous_commit = off; ALTER ROLE "+b.login+" NOLOGIN"); err != nil {
		return err
	}
	var free, fenced bool
	switch err := admin.QueryRow(ctx, render("after login", lockKey(l.Database.Owner())), simply, int64(conn.PID()), b.login, int64(l.Database.Branch)).Scan(&free, &fenced, &b.Started); {
	case err != nil:
		return err
	case fenced:
		return branch.ErrDiscarded
	case !free:
		return branch.ErrBusy
	}
	// A database lacks its walls if it could not be made from the template, or has been through pg_upgrade. An old one lacks their last part.
	walled := conn.ExecParams(ctx, `SELECT pg_catalog.to_regproc('pg_catalog.tine_role') IS NOT NULL`, nil, nil, nil, nil).Read()
	err := walled.Err
	if err == nil && string(walled.Rows[0][0]) != "t" {
		err = b.server.raiseWalls(ctx, b.at, b.Name)
	}
	if err == nil {
		err = conn.SyncConn(ctx)
	}
	if err == nil {
		b.HijackedConn, err = conn.Hijack()
	}
	return err
}

// dropRole leaves any failure to Tidy.
func (b *Backend) dropRole(ctx context.Context) {
	_, err := b.server.store.Pool().Exec(ctx, "SET LOCAL synchronous_commit = off; SET LOCAL lock_timeout = '1s'; DROP ROLE IF EXISTS "+b.login)
	if err != nil {
		slog.Info("a session's role will be dropped later", "role", b.login, "error", err)
	}
}

// Close ends the process, whatever it is doing.
func (b *Backend) Close(ctx context.Context) {
	_ = b.Conn.Close()
	_ = b.signal(ctx, "pg_terminate_backend")
	b.dropRole(ctx)
}

// Cancel stops the running statement, unless that has only to wait for a standby.
func (b *Backend) Cancel(ctx context.Context) error { return b.signal(ctx, "pg_cancel_backend") }

func (b *Backend) signal(ctx context.Context, function string) error {
	return b.server.signal(ctx, function, b.PID, b.Started)
}

func (s *Server) signal(ctx context.Context, function string, pid uint32, started string) error {
	_, err := s.store.Pool().Exec(ctx, `SELECT `+function+`(pid) FROM pg_stat_get_activity($1)
		WHERE extract(epoch FROM backend_start)::text = $2 AND wait_event IS DISTINCT FROM 'SyncRep'`, pid, started)
	return err
}

// Vitals are what the server says of a backend.
type Vitals struct {
	Running, Idle, Open time.Duration // its statement, its wait for the client in a transaction, and that transaction
	Stalled             bool          // it waits for its client to read
	LockShare           float64       // the part of the server's table of locks that its branch holds in real databases
	QueueShare          float64       // the part of the server's queue of notifications that is in use
}

// Vitals takes the branch's real databases. It returns pgx.ErrNoRows if the process has ended.
func (b *Backend) Vitals(ctx context.Context, databases []branch.RealID) (v Vitals, err error) {
	err = b.server.store.Pool().QueryRow(ctx, render("vitals", nil), b.PID, b.Started, b.at.names(databases)).
		Scan(&v.Running, &v.Idle, &v.Open, &v.Stalled, &v.LockShare, &v.QueueShare)
	return v, err
}

// Activity returns the backend's row of pg_stat_activity, or pgx.ErrNoRows.
func (b *Backend) Activity(ctx context.Context) (json.RawMessage, error) {
	return ask.One[json.RawMessage](ctx, b.server.store.Pool(),
		`SELECT to_json(a) FROM pg_stat_get_activity($1) a WHERE extract(epoch FROM backend_start)::text = $2`, b.PID, b.Started)
}

// ShowDatabases sets what pg_database lists in the backend's database: those that its branch has created, some others that are forks, and the templates.
func (b *Backend) ShowDatabases(ctx context.Context, created []*branch.View, forks ...string) error {
	storedAs := map[string]string{"template0": "template0", "template1": "template1"}
	for _, view := range created {
		if view.IsReal() {
			storedAs[view.Database.Name] = b.at.name(view.Database.Real)
		} else {
			forks = append(forks, view.Database.Name)
		}
	}
	for _, name := range forks {
		storedAs[name] = b.at.First
	}
	return b.server.inside(ctx, b.Name, render("show databases", storedAs))
}

// CopyRoles lets grants on a row host name some of main's roles. Other names are passed over. The copies cannot log in, and have no members.
func (s *Server) CopyRoles(ctx context.Context, main *rowstore.Store, names []string) error {
	if main == s.store {
		return nil
	}
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	names, err = ask.All[string](ctx, s.store.Pool(), `SELECT name FROM unnest($1::text[]) name WHERE name NOT IN (SELECT rolname FROM pg_roles)`, names)
	if err == nil && len(names) > 0 {
		names, err = ask.All[string](ctx, main.Pool(), `SELECT rolname::text FROM pg_roles WHERE rolname = ANY ($1) AND rolname !~ '^(pg|tine)_'`, names)
	}
	for _, name := range names {
		if err == nil {
			_, err = s.store.Pool().Exec(ctx, render("copy role", map[string]string{"Name": name, "Role": at.Role}))
		}
	}
	return err
}
