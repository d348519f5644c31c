package realdb

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// A Login asks for a session.
type Login struct {
	Database  *branch.View // which is real, and not shared unless it is a snapshot's
	User      string       // that the client logged in as
	Settings  map[string]string
	TempBytes int64
	Turn      int64 // in which the session comes back, or zero; see vacate.go
}

// A Backend is one session's process. Its connection is ready for a query, and is the caller's to use.
type Backend struct {
	*pgconn.HijackedConn
	Name    string // of its database, on the server
	Owner   string // the role that its statements run as
	Started string // with PID, names the process even across a failover

	server  *Server
	at      *site
	login   string
	viewing bool // its database is a copy of a snapshot's, for this session alone
}

// simply runs a statement that is made for one use.
const simply = pgx.QueryExecModeExec

// ErrCrowded refuses a login until some of the server's sessions have ended.
var ErrCrowded = sqlstate.Hinted(sqlstate.Errorf(sqlstate.TooManyConnections, "the branch's server is nearly at its max_connections"),
	"Each session that is at work in a real database takes one.")

// Connect makes one attempt. It returns branch.ErrBusy if the turn is not the login's, and branch.ErrDiscarded if the database has been fenced.
func (s *Server) Connect(ctx context.Context, l Login) (*Backend, error) {
	at, err := s.locate(ctx)
	if err != nil {
		return nil, err
	}
	b := s.newBackend(at, l.Database.Owner(), at.name(l.Database.Database.Real))
	if l.Database.ReadOnly {
		if err := b.view(ctx, l); err != nil {
			return nil, err
		}
	}
	conn, err := b.dial(ctx, l)
	if err == nil {
		if err = b.admit(ctx, l, conn); err == nil {
			return b, nil
		}
		_ = conn.Close(ctx)
		err = b.unlessRoleIsLost(ctx, err)
		b.dropRole(ctx)
	}
	b.dropView(ctx)
	// A fence ends the process, at any step.
	if fenced, _ := ask.One[bool](ctx, s.store.Pool(), `SELECT tine.fenced($1::int8)`, int64(l.Database.Branch)); fenced {
		return nil, branch.ErrDiscarded
	}
	return nil, err
}

// view makes a copy for a session in a snapshot. A function can get past any setting that forbids writes, and then changes only that.
func (b *Backend) view(ctx context.Context, l Login) (err error) {
	if b.server.Crowded(ctx) {
		return ErrCrowded
	}
	b.Name, err = b.server.createPassing(ctx, Request{Template: l.Database.Database.Real, Inherited: true, Most: math.MaxInt, TempBytes: l.TempBytes})
	b.viewing = err == nil
	return err
}

func (b *Backend) dropView(ctx context.Context) {
	if b.viewing {
		b.server.dropPassing(ctx, b.Name)
	}
}

func (s *Server) newBackend(at *site, owner branch.ID, database string) *Backend {
	login := fmt.Sprintf("%s_b%d_%s", at.Role, owner, strings.ToLower(rand.Text()[:16])) // so that pg_stat_activity shows the branch
	return &Backend{Name: database, Owner: at.Role, server: s, at: at, login: login}
}

// crowdLasts is how long an answer of Crowded is kept.
const crowdLasts = time.Second

// Crowded reports whether a login would have had to wait, a moment ago.
func (s *Server) Crowded(ctx context.Context) bool {
	if asked, now := s.crowdAsked.Load(), time.Now().UnixNano(); now-asked > int64(crowdLasts) && s.crowdAsked.CompareAndSwap(asked, now) {
		ctx, cancel := context.WithTimeout(ctx, crowdLasts)
		defer cancel()
		room, err := ask.One[bool](ctx, s.store.Pool(), "SELECT "+render("room", nil))
		s.crowded.Store(err == nil && !room)
	}
	return s.crowded.Load()
}

// mayDial returns the server's durability, if a login can expect to get in.
func (b *Backend) mayDial(ctx context.Context, l Login) (durability string, _ error) {
	var free, room bool
	var sealed *bool
	switch err := b.server.store.Pool().QueryRow(ctx, render("before login", admits(l.Database.Owner(), l.Turn)), simply, b.Name).Scan(&free, &sealed, &room, &durability); {
	case err != nil:
		return "", err
	case !free:
		return "", branch.ErrBusy
	case sealed == nil:
		return "", ErrMissing
	case *sealed:
		return "", ErrSealed
	case !room && l.Turn == 0: // one that comes back in its turn has only just made room
		return "", ErrCrowded
	}
	return durability, nil
}

