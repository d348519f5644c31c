// Package sql compares forks with plain PostgreSQL, through a running cluster.
package sql

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

var shared *cluster.Cluster

func TestMain(m *testing.M) {
	cluster.Main(m, cluster.Options{Faults: os.Getenv("TINE_SLOW_PATHS")+os.Getenv("TINE_LOW_THRESHOLDS") != "", Flags: []string{
		"--postgres-set", "fsync=off", "--node-flag=--real-databases-on-main=false", // test/realdb has those
	}}, &shared)
}

// half, if "1" or "2", runs only that half of the tests, so that two versions of PostgreSQL can share them.
var half = os.Getenv("TINE_TEST_HALF")

// shard, if "N/OF", runs only that share of them, so that several processes can, each with a cluster of its own.
var shard = cmp.Or(os.Getenv("TINE_TEST_SHARD"), "1/1")

// whole lists the tests that both halves run.
var whole = map[string]bool{"TestIntrospection": true}

// taken lists the tests that fell to this process. It is the only one to see their subtests, and so must run them all.
var taken sync.Map

// share skips the tests of other halves and shards. The two shapes of a script, or targets of a merge, go to different halves.
func share(t testing.TB) {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, ok := taken.Load(name); ok {
			return
		}
	}
	name, second := strings.CutSuffix(t.Name(), "/deep")
	if !second {
		name, second = strings.CutSuffix(name, "/branch")
	}
	name = strings.TrimSuffix(strings.TrimSuffix(name, "/shallow"), "/main")
	sum := crc32.ChecksumIEEE([]byte(name))
	if half != "" && !whole[name] && (sum%2 == 0 == second) != (half == "1") {
		t.Skip("the other half runs it")
	}
	var n, of uint32
	_, err := fmt.Sscanf(shard, "%d/%d", &n, &of)
	require.True(t, err == nil && n >= 1 && n <= of, "TINE_TEST_SHARD is %q, and not N/OF", shard)
	if sum/2%of != n-1 {
		t.Skip("another shard runs it")
	}
	taken.Store(t.Name(), true)
}

var twin sync.Once

// prepare runs setup in an empty main and in a plain database on the same
// server, and returns the URL of the plain one. Tests that call it cannot run in parallel.
func prepare(t testing.TB, setup string) string {
	t.Helper()
	share(t)
	main := connect(t, shared.Plan.DatabaseURL())
	twin.Do(func() { main.must("CREATE DATABASE plain") })
	main.must(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'plain' AND backend_type = 'client backend'`)
	// The last test's forks are discarded. Main would copy its tables for them until reclaim said so too, some seconds from now.
	main.must(`UPDATE tine.markers SET read = false`)
	plain, err := url.Parse(shared.Plan.DatabaseURL())
	require.NoError(t, err)
	plain.Path = "plain"

	for _, s := range []*session{connect(t, plain.String()), main} {
		for _, drop := range s.column(`
			WITH schemas AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|tine|information_schema)')
			SELECT 'DROP TABLE ' || string_agg(oid::regclass::text, ', ') || ' CASCADE' FROM pg_class
			WHERE relkind IN ('r', 'p') AND NOT relispartition AND relnamespace IN (TABLE schemas)
				AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e') HAVING count(*) > 0
			UNION ALL SELECT 'DROP SCHEMA ' || oid::regnamespace || ' CASCADE' FROM schemas`) {
			require.Eventually(t, func() bool { return !strings.HasPrefix(s.outcome(drop), "error") }, *patience, 200*time.Millisecond, drop)
		}
		s.must("CREATE SCHEMA public AUTHORIZATION pg_database_owner; COMMENT ON SCHEMA public IS 'standard public schema';" + setup)
		s.close()
	}
	return plain.String()
}

// session is a connection that notes the notices and notifications that it gets.
type session struct {
	*pgconn.PgConn
	t        testing.TB
	extended bool
	formats  []int16 // of the results, if extended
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
