// Package counts_test bounds the work that one rollout costs, so that no gain is lost unnoticed. Run it with -v to see the counts.
package counts_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/test/cluster"
)

const rollouts = 6

func TestOneRolloutsCounts(t *testing.T) {
	r := start(t)
	r.roll(t) // loads the data, and warms each node
	began, before := time.Now(), r.metrics(t)
	r.roll(t)
	after, seconds := r.metrics(t), time.Since(began).Seconds()

	// The table comes last, since a summary keeps only the first lines of a failure.
	table := fmt.Sprintf("\n%-26s %10s %10s %10s", fmt.Sprintf("a rollout, in %.1f s", seconds), "counted", "less idle", "bound")
	defer func() { t.Log(table) }()
	for _, b := range bounds {
		counted := cluster.Sum(t, after, b.metric) - cluster.Sum(t, before, b.metric)
		// A busy machine stretches the run, and with it the work that goes by the clock.
		own := (counted - int(float64(b.idle)*seconds)) / rollouts
		table += fmt.Sprintf("\n%-26s %10d %10d %10d", b.name, counted/rollouts, own, b.most)
		assert.Positive(t, counted, "%s: nothing was counted", b.name)
		assert.LessOrEqual(t, own, b.most, "%s, in a run of %.0f s", b.name, seconds)
	}
}

// rig is a cluster whose work can be counted.
type rig struct {
	*cluster.Cluster
	mountPID int
	postgres *pgx.Conn
}

func start(t *testing.T) rig {
	r := rig{Cluster: cluster.Start(t, cluster.Options{Flags: []string{
		"--postgres-set=shared_preload_libraries=pg_stat_statements",
		"--postgres-set=pg_stat_statements.track=all",
		"--postgres-set=pg_stat_statements.track_planning=on",
		"--postgres-set=autovacuum=off", // which comes by the clock, and has each backend plan again
	}})}

	// Other packages' builds touch the shared program. A mount process would take that for an upgrade, and its counters would start again.
	own := filepath.Join(t.TempDir(), "tine")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", r.Bin, own).Run())
	r.Bin = own

	// An idle mount keeps the cluster's mount process, and so its caches and counters, from one run to the next.
	var mounted struct{ PID int }
	dir := t.TempDir()
	require.NoError(t, json.Unmarshal([]byte(r.Tine(t, "mount", "--json", "main", dir)), &mounted))
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	r.mountPID = mounted.PID

	// The view covers the whole server. In a database apart, it is nothing that Tine must fork.
	config, err := pgx.ParseConfig(r.Plan.DatabaseURL())
	require.NoError(t, err)
	config.Database = "postgres"
	r.postgres, err = pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = r.postgres.Close(context.Background()) })
	_, err = r.postgres.Exec(t.Context(), "CREATE EXTENSION pg_stat_statements")
	require.NoError(t, err)
	return r
}

// roll runs one group of rollouts, checks their answers, and waits for reclaim. Main has no writers, whose work would go by the clock.
func (r rig) roll(t *testing.T) {
	r.Tine(t, strings.Fields(fmt.Sprintf(
		"bench --mount --rollouts %d --group %[1]d --think 0 --merge-every 0 --main-rate 0 --rows 10000 --files 1000 --objects 500", rollouts))...)
}

// metrics returns the counters of the nodes, the mount process and PostgreSQL, in Prometheus's text.
func (r rig) metrics(t *testing.T) string {
	const sums = `SELECT sum(calls), sum(calls) FILTER (WHERE query LIKE 'INSERT INTO tine.disks %'), sum(plans) FROM pg_stat_statements`
	var statements, notes, plans int64
	require.NoError(t, r.postgres.QueryRow(t.Context(), sums).Scan(&statements, &notes, &plans))
	return r.Metrics(t) + r.Tine(t, "mount-metrics", "--pid", fmt.Sprint(r.mountPID)) +
		fmt.Sprintf("postgres_statements %d\npostgres_notes %d\npostgres_plans %d\n", statements-notes, notes, plans)
}
