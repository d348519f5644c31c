package rewrite

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/rows/views"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var (
	serverURL string
	databases atomic.Int64
)

// Tests count the rows that a statement reads, which must not depend on when autovacuum comes round.
func TestMain(m *testing.M) {
	postgrestest.Main(m, map[string]string{"shared_buffers": "1GB", "autovacuum": "off"}, &serverURL)
}

// A world is a database under Tine, with no cluster around it.
type world struct {
	t        testing.TB
	store    *rowstore.Store
	rewriter *Rewriter
	main     *session
	root     *branch.View
	last     branch.ID
}

// newDatabase returns a session on a plain database in which setup has run.
func newDatabase(t testing.TB, setup string) *session {
	name := fmt.Sprint("test", databases.Add(1))
	plainSession(t, serverURL).must("CREATE DATABASE " + name)
	address, err := url.Parse(serverURL)
	require.NoError(t, err)
	address.Path = name
	s := plainSession(t, address.String())
	s.script(setup)
	return s
}

func newWorld(t testing.TB, setup string, options Options) *world {
	main := newDatabase(t, setup)
	store, err := rowstore.Open(t.Context(), rowstore.Config{URL: main.url, Secret: "secret"})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	require.NoError(t, store.Install(t.Context()))
	return &world{t, store, New(store, options), main, &branch.View{Branch: branch.Main}, branch.Main}
}

func (w *world) fork(parent *branch.View) *branch.View {
	cut, err := w.store.Cut(w.t.Context())
	require.NoError(w.t, err)
	w.last++
	return &branch.View{Branch: w.last, Parent: parent, Cut: &branch.Cut{Branch: parent.Branch, Rows: cut}}
}

// A session does the least that a door must, or talks to plain PostgreSQL.
type session struct {
	t        testing.TB
	url      string
	conn     *pgconn.PgConn
	branch   *Branch
	scope    Scope
	prepared map[string]string
}

func dial(t testing.TB, config *pgconn.Config) *session {
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return &session{t: t, conn: conn, prepared: map[string]string{}}
}

func plainSession(t testing.TB, address string) *session {
	config, err := pgconn.ParseConfig(address)
	require.NoError(t, err)
	s := dial(t, config)
	s.url = address
	return s
}

func (w *world) open(view *branch.View) *session {
	b, err := w.rewriter.Open(w.t.Context(), view)
	require.NoError(w.t, err)
	s := dial(w.t, w.rewriter.ConnConfig())
	s.branch = b
	s.scope.Ask = func(sql string, args ...string) [][]string {
		found, _ := s.send(&Statement{SQL: sql}, args)
		return found
	}
	return s
}

func (s *session) script(sql string) {
	s.t.Helper()
	require.NoError(s.t, s.conn.Exec(context.Background(), sql).Close())
}

func (s *session) queue(batch *pgconn.Batch, sql string, args []string) error {
	name, ok := s.prepared[sql]
	if !ok {
		name = fmt.Sprint("s", len(s.prepared))
		if _, err := s.conn.Prepare(context.Background(), name, sql, nil); err != nil {
			return err
		}
		s.prepared[sql] = name
	}
	values := make([][]byte, len(args))
	for i, arg := range args {
		values[i] = append([]byte{}, arg...)
	}
	batch.ExecPrepared(name, values, nil, nil)
	return nil
}

func (s *session) send(statement *Statement, args []string) (found [][]string, err error) {
	batch := new(pgconn.Batch)
	if statement.NeedsContext {
		err = s.queue(batch, BindSQL, []string{s.branch.Token})
	}
	if err == nil {
		err = s.queue(batch, statement.SQL, args)
	}
	if err != nil {
		return nil, err
	}
	results, err := s.conn.ExecBatch(context.Background(), batch).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, row := range results[len(results)-1].Rows {
		values := make([]string, len(row))
		for i, value := range row {
			values[i] = string(value)
		}
		found = append(found, values)
	}
	return found, nil
}

func (s *session) query(sql string, args ...string) ([][]string, error) {
	if s.branch == nil {
		return s.send(&Statement{SQL: sql}, args)
	}
	s.scope.Param = func(n int) ([]byte, bool) {
		if n > len(args) {
			return nil, false
		}
		return []byte(args[n-1]), false
	}
	for attempt := 0; ; attempt++ {
		s.scope.Idle = s.conn.TxStatus() == 'I'
		statement, err := s.branch.Rewrite(context.Background(), sql, s.scope)
		if err != nil {
			return nil, err
		}
		found, err := s.send(statement, append(args[:len(args):len(args)], s.branch.Args(statement)...))
		failure, ok := errors.AsType[*pgconn.PgError](err)
		if !ok {
			return found, err
		}
		e := &pgproto3.ErrorResponse{Code: failure.Code, Message: failure.Message, Detail: failure.Detail, Where: failure.Where}
		if s.conn.TxStatus() != 'I' || !s.branch.Stale(context.Background(), e) && e.Code != CodeRetry || attempt > 1000 {
			s.branch.rewriter.Translate(statement, e)
			failure.Code, failure.Message = e.Code, e.Message
			return nil, failure
		}
	}
}

// plan returns the plan of a rewritten statement.
func (s *session) plan(statement *Statement, args ...string) string {
	s.t.Helper()
	explain := &Statement{SQL: s.branch.rewriter.runtime.Seal(views.Mark(""), "EXPLAIN "+statement.SQL), NeedsContext: true}
	found, err := s.send(explain, append(args, s.branch.Args(statement)...))
	require.NoError(s.t, err)
	return spell(found)
}

// outcome spells a statement's rows, or its SQLSTATE.
func (s *session) outcome(sql string, args ...string) string {
	s.t.Helper()
	found, err := s.query(sql, args...)
	if err != nil {
		var failure *pgconn.PgError
		require.ErrorAs(s.t, err, &failure, sql)
		return failure.Code
	}
	return spell(found)
}

func spell(found [][]string) string {
	lines := make([]string, len(found))
	for i, row := range found {
		lines[i] = strings.Join(row, " ")
	}
	return strings.Join(lines, "; ")
}

func (s *session) must(sql string, args ...string) string {
	s.t.Helper()
	found, err := s.query(sql, args...)
	require.NoError(s.t, err, sql)
	return spell(found)
}
