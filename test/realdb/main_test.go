// Package realdb_test checks the real databases that branches create.
package realdb_test

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) {
	cluster.Main(m, cluster.Options{Faults: true, RowHosts: 2, Flags: []string{"--postgres-set", "fsync=off"}}, &shared)
}

const (
	listed = `SELECT datname FROM pg_database WHERE NOT datistemplate ORDER BY 1`
	// These two are for a superuser, on the server itself.
	stored = `SELECT datname FROM pg_database WHERE datname ~ '^tine_real_\d+_\d'`
	logins = `SELECT rolname FROM pg_roles WHERE rolname ~ '^tine_branch_real_\d+_'`
)

func forkIn(t *testing.T, c *cluster.Cluster, request api.ForkRequest) client.Branch {
	t.Helper()
	forks, err := c.Client.Branches(t.Context(), request)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = c.Client.Discard(context.Background(), api.DiscardRequest{Branches: []string{forks[0].Name}})
	})
	return forks[0]
}

// withDatabase returns a fork on the first row host, which has made a real database called test.
func withDatabase(t *testing.T) client.Branch {
	t.Helper()
	b := forkIn(t, shared, api.ForkRequest{Host: "host1", RealDatabases: new(true)})
	once(t, b, "postgres", "CREATE DATABASE test")
	return b
}

func urlOf(b client.Branch, database string) string {
	u, _ := url.Parse(b.DatabaseURL())
	u.Path = database
	return u.String()
}

type session struct {
	*pgx.Conn
	t *testing.T
}

func connect(t *testing.T, url string) session {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return session{conn, t}
}

func open(t *testing.T, b client.Branch, database string) session {
	t.Helper()
	return connect(t, urlOf(b, database))
}

func server(t *testing.T) session { return connect(t, shared.Plan.Databases()[1].URL()) }

// once runs statements in a session that it then closes.
func once(t *testing.T, b client.Branch, database, statements string) string {
	t.Helper()
	s := open(t, b, database)
	defer s.Close(t.Context())
	return s.must(statements)
}

func loginCode(t *testing.T, b client.Branch, database string) string {
	conn, err := pgx.Connect(t.Context(), urlOf(b, database))
	if err == nil {
		_ = conn.Close(t.Context())
	}
	return codeOf(err)
}

func codeOf(err error) string {
	if said, ok := errors.AsType[*pgconn.PgError](err); ok {
		return said.Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}

// run returns all the values that some statements give.
func (s session) run(statements string) (string, error) {
	results, err := s.PgConn().Exec(s.t.Context(), statements).ReadAll()
	var values []string
	for _, result := range results {
		for _, row := range result.Rows {
			for _, value := range row {
				values = append(values, string(value))
			}
		}
	}
	return strings.Join(values, " "), err
}

func (s session) must(statements string) string {
	s.t.Helper()
	values, err := s.run(statements)
	require.NoError(s.t, err, statements)
	return values
}

// expect takes pairs of statements and their values or SQLSTATE.
func (s session) expect(pairs ...string) {
	s.t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		got, err := s.run(pairs[0])
		if err != nil {
			got = codeOf(err)
		}
		assert.Equal(s.t, pairs[1], got, "%s: %v", pairs[0], err)
	}
}

func (s session) awaitNone(query string) {
	s.t.Helper()
	for began := time.Now(); s.must(query) != ""; time.Sleep(50 * time.Millisecond) {
		require.Less(s.t, time.Since(began), 2*time.Minute, query)
	}
}
