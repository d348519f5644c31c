package managed_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A dry run, a diff and a refused merge each copy a fork's rows to main's server.
func TestNoForksRowsReachDumpsOrStreams(t *testing.T) {
	a := newArea(t, `CREATE TABLE t (id int PRIMARY KEY, v text)`)
	fork := shared.Fork(t, "main")
	a.sql(fork, `INSERT INTO t VALUES (1, 'unmerged'); CREATE TABLE own (v text); INSERT INTO own VALUES ('unmerged')`)
	url := shared.Plan.DatabaseURL()
	_, err := query(t.Context(), url, `SELECT pg_create_logical_replication_slot('watcher', 'test_decoding')`)
	require.NoError(t, err)

	a.sql(a.main, `INSERT INTO t VALUES (1, 'published')`)
	_, err = shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, DryRun: true})
	require.NoError(t, err)
	_, err = shared.Client.Diff(t.Context(), api.DiffRequest{Branch: "main", Against: fork.Name})
	require.NoError(t, err)
	require.False(t, shared.Merge(t, fork.Name).Landed)
	mirror, err := a.direct(`SELECT 'tine_rows.v' || id FROM tine.tables WHERE relation = 't'::regclass`)
	require.NoError(t, err)
	copied, err := a.direct(`SELECT c2 FROM ` + mirror)
	require.NoError(t, err)
	require.Equal(t, "unmerged", copied)

	stream, err := query(t.Context(), url, `SELECT data FROM pg_logical_slot_get_changes('watcher', NULL, NULL, 'include-rewrites', 'on');
		SELECT pg_drop_replication_slot('watcher')`)
	require.NoError(t, err)
	dump, err := exec.CommandContext(t.Context(), "pg_dump", url).Output()
	require.NoError(t, err)
	for _, text := range []string{stream, string(dump)} {
		require.True(t, strings.Contains(text, "published"))
		require.False(t, strings.Contains(text, "unmerged"))
	}

	// The dump restores, and one statement makes the copy plain.
	name := unique("copy")
	_, err = query(t.Context(), url, "CREATE DATABASE "+name)
	require.NoError(t, err)
	url = strings.Replace(shared.Plan.Databases()[0].SuperuserURL(), "/app?", "/"+name+"?", 1)
	restore := exec.CommandContext(t.Context(), "psql", "-Xq", "-v", "ON_ERROR_STOP=1", url)
	restore.Stdin = strings.NewReader(strings.Replace(string(dump), "SET transaction_timeout", "-- which an older server lacks", 1))
	said, err := restore.CombinedOutput()
	require.NoError(t, err, string(said))
	shared.Tine(t, "abandon", "--database", url, "--discard-branches")
	left, err := query(t.Context(), url, a.within(`UPDATE t SET v = v || '!' RETURNING v;`+leftovers))
	require.NoError(t, err)
	require.Equal(t, "published!", left)
}

// A failover empties the mirror, before the merge and then in the middle of it.
func TestAMergeOutlivesItsMirror(t *testing.T) {
	for _, during := range []bool{false, true} {
		primary := shared.Primary(t, 2)
		m := prepareMerge(t)
		_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: m.request.Branch, DryRun: true})
		require.NoError(t, err)
		if during {
			landed, _ := m.begin(shared.Arm(t, "merge.gathered", "9s")) // longer than the failover
			shared.Down(t, primary)
			require.True(t, <-landed) // a repeat of the call any sooner would fill the mirror again
		} else {
			shared.Down(t, primary)
		}
		m.requireLandsOnce()
		shared.Up(t, primary)
	}
}
