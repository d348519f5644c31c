package follow

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var (
	mainURL, hostURL string
	databases        atomic.Int64
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "follow")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	config, err := postgrestest.Config(filepath.Join(dir, "host"))
	if err != nil {
		panic(err)
	}
	host, err := postgres.Start(context.Background(), config)
	if err != nil {
		panic(err)
	}
	defer host.Crash()
	hostURL, largeTable = config.URL(), 1<<20
	bulk, smallPages = 8, 0 // so that all tests have tables fall behind
	postgrestest.Main(m, nil, &mainURL)
}

// A world is main and one row host, with a list of forks in place of the manifest.
type world struct {
	testing.TB
	*Follower
	main, host       *rowstore.Store
	onMain, onHost   *pgx.Conn
	mainURL, hostURL string
	forks            []*branch.View
	last             branch.ID
	donors           []*Follower
}

func newWorld(t testing.TB, setup string) *world {
	name := fmt.Sprint("test", databases.Add(1))
	w := worldAt(t, newDatabase(t, mainURL, name), newDatabase(t, hostURL, name), setup)
	w.join()
	return w
}

func newDatabase(t testing.TB, server, name string) string {
	_, err := dial(t, server).Exec(t.Context(), "CREATE DATABASE "+name)
	require.NoError(t, err)
	address, err := url.Parse(server)
	require.NoError(t, err)
	address.Path = name
	return address.String()
}

func dial(t testing.TB, address string) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func open(t testing.TB, address string, host branch.HostID) *rowstore.Store {
	store, err := rowstore.Open(t.Context(), rowstore.Config{URL: address, Secret: "secret", Host: host})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// worldAt returns a world whose host has not joined yet.
func worldAt(t testing.TB, main, host, setup string) *world {
	w := &world{
		TB: t, main: open(t, main, branch.MainHost), host: open(t, host, 1), onMain: dial(t, main), onHost: dial(t, host),
		mainURL: main, hostURL: host, last: branch.Main,
	}
	w.sql(setup)
	require.NoError(t, w.main.Install(t.Context()))
	return w
}

func (w *world) join() {
	require.NoError(w, Enlist(w.Context(), w.main, w.host))
	w.Follower = w.node()
}

// node returns another node's Follower.
func (w *world) node() *Follower {
	f := Open(w.Context(), w.main, w.host, func() (bool, int) { return true, 1 }, func(context.Context) error { return nil }, func() []*Follower { return w.donors })
	w.Cleanup(f.Close)
	return f
}

// unwatched runs fn while no node follows.
func (w *world) unwatched(fn func()) {
	w.Close()
	fn()
	w.Follower = w.node()
}

func (w *world) sql(statements ...string) {
	w.Helper()
	for _, statement := range statements {
		_, err := w.onMain.Exec(w.Context(), statement)
		require.NoError(w, err, statement)
	}
}

func ask[T any](w *world, conn *pgx.Conn, sql string, args ...any) (answer T) {
	w.Helper()
	require.NoError(w, conn.QueryRow(w.Context(), sql, args...).Scan(&answer), sql)
	return answer
}

func (w *world) fork() *branch.View {
	cut, err := w.main.Cut(w.Context())
	require.NoError(w, err)
	return w.forkAt(cut)
}

func (w *world) forkAt(cut branch.RowCut) *branch.View {
	w.last++
	view := &branch.View{Branch: w.last, Parent: &branch.View{Branch: branch.Main}, Cut: &branch.Cut{Branch: branch.Main, Rows: cut}}
	w.forks = append(w.forks, view)
	return view
}

func (w *world) reach(cut branch.RowCut) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	require.NoError(w, w.Reach(ctx, cut))
}

var patience = 2 * time.Minute

// prune reclaims on main all that the forks do not need, and then on the host if it is followed.
func (w *world) prune(hostToo bool) {
	w.Helper()
	horizon, err := w.main.Horizon(w.Context())
	require.NoError(w, err)
	keep := &branch.Retention{Horizon: branch.Horizon{Rows: horizon}, Cuts: map[branch.ID][]*branch.Cut{}}
	for _, fork := range w.forks {
		keep.Cuts[branch.Main] = append(keep.Cuts[branch.Main], fork.Cut)
	}
	if hostToo {
		w.reach(horizon)
		own, err := w.host.Horizon(w.Context())
		require.NoError(w, err)
		keep.Horizon.Hosts = map[branch.HostID]branch.RowCut{1: own}
		require.NoError(w, w.host.Prune(w.Context(), keep))
		for tries := 0; w.raiseFloor(w.Context(), w.onHost) != nil; tries++ {
			require.Less(w, tries, 10, "more than the pool has connections that a test may have ended")
		}
	}
	require.NoError(w, w.main.Prune(w.Context(), keep))
}

