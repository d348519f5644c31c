package rowstore

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestHeldMerges(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), newServer(t)
	server.Shutdown()
	server.Settings["max_prepared_transactions"] = "0"
	server.start(t)
	w := worldAt(t, server.URL(), shop)
	other := open(t, w.address)
	stage := func(order string) (branch.MergeID, uint64) {
		a := w.fork(main)
		w.put(a, "orders", order)
		plan := w.plan(a, main)
		staging, err := w.Stage(ctx, plan)
		require.NoError(t, err)
		require.True(t, staging.Written.Held)
		return plan.ID, staging.Written.Xid
	}
	settle := func(s *Store, id branch.MergeID, xid uint64) bool {
		landed, err := s.Settle(ctx, id, xid, id)
		require.NoError(t, err)
		return landed
	}

	// The coordinator commits, and every node hears so.
	id, xid := stage("2, 1, 1")
	staged, err := other.Staged(ctx)
	require.NoError(t, err)
	require.Equal(t, []branch.MergeID{id}, staged)
	require.Equal(t, "(1,1,5)", w.rows(main, "orders"))
	require.True(t, settle(w.Store, id, xid))
	require.True(t, settle(other, id, xid))
	require.True(t, settle(w.Store, id, xid))

	// Another node asks first, and then the coordinator cannot commit.
	id, xid = stage("3, 1, 1")
	require.False(t, settle(other, id, xid))
	require.False(t, settle(w.Store, id, xid))
	require.Equal(t, []string{"1"}, w.query(`SELECT count(*)::text FROM tine.outcomes`), "the first merge has finished")

	// Another node frees the locks.
	id, _ = stage("3, 1, 1")
	require.NoError(t, other.Abort(ctx, id))
	w.sql(`BEGIN; LOCK orders; COMMIT`)
	require.Equal(t, "(1,1,5) (2,1,1)", w.rows(main, "orders"))

	// Nobody cuts short a commit that waits for its standby.
	id, xid = stage("4, 1, 1")
	standbys := func(names string) {
		w.sql(`ALTER SYSTEM SET synchronous_standby_names = '` + names + `'`)
		w.sql(`SELECT pg_reload_conf()`)
	}
	briefly := func(commit func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return commit(ctx)
	}
	standbys("absent")
	w.awaitStandbyRule()
	for _, s := range []*Store{w.Store, other} {
		require.Error(t, briefly(func(ctx context.Context) error { _, err := s.Settle(ctx, id, xid, id); return err }))
	}
	require.Equal(t, []string{"2"}, w.query(`SELECT count(*)::text FROM orders`))
	standbys("")
	require.True(t, settle(other, id, xid))

	// A server that never heard of the transaction gives its id to another, which commits.
	server.Shutdown()
	require.NoError(t, exec.Command("cp", "-a", server.Dir, server.Dir+".standby").Run())
	reopen := func() {
		server.start(t)
		w.conn, w.Store = connect(t, w.address), open(t, w.address)
	}
	reopen()
	id, xid = stage("5, 1, 1")
	server.Crash()
	require.NoError(t, os.RemoveAll(server.Dir))
	require.NoError(t, os.Rename(server.Dir+".standby", server.Dir))
	reopen()
	for w.query(`SELECT (pg_current_xact_id()::text::int8 < $1)::text`, xid)[0] == "true" {
		continue
	}
	require.Equal(t, []string{"committed"}, w.query(`SELECT pg_xact_status($1::int8::text::xid8)`, xid))
	require.False(t, settle(w.Store, id, xid))
}