func (b *Backend) dial(ctx context.Context, l Login) (*pgconn.PgConn, error) {
	durability, err := b.mayDial(ctx, l)
	if err != nil {
		return nil, err
	}
	settings := maps.Clone(l.Settings)
	maps.Copy(settings, map[string]string{"role": b.Owner, "tine.database": l.Database.Database.Name, "tine.login": l.User, "synchronous_commit": durability, "jit": "off"})
	if b.viewing {
		settings["default_transaction_read_only"] = "on"
	}
	conn, err := b.logIn(ctx, settings, l.TempBytes)
	if err != nil {
		b.dropRole(ctx)
		if _, since := b.mayDial(ctx, l); since != nil { // it has been sealed or dropped meanwhile
			return nil, since
		}
	}
	return conn, err
}

func (b *Backend) logIn(ctx context.Context, settings map[string]string, tempBytes int64) (*pgconn.PgConn, error) {
	config := b.server.store.Config().Config.Copy()
	config.Database, config.User, config.Password, config.ValidateConnect = b.Name, b.login, rand.Text(), pgconn.ValidateConnectTargetSessionAttrsPrimary
	config.RuntimeParams = settings
	if _, err := b.server.store.Pool().Exec(ctx, render("login", map[string]any{
		"Login": b.login, "Role": b.Owner, "Password": config.Password, "TempKB": kilobytes(tempBytes),
	})); err != nil {
		return nil, err
	}
	fault.Point("real.logging-in")
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, b.unlessRoleIsLost(ctx, err)
	}
	return conn, nil
}

// unlessRoleIsLost returns a login's failure, or branch.ErrBusy if a crash or a failover has taken its role, whose commit waited for nothing.
func (b *Backend) unlessRoleIsLost(ctx context.Context, failure error) error {
	if lost, _ := ask.One[bool](ctx, b.server.store.Pool(), `SELECT to_regrole($1::text) IS NULL`, b.login); lost {
		return branch.ErrBusy
	}
	return failure
}

// admit makes a new connection fit for a client. A fork or a fence that comes after this finds the session.
func (b *Backend) admit(ctx context.Context, l Login, conn *pgconn.PgConn) error {
	admin := b.server.store.Pool()
	if err := b.closeLogin(ctx); err != nil {
		return err
	}
	var free, fenced, sealed bool
	switch err := admin.QueryRow(ctx, render("after login", admits(l.Database.Owner(), l.Turn)), simply, int64(conn.PID()), b.login, int64(l.Database.Branch)).Scan(&free, &fenced, &sealed, &b.Started); {
	case err != nil:
		return err
	case fenced:
		return branch.ErrDiscarded
	case !free:
		return branch.ErrBusy
	case sealed:
		return ErrSealed
	}
	err := b.wall(ctx, conn)
	if err == nil {
		err = conn.SyncConn(ctx)
	}
	if err == nil {
		b.HijackedConn, err = conn.Hijack()
	}
	return err
}

func (b *Backend) closeLogin(ctx context.Context) error {
	_, err := b.server.store.Pool().Exec(ctx, "SET LOCAL synchronous_commit = off; ALTER ROLE "+b.login+" NOLOGIN")
	return err
}

// wall raises those that a database lacks, if it could not be made from the template or has been through pg_upgrade. An old one lacks their last part.
func (b *Backend) wall(ctx context.Context, conn *pgconn.PgConn) error {
	walled := conn.ExecParams(ctx, `SELECT pg_catalog.to_regproc('pg_catalog.tine_resume') IS NOT NULL`, nil, nil, nil, nil).Read()
	if walled.Err != nil || string(walled.Rows[0][0]) == "t" {
		return walled.Err
	}
	return b.server.raiseWalls(ctx, b.at, b.Name)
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
	b.dropView(ctx)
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
	Wrote               bool          // its transaction has
	Stalled             bool          // it waits for its client to read
	LockShare           float64       // the part of the server's table of locks that its branch holds in real databases
	QueueShare          float64       // the part of the server's queue of notifications that is in use
}

// Vitals takes the branch's real databases. It returns pgx.ErrNoRows if the process has ended.
func (b *Backend) Vitals(ctx context.Context, databases []branch.RealID) (v Vitals, err error) {
	err = b.server.store.Pool().QueryRow(ctx, render("vitals", nil), b.PID, b.Started, b.at.names(databases)).
		Scan(&v.Running, &v.Idle, &v.Open, &v.Stalled, &v.LockShare, &v.QueueShare, &v.Wrote)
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

// CopyRoles is rowstore.Store.CopyRoles, on this server.
func (s *Server) CopyRoles(ctx context.Context, main *rowstore.Store, names []string) error {
	return s.store.CopyRoles(ctx, main, names)
}
