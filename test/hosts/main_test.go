// Package hosts_test checks row hosts on a real cluster.
package hosts_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

var quick = []string{"--postgres-set", "fsync=off"}

func TestMain(m *testing.M) {
	_ = os.Setenv("TINE_WAIT_redirect", "2m") // for the relays in this process, which otherwise guess if a move is slow
	cluster.Main(m, cluster.Options{Faults: true, RowHosts: 2, Flags: quick}, &shared)
}

// site is one test's own schema, as one branch sees it.
type site struct {
	client.Branch
	t       testing.TB
	cluster *cluster.Cluster
	schema  string
	conn    *pgx.Conn
}

var schemas atomic.Int64

// newSite makes a schema on main, and runs setup there.
func newSite(t testing.TB, c *cluster.Cluster, setup string) *site {
	s := &site{Branch: c.Branch(t, "main"), t: t, cluster: c, schema: fmt.Sprint("site", schemas.Add(1))}
	s.exec("CREATE SCHEMA " + s.schema)
	s.exec(setup)
	return s
}

// fork makes a branch on a host, or wherever Tine chooses, and discards it when the test ends.
func (s *site) fork(host string) *site { return s.forkBy(api.ForkRequest{Host: host}) }

func (s *site) forkBy(request api.ForkRequest) *site {
	s.t.Helper()
	request.From = s.Name
	forks, err := s.cluster.Client.Branches(s.t.Context(), request)
	require.NoError(s.t, err)
	return s.adopt(forks[0])
}

func (s *site) adopt(b client.Branch) *site {
	child := &site{Branch: b, t: s.t, cluster: s.cluster, schema: s.schema}
	s.t.Cleanup(child.discard)
	return child
}

func (s *site) discard() {
	require.NoError(s.t, s.cluster.Client.Discard(context.Background(), api.DiscardRequest{Branches: []string{s.Name}}))
}

func (s *site) connect(ctx context.Context) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(s.FailoverDatabaseURL())
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["search_path"], config.DefaultQueryExecMode = s.schema, pgx.QueryExecModeSimpleProtocol
	return pgx.ConnectConfig(ctx, config)
}

// try runs SQL, and returns the first column of its result as one line.
func (s *site) try(sql string) (_ string, err error) {
	if s.conn == nil || s.conn.IsClosed() {
		if s.conn, err = s.connect(s.t.Context()); err != nil {
			return "", err
		}
		conn := s.conn
		s.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	}
	results, err := s.conn.PgConn().Exec(s.t.Context(), sql).ReadAll()
	if err != nil {
		return "", err
	}
	var values []string
	for _, row := range results[len(results)-1].Rows {
		values = append(values, string(row[0]))
	}
	return strings.Join(values, " "), nil
}

func (s *site) exec(sql string) string {
	s.t.Helper()
	line, err := s.try(sql)
	require.NoError(s.t, err, "%s on %q: %s", s.Name, s.Host, sql)
	return line
}

func listing(table string) string {
	return fmt.Sprintf(`SELECT r::text COLLATE "C" FROM %s r ORDER BY 1`, table)
}

func (s *site) requireRows(table, want string) {
	s.t.Helper()
	require.Equal(s.t, want, s.exec(listing(table)), "%s in %s on %q", table, s.Name, s.Host)
}

// eventually is requireRows for a server that may still be coming back. It allows errors, and no wrong answer.
func (s *site) eventually(table, want string) {
	s.t.Helper()
	await(s.t, s.Name+" to answer", func() bool {
		rows, err := s.try(listing(table))
		require.True(s.t, err != nil || rows == want, rows)
		return err == nil
	})
}

func (s *site) merge(into *site) api.MergeReply {
	s.t.Helper()
	reply, err := s.cluster.Client.Merge(s.t.Context(), api.MergeRequest{Branch: s.Name, Into: into.Name})
	require.NoError(s.t, err)
	return reply
}

func (s *site) land(into *site) api.MergeReply {
	s.t.Helper()
	reply := s.merge(into)
	require.Empty(s.t, reply.Conflicts)
	require.True(s.t, reply.Landed)
	return reply
}

// ask runs a query straight on a server.
func ask(t *testing.T, url, sql string) (answer string) {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&answer))
	return answer
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}
