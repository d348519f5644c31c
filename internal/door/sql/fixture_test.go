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
	"time"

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
	CREATE TABLE serials (id serial PRIMARY KEY);
	CREATE TABLE tags (id serial PRIMARY KEY, of int REFERENCES t, name text UNIQUE, at timestamptz DEFAULT now())`

// One server holds the database behind every door, and a plain twin of it.
var (
	behind, plain postgres.Config
	store         *rowstore.Store
	branches      = directory{known: map[string]*entry{}}
	mainView      = &branch.View{Branch: branch.Main}
)

func TestMain(m *testing.M) {
	ctx := context.Background()
	dir := must(os.MkdirTemp("", "sqldoor-"))
	behind = must(postgrestest.Config(filepath.Join(dir, "postgres")))
	process := must(postgres.Start(ctx, behind))
	plain = behind
	plain.Database = "plain"
	for _, step := range [][2]string{{behind.URL(), "CREATE DATABASE plain"}, {behind.URL(), tables}, {plain.URL(), tables}} {
		conn := must(pgx.Connect(ctx, step[0]))
		must(conn.Exec(ctx, step[1]))
		_ = conn.Close(ctx)
	}
	store = must(rowstore.Open(ctx, rowstore.Config{URL: behind.URL(), Secret: "secret"}))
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

func (*directory) Follow(context.Context, *branch.View) (branch.Access, error) {
	return branch.Access{}, branch.ErrDiscarded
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
	opened  time.Time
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
	return testDoor{d, listener.Addr().String(), time.Now()}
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

// backends counts the connections of branches that were opened since the door was.
func (d testDoor) backends(t testing.TB) int {
	t.Helper()
	var n int
	const count = "SELECT count(*) FROM pg_stat_activity WHERE usename ^@ 'tine_branch' AND backend_start > $1"
	require.NoError(t, store.Pool().QueryRow(t.Context(), count, d.opened).Scan(&n))
	return n
}

// awaitCount waits until a condition holds for so many of the server's processes.
func awaitCount(t testing.TB, want int, condition string) {
	t.Helper()
	require.Eventually(t, func() bool {
		var n int
		must(0, store.Pool().QueryRow(context.Background(), "SELECT count(*) FROM pg_stat_activity WHERE "+condition).Scan(&n))
		return n == want
	}, 30*time.Second, 10*time.Millisecond, condition)
}
