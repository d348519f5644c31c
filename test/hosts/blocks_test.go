package hosts_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// Opening a mirror visits the blocks of every sequence, and the pull may be dropping some.
func TestAMirrorOpensWhileItsHostForgetsASequence(t *testing.T) {
	ctx, c := t.Context(), cluster.Start(t, cluster.Options{Nodes: 1, RowHosts: 1, Faults: true, Flags: quick})
	main, url := newSite(t, c, `CREATE TABLE keyed (id serial PRIMARY KEY)`), c.Plan.Databases()[1].URL()
	main.fork("host1").exec(`INSERT INTO keyed DEFAULT VALUES`)
	begin := func() pgx.Tx {
		conn, err := pgx.Connect(ctx, url)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close(ctx) })
		tx, err := conn.Begin(ctx)
		require.NoError(t, err)
		return tx
	}
	pull, mirror := begin(), begin()
	await(t, "the blocks to be out of use", func() bool {
		tag, err := pull.Exec(ctx, `SELECT tine.forget_sequences(ARRAY(SELECT sequence FROM tine.blocks WHERE sequence <> 0)); SELECT FROM tine.blocks WHERE sequence <> 0`)
		require.NoError(t, err)
		return tag.RowsAffected() == 0
	})
	opened := make(chan error, 1)
	go func() {
		_, err := mirror.Exec(ctx, `SELECT tine.open_mirror(1000000)`)
		opened <- err
	}()
	await(t, "the mirror to wait", func() bool {
		return len(opened) > 0 || ask(t, url, `SELECT count(*)::text FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'open_mirror'`) == "1"
	})
	require.NoError(t, pull.Commit(ctx))
	require.NoError(t, <-opened)
}

// A host's block may be older than a fork. One that took a key from it would leave main's sequence, and then draw the same keys as others.
func TestAForksFirstInsertRenewsAnOldBlock(t *testing.T) {
	const insert = `INSERT INTO keyed (note) VALUES ('new') RETURNING id`
	main := newSite(t, shared, `CREATE TABLE keyed (id bigserial PRIMARY KEY, note text)`)
	var keys []int64
	draw := func(s *site) {
		conn, err := s.connect(t.Context())
		require.NoError(t, err)
		defer func() { _ = conn.Close(t.Context()) }()
		for range 3 {
			var key int64
			require.NoError(t, conn.QueryRow(t.Context(), insert).Scan(&key))
			require.NotContains(t, keys, key)
			keys = append(keys, key)
		}
	}
	for range 3 {
		draw(main)
		first, second := main.fork("host1"), main.fork("host1")
		draw(first)
		draw(second)
	}
}
