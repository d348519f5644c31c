// Package upgrade_test opens what each release stored. To add a release:
//
//	TINE_POSTGRES_BIN=/usr/lib/postgresql/15/bin go test ./test/upgrade -record VERSION
package upgrade_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func TestEarlierReleasesOpenWhole(t *testing.T) {
	if *release != "" {
		record(t, "testdata/"+*release+".tar.xz", "testdata/"+*release+".txt")
	}
	archives, err := filepath.Glob("testdata/*.tar.xz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		name := strings.TrimSuffix(archive, ".tar.xz")
		t.Run(filepath.Base(name), func(t *testing.T) {
			shown, err := os.ReadFile(name + ".txt")
			require.NoError(t, err)
			c := cluster.Start(t, cluster.Options{Archive: archive, Env: []string{"TINE_POSTGRES_BIN="}})
			require.Equal(t, string(shown), show(t, c))
			if filepath.Base(name) >= "0.4.0" {
				heedLeftOut(t, c, filepath.Base(name))
			}
			if filepath.Base(name) == "0.4.0" {
				revertOldMigration(t, c)
			}
			carryOn(t, c)
		})
	}
}

// heedLeftOut checks that no merge overwrites what one from before the upgrade left out, and that others go on as before.
func heedLeftOut(t *testing.T, c *cluster.Cluster, release string) {
	main, stale := c.Branch(t, "main"), c.Branch(t, "stale")
	contests := func(from, into string, items int) (choices []api.Choice) {
		reply, err := c.Client.Merge(t.Context(), api.MergeRequest{Branch: from, Into: into, DryRun: true})
		require.NoError(t, err)
		stores := map[api.Store]int{}
		for _, conflict := range reply.Conflicts {
			if conflict.Table == "prices" || strings.HasPrefix(conflict.Key, "price-") {
				stores[conflict.Store]++
			}
			choices = append(choices, api.Choice{Conflict: conflict.ID, Take: "ours"})
		}
		want := map[api.Store]int{"rows": items, "files": items, "objects": items}
		if from == "undone" && release >= "0.6.0" { // a file that was given back is then known to be as it was, and main's stays
			delete(want, "files")
			require.Zero(t, reply.Counts["files"])
		}
		require.Equal(t, want, stores, "%s into %s", from, into)
		return choices
	}
	if release < "0.7.0" { // since when no branch reverts main's work
		contests("undone", "main", 2)
	}

	fresh := c.Fork(t, "main")
	price(t, main, "declined", "later")
	price(t, main, "calm", "later")
	contests("main", "declined", 1)
	merge(t, c, "main", stale.Name)
	for _, item := range []string{"own", "merged", "calm"} {
		price(t, stale, item, "stale")
	}
	contests(stale.Name, fresh.Name, 2)
	land(t, c, api.MergeRequest{Branch: stale.Name, Choices: contests(stale.Name, "main", 2)})

	merge(t, c, "main", fresh.Name)
	price(t, fresh, "merged", "fresh")
	merge(t, c, fresh.Name, "main")
	require.Equal(t, []string{"later", "stale", "fresh", "stale"}, texts(t, cluster.SQL(t, main), `SELECT price FROM prices ORDER BY item = 'declined' DESC, item`))
}

// revertOldMigration checks that only a choice reverts a change to the schema whose grants were not noted, and that those then stay.
func revertOldMigration(t *testing.T, c *cluster.Cluster) {
	log, err := c.Client.Log(t.Context(), api.LogRequest{Labels: map[string]string{"kind": "migration"}})
	require.NoError(t, err)
	require.Len(t, log.Merges, 1)
	main, request := cluster.SQL(t, c.Branch(t, "main")), api.RevertRequest{Merge: log.Merges[0].ID}
	const state = `SELECT concat(to_regclass('coupons') IS NOT NULL, has_table_privilege('public', 'log', 'SELECT'))`

	reply, err := c.Client.Revert(t.Context(), request)
	require.NoError(t, err)
	require.False(t, reply.Landed)
	require.Len(t, reply.Conflicts, 1)
	require.Contains(t, reply.Conflicts[0].Detail, "did not note its grants")
	require.Equal(t, []string{"tt"}, texts(t, main, state))

	request.Choices = []api.Choice{{Conflict: reply.Conflicts[0].ID, Take: "ours"}}
	reply, err = c.Client.Revert(t.Context(), request)
	require.NoError(t, err)
	require.True(t, reply.Landed, "%+v", reply.Conflicts)
	require.Equal(t, []string{"ft"}, texts(t, main, state))
}

// carryOn writes, forks, merges and reclaims the old branches.
func carryOn(t *testing.T, c *cluster.Cluster) {
	ctx, main := t.Context(), c.Branch(t, "main")
	change(t, c.Branch(t, "second"), 8)
	merge(t, c, "second", "main") // main must remember that it has had what "prepared" wrote
	forks, err := c.Client.Branches(ctx, api.ForkRequest{From: "orphan"})
	require.NoError(t, err)
	change(t, forks[0], 10)
	merge(t, c, forks[0].Name, "main")
	run(t, c.Branch(t, "migrated"), `INSERT INTO parcels (size) VALUES ('small'); ALTER TABLE parcels ADD COLUMN weight int DEFAULT 3`)
	merge(t, c, "migrated", "main")
	change(t, main, 11)
	stores := map[api.Store]int{}
	for _, conflict := range c.Merge(t, "loser").Conflicts {
		stores[conflict.Store]++
	}
	require.Equal(t, map[api.Store]int{"rows": 2, "files": 1, "objects": 1}, stores)

	branches, err := c.Client.ListAll(ctx, nil)
	require.NoError(t, err)
	for _, b := range branches {
		if b.Name != "main" {
			require.NoError(t, c.Client.Discard(ctx, api.DiscardRequest{Branches: []string{b.Name}}))
		}
	}
	c.AwaitReclaim(t)
	last := c.Fork(t, "main")
	conn := cluster.SQL(t, last)
	require.Equal(t, []string{"1", "2", "3", "4", "5", "6", "7", "8", "10", "11"}, texts(t, conn, `SELECT id::text FROM users u WHERE changes = 1 ORDER BY u.id`))
	require.Equal(t, []string{"(1,small,3)", "(2,small,3)"}, texts(t, conn, `SELECT p::text FROM parcels p ORDER BY 1`))
	require.Equal(t, []string{"rush"}, texts(t, conn, `SELECT note FROM orders WHERE id = 9`))
	files := client.OpenFiles(last.Doors, last.Credentials)
	for path, size := range map[string]int{"src/moved/large": 3_600_000, "linked": 3_600_000, "note5": len("gone")} {
		data, err := files.ReadFile(ctx, path)
		require.NoError(t, err)
		require.Len(t, data, size, path)
	}
}
