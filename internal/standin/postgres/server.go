// Package postgres runs stock PostgreSQL for test clusters: one server, or three
// with synchronous replication and automatic failover.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/url"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/child"
)

// Config.Password opens both of these.
const (
	// Superuser is the role that initdb makes, whose code Tine trusts as it does no other's.
	Superuser = "postgres"
	// Login is the superuser that the manual makes for Tine. A directory from an earlier release lacks it.
	Login = "forker"
)

const cannotConnectNow = "57P03"

// Config describes one server. Password and Database take effect when Dir is first used.
type Config struct {
	Dir      string
	Listen   string // host:port
	User     string // for URL; default Superuser
	Password string
	Database string            // default "app"
	Settings map[string]string // server settings, over the defaults
	Log      io.Writer

	// For Keep, and for URL.
	Peers     []string // the three servers' addresses
	Advertise string   // this server's among them; default Listen
	// Dial replaces the network between the servers, for fault tests.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

var defaultSettings = map[string]string{
	"unix_socket_directories":   "",
	"max_connections":           "500",
	"max_prepared_transactions": "100",
	"max_locks_per_transaction": "256",
	"shared_buffers":            "512MB",
	"max_wal_size":              "4GB",
	"random_page_cost":          "1.1",
	"jit":                       "off",
	// A commit waits a millisecond for others to share its flush, if any are under way. It is as durable when acknowledged.
	"commit_delay":    "1000",
	"commit_siblings": "1",
	// Containers often have a /dev/shm too small for parallel queries.
	"min_dynamic_shared_memory": "64MB",
}

// URL returns the user's connection URL.
func (c Config) URL() string {
	u := url.URL{
		Scheme:   "postgres",
		User:     url.UserPassword(cmp.Or(c.User, Superuser), c.Password),
		Host:     c.Listen,
		Path:     "/" + c.database(),
		RawQuery: "sslmode=disable",
	}
	if len(c.Peers) > 0 {
		u.Host = strings.Join(c.Peers, ",")
		u.RawQuery += "&target_session_attrs=primary&connect_timeout=2"
	}
	return u.String()
}

func (c Config) database() string { return cmp.Or(c.Database, "app") }

func (c Config) check() error {
	if c.Password == "" || strings.ContainsAny(c.Password+c.Database, "\r\n") {
		return errors.New("the database needs a password, and neither it nor the name may span lines")
	}
	return nil
}

// Server is a running PostgreSQL. It ends with the process that started it.
type Server struct{ *child.Process }

// Start creates the database if need be, and returns once it accepts connections.
func Start(ctx context.Context, config Config) (*Server, error) {
	host, port, err := net.SplitHostPort(config.Listen)
	if err != nil {
		return nil, fmt.Errorf("the address to listen on must be host:port: %w", err)
	}
	if err := config.check(); err != nil {
		return nil, err
	}
	home, err := openHome(config.Dir)
	if err != nil {
		return nil, err
	}
	defer home.dir.Close()
	if err := home.create(ctx, config); err != nil {
		return nil, err
	}
	connect := func(ctx context.Context) (*pgx.Conn, error) { return pgx.Connect(ctx, config.URL()) }
	return home.launch(ctx, config, connect, "-h", cmp.Or(host, "*"), "-p", port)
}

// launch starts the server, and returns once connect succeeds.
func (h *home) launch(ctx context.Context, config Config, connect func(context.Context) (*pgx.Conn, error), args ...string) (*Server, error) {
	h.outwaitOrphans(ctx)
	h.dropStaleLock()
	settings := maps.Clone(defaultSettings)
	maps.Copy(settings, config.Settings)
	args = append(args, "-D", inherited+"/data")
	for name, value := range settings {
		args = append(args, "-c", name+"="+value)
	}
	cmd := h.command(context.WithoutCancel(ctx), "postgres", args...)
	cmd.Env = append(cmd.Env, "PGPASSWORD="+config.Password) // for replication
	cmd.Stdout, cmd.Stderr = config.Log, config.Log
	process, err := child.Start(cmd, syscall.SIGQUIT)
	if err != nil {
		return nil, err
	}
	server := &Server{process}
	withholdPriority(process.PID())
	if err := server.awaitReady(ctx, connect); err != nil {
		server.Crash()
		return nil, err
	}
	return server, nil
}

func (s *Server) awaitReady(ctx context.Context, connect func(context.Context) (*pgx.Conn, error)) error {
	for {
		conn, err := connect(ctx)
		if err == nil {
			return conn.Close(ctx)
		}
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code != cannotConnectNow {
			return err
		}
		select {
		case <-s.Done():
			return fmt.Errorf("PostgreSQL stopped while starting (%v); its log says why", s.Wait()) //nolint:errorlint // it may be nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// Shutdown ends all sessions and stops the server cleanly.
func (s *Server) Shutdown() { s.Stop(syscall.SIGINT, time.Minute) }

// Crash stops the server with no checkpoint, so that its next start runs recovery.
func (s *Server) Crash() { s.Stop(syscall.SIGQUIT, 10*time.Second) }