// contents returns a fork's schema and rows on one server, without the values of sequences, which move.
func (w *world) contents(store *rowstore.Store, view *branch.View) []string {
	w.Helper()
	var script strings.Builder
	require.NoError(w, store.Export(w.Context(), view, &script))
	var lines []string
	var table string
	for line := range strings.Lines(script.String()) {
		if strings.HasPrefix(line, "COPY ") {
			table = strings.Fields(line)[1] + " "
		} else if line == "\\.\n" {
			table = ""
		}
		if !strings.HasPrefix(line, "SELECT setval(") && !strings.HasPrefix(line, "CREATE SCHEMA IF NOT EXISTS") {
			lines = append(lines, table+line)
		}
	}
	slices.Sort(lines)
	return lines
}

// check forks main, and requires that this fork and every earlier one is the same on both servers.
func (w *world) check() {
	w.Helper()
	w.fork()
	w.compare(w.forks...)
}

func (w *world) compare(forks ...*branch.View) {
	w.Helper()
	for _, fork := range forks {
		w.reach(fork.Cut.Rows)
		require.Equal(w, w.contents(w.main, fork), w.contents(w.host, fork), "fork %d", fork.Branch)
	}
}

// A session is the least that a door must do for a branch.
type session struct {
	testing.TB
	conn   *pgconn.PgConn
	branch *rewrite.Branch
}

func (w *world) session(store *rowstore.Store, view *branch.View) *session {
	if store != w.main {
		w.reach(view.Cut.Rows)
	}
	rewriter := rewrite.New(store, rewrite.Options{})
	b, err := rewriter.Open(w.Context(), view)
	require.NoError(w, err)
	conn, err := pgconn.ConnectConfig(w.Context(), rewriter.ConnConfig())
	require.NoError(w, err)
	w.Cleanup(func() { conn.Close(context.Background()) })
	return &session{w.TB, conn, b}
}

func (s *session) ask(sql string, args ...string) (found [][]string) {
	var values [][]byte
	for _, arg := range args {
		values = append(values, []byte(arg))
	}
	for _, row := range s.conn.ExecParams(s.Context(), sql, values, nil, nil, nil).Read().Rows {
		found = append(found, strings.Split(string(bytes.Join(row, []byte{0})), "\x00"))
	}
	return found
}

// try returns a statement's rows, with their values joined by spaces.
func (s *session) try(sql string) (found []string, err error) {
	statement, err := s.branch.Rewrite(s.Context(), sql, rewrite.Scope{Idle: s.conn.TxStatus() == 'I', Ask: s.ask})
	if err != nil {
		return nil, err
	}
	var args [][]byte
	for _, arg := range s.branch.Args(statement) {
		args = append(args, append([]byte{}, arg...))
	}
	var batch pgconn.Batch
	if statement.NeedsContext {
		batch.ExecParams(rewrite.BindSQL, [][]byte{[]byte(s.branch.Token)}, nil, nil, nil)
	}
	batch.ExecParams(statement.SQL, args, nil, nil, nil)
	results, err := s.conn.ExecBatch(s.Context(), &batch).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(results)-1].Rows {
		found = append(found, string(bytes.Join(row, []byte(" "))))
	}
	return found, nil
}

func (s *session) must(sql string) []string {
	s.Helper()
	found, err := s.try(sql)
	require.NoError(s, err, sql)
	return found
}

// copies says when each table was last copied.
func (w *world) copies() string {
	return ask[string](w, w.onHost, `SELECT coalesce(string_agg(id || ' ' || snapshot::text, ', ' ORDER BY id), '') FROM tine.copies`)
}

func awkwardSchema(t testing.TB) string {
	text, err := os.ReadFile("../../store/testdata/awkward.sql")
	require.NoError(t, err)
	return string(text) + `
		INSERT INTO customers (email, mood, pair, notes, spot) SELECT n || '@example.com', 'low', (n, E'a "b",\\\n')::pair, '{"a":  1}', point(n, 0.1) FROM generate_series(1, 20) n;
		INSERT INTO orders (customer, qty) SELECT n % 20 + 1, n % 7 FROM generate_series(1, 50) n;
		INSERT INTO "Odd ""one".orders VALUES ('', 1, NULL), ('NULL', 2, 1.5);
		INSERT INTO events SELECT n % 20, n, 'x' FROM generate_series(1, 40) n`
}
