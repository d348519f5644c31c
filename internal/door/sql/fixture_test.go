package sqldoor

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

const tables = `
	CREATE TABLE t (id int PRIMARY KEY, note text);
	INSERT INTO t VALUES (1, 'one'), (2, 'two'), (3, 'three');
	CREATE TABLE serials (id serial PRIMARY KEY)`

// One server holds the database behind every door, and a plain twin of it.
var (
	server, plain postgres.Config
	store         *rowstore.Store
	branches      = directory{known: map[string]*entry{}}
	mainView      = &branch.View{Branch: branch.Main}
)

func TestMain(m *testing.M) {
	ctx := context.Background()
	dir := must(os.MkdirTemp("", "sqldoor-"))
	server = must(postgrestest.Config(filepath.Join(dir, "postgres")))
	process := must(postgres.Start(ctx, server))
	plain = server
	plain.Database = "plain"
	for _, step := range [][2]string{{server.URL(), "CREATE DATABASE plain"}, {server.URL(), tables}, {plain.URL(), tables}} {
		conn := must(pgx.Connect(ctx, step[0]))
		must(conn.Exec(ctx, step[1]))
		_ = conn.Close(ctx)
	}
	store = must(rowstore.Open(ctx, rowstore.Config{URL: server.URL(), Secret: "secret"}))
	must(0, store.Install(ctx))
	branches.add(mainView)

	status := m.Run()
	store.Close()
	process.Crash()
	_ = os.RemoveAll(dir)
	os.Exit(status)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// directory stands in for the manifest.
type directory struct {
	mu    sync.Mutex
	known map[string]*entry
}

type entry struct {
	view *branch.View
	gone chan struct{}
}

func (d *directory) Open(_ context.Context, user string) (branch.Access, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := d.known[user]
	if e == nil {
		return branch.Access{}, branch.ErrDenied
	}
	return branch.Access{View: e.view, Secret: "secret-" + user, Gone: e.gone}, nil
}

func (d *directory) add(view *branch.View) {
	d.mu.Lock()
	defer d.mu.Unlock()
	view.Branch = branch.ID(len(d.known) + 1)
	d.known[view.Branch.User()] = &entry{view, make(chan struct{})}
}

func (d *directory) discard(id branch.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.known[id.User()].gone)
}

func fork(t testing.TB) branch.ID {
	t.Helper()
	return forkIn(t, store)
}

func forkIn(t testing.TB, store *rowstore.Store) branch.ID {
	t.Helper()
	cut, err := store.Cut(t.Context())
	require.NoError(t, err)
	view := &branch.View{Parent: mainView, Cut: &branch.Cut{Branch: branch.Main, Rows: cut}}
	branches.add(view)
	return view.Branch
}

type testDoor struct {
	*Door
	address string
}

func startDoor(t testing.TB, config Config) testDoor {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Directory = &branches
	if config.Rows == nil {
		config.Rows = store
	}
	d := New(config)
	go func() { _ = d.Serve(listener) }()
	t.Cleanup(d.Close)
	return testDoor{d, listener.Addr().String()}
}

func (d testDoor) url(id branch.ID) string {
	return fmt.Sprintf("postgres://%s@%s/app?sslmode=disable", url.UserPassword(id.User(), "secret-"+id.User()), d.address)
}

func (d testDoor) connect(t testing.TB, id branch.ID) *pgx.Conn {
	t.Helper()
	return connect(t, d.url(id))
}

func connect(t testing.TB, url string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// onMainAndFork runs a test twice. pick returns main each time, or a new fork each time.
func onMainAndFork(t *testing.T, test func(t *testing.T, pick func() branch.ID)) {
	t.Run("main", func(t *testing.T) { test(t, func() branch.ID { return branch.Main }) })
	t.Run("fork", func(t *testing.T) { test(t, func() branch.ID { return fork(t) }) })
}

func exec(t testing.TB, conn *pgx.Conn, sql string, args ...any) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql, args...)
	require.NoError(t, err, sql)
}

func value[T any](t testing.TB, conn *pgx.Conn, sql string, args ...any) (v T) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql, args...).Scan(&v), sql)
	return v
}

func requireCode(t testing.TB, code string, err error) {
	t.Helper()
	var pgErr *pgconn.PgError
	require.ErrorAs(t, err, &pgErr)
	require.Equal(t, code, pgErr.Code, pgErr.Message)
}

func refused(t testing.TB, conn *pgx.Conn, code, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	requireCode(t, code, err)
}
