package cells

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

// eagerHistory returns one on a cluster of its own, whose reclaim is quick.
func eagerHistory(t *testing.T) *history {
	c := cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Env: []string{"TINE_WAIT_reclaim=50ms"}, Flags: []string{"--postgres-set", "fsync=off"}})
	return &history{Cluster: c, t: t, main: c.Branch(t, "main"), reclaims: true}
}

// landAndForget merges a fork's work so that it can be reverted, and leaves nothing else that holds a cut.
func (h *history) landAndForget(work func(client.Branch)) uint64 {
	fork := h.Fork(h.t, "main")
	work(fork)
	reply, err := h.Client.Merge(h.t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(keepSeconds)})
	require.NoError(h.t, err)
	require.True(h.t, reply.Landed, "%s", reply.Conflicts)
	require.NoError(h.t, h.Client.Discard(h.t.Context(), api.DiscardRequest{Branches: []string{fork.Name}}))
	return reply.ID
}

func (h *history) undo(merge uint64) api.MergeReply {
	reply, err := h.Client.Revert(h.t.Context(), api.RevertRequest{Merge: merge, KeepSeconds: new(0.0)})
	require.NoError(h.t, err)
	return reply
}

func TestHistoryLevelsOffUnderMergesThatCanBeReverted(t *testing.T) {
	t.Parallel()
	const busy, merges = 20, 12
	h, ctx := eagerHistory(t), t.Context()
	h.run(h.main, `CREATE TABLE t (k int PRIMARY KEY, v text)`)
	set := func(b client.Branch, key int, value string) {
		h.run(b, fmt.Sprintf(`INSERT INTO t VALUES (%d, '%s') ON CONFLICT (k) DO UPDATE SET v = excluded.v`, key, value))
		require.NoError(t, client.OpenFiles(b.Doors, b.Credentials).WriteFile(ctx, fmt.Sprint(key), []byte(value), 0o644))
		_, err := cluster.S3(b).PutObject(ctx, &s3.PutObjectInput{Bucket: &b.Doors.Bucket, Key: new(fmt.Sprint(key)), Body: strings.NewReader(value)})
		require.NoError(t, err)
	}
	var ids []uint64
	for n := range merges {
		set(h.main, busy+n, "old")
		ids = append(ids, h.landAndForget(func(fork client.Branch) { set(fork, busy+n, "merged") }))
		for key := range busy {
			set(h.main, key, fmt.Sprint(n))
		}
	}
	set(h.main, busy, "later")
	h.AwaitReclaim(t)
	h.AwaitPruning(t)
	status, err := h.Client.Status(ctx)
	require.NoError(t, err)
	for _, store := range status.Stores {
		require.Empty(t, store.Error)
		most := 2 * merges // and not busy times that
		if store.Store == branch.Rows {
			most = 2*busy + 3*merges + 1 // each key's insertion and last write; a merged row's insertion, old values and origin
		}
		t.Log(store.Store, store.Held)
		require.LessOrEqual(t, store.Held.Versions, int64(most), store.Store)
	}

	require.Len(t, h.undo(ids[0]).Conflicts, 3)
	for n, id := range slices.Backward(ids[1:]) {
		require.Equal(t, map[api.Store]int{branch.Rows: 1, branch.Files: 1, branch.Objects: 1}, h.undo(id).Counts)
		contents, err := client.OpenFiles(h.main.Doors, h.main.Credentials).ReadFile(ctx, fmt.Sprint(busy+n+1))
		require.NoError(t, err)
		require.Equal(t, "old", string(contents))
	}
	require.Equal(t, fmt.Sprint(merges-1), string(h.run(h.main, `SELECT count(*) FROM t WHERE v = 'old'`).Rows[0][0]))
}

// Each merge deletes a child, which its revert brings back. Main then writes the parents, and reclaim takes what it can.
func TestARevertStillKnowsItsRowsParents(t *testing.T) {
	t.Parallel()
	const update, renew = `UPDATE %[1]s_parents SET name = name || '+'`, `DELETE FROM %[1]s_parents; INSERT INTO %[1]s_parents VALUES (1, 'a', 'first')`
	const byKey, byCode = `(parent) REFERENCES %[1]s_parents`, `(code) REFERENCES %[1]s_parents (code)`
	cases := map[string]struct {
		key, parent string
		later       []string
		conflict    string
	}{
		"updated":      {byKey, `1, 'a'`, []string{update, update, update}, ""},
		"loaded_again": {byKey, `1, 'a'`, []string{renew, renew}, ""},
		"replaced":     {byKey, `1, 'a'`, []string{update, update, renew, update, update}, "another row"},
		"replaced_too": {byKey, `1, 'a'`, []string{update, `DELETE FROM %[1]s_parents`, `INSERT INTO %[1]s_parents VALUES (1, 'a', 'second')`, update, update}, "another row"},
		"code_kept":    {byCode, `1, 'a'`, []string{update, update, update}, ""},
		"code_passed":  {byCode, `1, 'a'`, []string{update, `UPDATE %[1]s_parents SET code = 'b'`, `INSERT INTO %[1]s_parents VALUES (2, 'a', 'second')`, update}, "another row"},
		"orphan":       {byKey + ` NOT VALID`, `2, 'b'`, []string{update, update}, ""},
		"no_orphan":    {byKey + ` NOT VALID`, `1, 'a'`, []string{update, update, `DELETE FROM %[1]s_parents`}, "without its row"},
	}
	h, ids := eagerHistory(t), map[string]uint64{}
	for name, c := range cases {
		h.run(h.main, fmt.Sprintf(`CREATE TABLE %[1]s_parents (id int PRIMARY KEY, code text UNIQUE, name text); INSERT INTO %[1]s_parents VALUES (1, 'a', 'first');
			CREATE TABLE %[1]s (id int PRIMARY KEY, parent int, code text); INSERT INTO %[1]s VALUES (1, `+c.parent+`); ALTER TABLE %[1]s ADD FOREIGN KEY `+c.key, name))
	}
	for name, c := range cases {
		ids[name] = h.landAndForget(func(fork client.Branch) { h.run(fork, `DELETE FROM `+name) })
		for _, statement := range c.later {
			h.run(h.main, fmt.Sprintf(statement, name))
		}
	}
	h.AwaitReclaim(t)
	h.AwaitPruning(t)
	for name, c := range cases {
		if reply := h.undo(ids[name]); c.conflict == "" {
			require.True(t, reply.Landed, "%s: %s", name, reply.Conflicts)
		} else {
			require.Len(t, reply.Conflicts, 1, name)
			require.Contains(t, reply.Conflicts[0].Detail, c.conflict, name)
		}
	}
}
