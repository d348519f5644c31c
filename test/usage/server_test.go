package usage_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func TestTheServerShowsASlowStatementsBranch(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1})
	exec(t, cluster.SQL(t, c.Branch(t, "main")), "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1)")
	server, err := pgx.Connect(t.Context(), c.Plan.DatabaseURL())
	require.NoError(t, err)
	defer server.Close(t.Context())
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()

	var want []string
	var b client.Branch
	for range 2 {
		b = c.Fork(t, "main")
		for mode, sql := range map[pgx.QueryExecMode]string{
			pgx.QueryExecModeSimpleProtocol: "SELECT pg_sleep($1)",
			pgx.QueryExecModeCacheStatement: "SELECT pg_sleep($1) FROM t",
		} {
			conn := cluster.SQL(t, b)
			exec(t, conn, "SET application_name = 'mine'")
			running.Go(func() { _, _ = conn.Exec(ctx, sql, mode, 200) })
			want = append(want, b.Name+" mine")
		}
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		rows, _ := server.Query(ctx, `SELECT concat(substring(query FROM '/\* branch (\S+) \*/'), ' ', application_name)
			FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename ~ '^tine_branch'`)
		got, err := pgx.CollectRows(rows, pgx.RowTo[string])
		assert.NoError(attempt, err)
		assert.ElementsMatch(attempt, want, got)
	}, patience, pause)

	conn := cluster.SQL(t, b)
	var own, labelled int
	require.NoError(t, conn.QueryRow(ctx, `SELECT count(*), count(*) FILTER (WHERE query ~ 'branch') FROM pg_stat_activity WHERE application_name = 'mine'`).Scan(&own, &labelled))
	require.Equal(t, []int{2, 0}, []int{own, labelled})
	_, err = conn.Exec(ctx, "SELECT n, absent FROM t")
	var failure *pgconn.PgError
	require.ErrorAs(t, err, &failure)
	require.EqualValues(t, 11, failure.Position)
}

func TestARealDatabasesLoginNamesItsBranch(t *testing.T) {
	t.Parallel()
	b := fork(t, api.ForkRequest{RealDatabases: new(true)})
	exec(t, cluster.SQL(t, b), "CREATE DATABASE own")
	b.Doors.Database = "own"
	cluster.SQL(t, b)
	server, err := pgx.Connect(t.Context(), shared.Plan.Databases()[1].URL())
	require.NoError(t, err)
	defer server.Close(t.Context())
	var sessions int
	require.NoError(t, server.QueryRow(t.Context(), "SELECT count(*) FROM pg_stat_activity WHERE usename ~ $1", fmt.Sprintf("_b%d_", b.ID)).Scan(&sessions))
	require.Equal(t, 1, sessions)
}
