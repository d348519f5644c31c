// Package sql compares forks with plain PostgreSQL, through a running cluster.
package sql

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) {
	cluster.Main(m, cluster.Options{Flags: []string{"--postgres-set", "fsync=off"}}, &shared)
}

var twins atomic.Int32

// prepare runs setup in an empty main and in a plain database on the same
// server, and returns the URL of the plain one. Tests that call it cannot run in parallel.
func prepare(t testing.TB, setup string) string {
	t.Helper()
	main := connect(t, shared.Plan.DatabaseURL())
	for _, drop := range main.column(`
		WITH schemas AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|tine|information_schema)')
		SELECT 'DROP TABLE IF EXISTS ' || oid::regclass || ' CASCADE' FROM pg_class WHERE relkind IN ('r', 'p') AND NOT relispartition AND relnamespace IN (TABLE schemas)
		UNION ALL SELECT 'DROP SCHEMA ' || oid::regnamespace || ' CASCADE' FROM schemas`) {
		// A type cannot go until the last test's forks have been reclaimed.
		require.Eventually(t, func() bool { return !strings.HasPrefix(main.outcome(drop), "error") }, *patience, 50*time.Millisecond, drop)
	}
	name := fmt.Sprint("plain", twins.Add(1))
	main.must("CREATE DATABASE " + name)
	t.Cleanup(func() { main.must("DROP DATABASE " + name + " WITH (FORCE)") })

	plain, err := url.Parse(shared.Plan.DatabaseURL())
	require.NoError(t, err)
	plain.Path = name
	twin := connect(t, plain.String())
	defer twin.close()
	twin.must(setup)
	main.must("CREATE SCHEMA public; COMMENT ON SCHEMA public IS 'standard public schema';" + setup)
	return plain.String()
}

// session is a connection that notes the notices and notifications that it gets.
type session struct {
	*pgconn.PgConn
	t        testing.TB
	extended bool
	heard    []string
	said     string // the last error
}

func connect(t testing.TB, url string) *session {
	t.Helper()
	config, err := pgconn.ParseConfig(url)
	require.NoError(t, err)
	s := &session{t: t}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if n.Code == "00000" && n.Routine == "exec_stmt_raise" {
			s.heard = append(s.heard, "notice "+n.Message)
		}
	}
	config.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) {
		s.heard = append(s.heard, "notification "+n.Channel+" "+n.Payload)
	}
	s.PgConn, err = pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(s.close)
	return s
}

func (s *session) close() { _ = s.Close(context.Background()) }

func (s *session) must(sql string) []*pgconn.Result {
	s.t.Helper()
	results, err := s.Exec(context.Background(), sql).ReadAll()
	require.NoError(s.t, err, sql)
	return results
}

// column returns the first value of each row of a query that must succeed.
func (s *session) column(sql string) (values []string) {
	s.t.Helper()
	for _, row := range s.must(sql)[0].Rows {
		values = append(values, string(row[0]))
	}
	return values
}
