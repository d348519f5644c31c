// Package online_test checks that a merge reads main's large tables before it locks them.
package online_test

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

func TestMain(m *testing.M) {
	_ = os.Setenv("TINE_WAIT_rehearsal", "1m") // on a starved core, a dry run would give up first
	cluster.Main(m, cluster.Options{Faults: true, RowHosts: 1, Flags: []string{"--postgres-set", "fsync=off"}}, &shared)
}

// The tables have 5 MB, and merges are allowed 1 MiB of locked work. So one that lands has prepared its own.
const (
	columns = `id int NOT NULL, n int, code text, state varchar(20), doc jsonb, parent int, pad text`
	fill    = `INSERT INTO orders SELECT g, g, 'c' || g, 'open', jsonb_build_object('k', g), 1 + g % 3, repeat('x', 1000) FROM generate_series(1, 5000) g`
	parents = `CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3), (4);`

	plain       = parents + `CREATE TABLE orders (` + columns + `, PRIMARY KEY (id));` + fill
	keyless     = parents + `CREATE TABLE orders (` + columns + `);` + fill
	partitioned = parents + `CREATE TABLE orders (` + columns + `, PRIMARY KEY (id)) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF orders FOR VALUES FROM (0) TO (2000); CREATE TABLE high PARTITION OF orders DEFAULT;` + fill

	// tooLarge is text that no b-tree takes.
	tooLarge = `(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200) g)`

	definitions = `SELECT regexp_replace(definition, ' s\d+\.', ' ') FROM (
		SELECT pg_get_indexdef(indexrelid) || indisvalid FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE relnamespace = current_schema()::regnamespace
		UNION ALL SELECT concat_ws(' ', conrelid::regclass, conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE connamespace = current_schema()::regnamespace
		UNION ALL SELECT concat(attname, attnotnull) FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attnum > 0 AND NOT attisdropped) found (definition) ORDER BY 1`
	prepared = `SELECT oid FROM pg_class WHERE relname ~ '^tine_prepared' ORDER BY 1`
)

const patience = 2 * time.Minute

var schemas atomic.Int64

// A site is a schema of main's that one test uses.
type site struct {
	t      *testing.T
	schema string
}

func newSite(t *testing.T, setup string) site {
	s := site{t, fmt.Sprint("s", schemas.Add(1))}
	s.onMain("CREATE SCHEMA " + s.schema + "; " + setup)
	return s
}

// query runs statements on a new connection, and returns the first value of each row.
func (s site) query(url, statements string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return "", err
	}
	defer conn.Close(context.Background())
	if _, err := conn.Exec(ctx, "SET search_path = "+s.schema+", public"); err != nil {
		return "", err
	}
	results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
	var values []string
	for _, result := range results {
		for _, row := range result.Rows {
			values = append(values, string(row[0]))
		}
	}
	return strings.Join(values, "\n"), err
}

func (s site) must(url, statements string) string {
	s.t.Helper()
	values, err := s.query(url, statements)
	require.NoError(s.t, err, statements)
	return values
}

func (s site) onMain(statements string) string {
	s.t.Helper()
	return s.must(shared.Plan.DatabaseURL(), statements)
}

// begin opens a transaction on main with some statements. commit ends it with more.
func (s site) begin(first string) (commit func(last string)) {
	conn, err := pgx.Connect(s.t.Context(), shared.Plan.DatabaseURL())
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	run := func(statements string) {
		ctx, cancel := context.WithTimeout(s.t.Context(), patience)
		defer cancel()
		_, err := conn.Exec(ctx, statements)
		require.NoError(s.t, err, statements)
	}
	run("BEGIN; SET search_path = " + s.schema + "; " + first)
	return func(last string) { run(last + "; COMMIT") }
}

func (s site) inNewFork(statements string) string {
	s.t.Helper()
	return s.must(shared.Fork(s.t, "main").FailoverDatabaseURL(), statements)
}

// migrate runs statements in a fork on the row host, and returns the request that merges it.
func (s site) migrate(statements string) api.MergeRequest {
	s.t.Helper()
	fork := shared.Fork(s.t, "main")
	s.must(fork.FailoverDatabaseURL(), statements)
	return api.MergeRequest{Branch: fork.Name, LockLimitMiB: 1, KeepSeconds: new(60.0)}
}

func (s site) land(request api.MergeRequest) api.MergeReply {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	reply, err := shared.Client.Merge(ctx, request)
	require.NoError(s.t, err)
	require.Empty(s.t, reply.Conflicts)
	return reply
}

type outcome struct {
	api.MergeReply
	err error
}

// interrupt begins a merge, and returns once that has reached a fault.
func (s site) interrupt(ctx context.Context, c *client.Client, request api.MergeRequest, reached func() bool) <-chan outcome {
	ended := make(chan outcome, 1)
	go func() {
		reply, err := c.Merge(ctx, request)
		ended <- outcome{reply, err}
	}()
	require.Eventually(s.t, reached, time.Minute, time.Millisecond)
	return ended
}

// stall begins a merge, and holds it at a point until finish is called.
func (s site) stall(request api.MergeRequest, point string) (finish func() outcome) {
	reached, release := shared.Stall(s.t, point)
	ended := s.interrupt(s.t.Context(), shared.Client, request, reached)
	return func() outcome {
		require.Empty(s.t, ended, "the merge was not held")
		release()
		return <-ended
	}
}

func (s site) requireSwept() {
	s.t.Helper()
	require.Eventually(s.t, func() bool { return s.onMain(prepared) == "" }, time.Minute, 20*time.Millisecond, "a prepared index is left")
}
