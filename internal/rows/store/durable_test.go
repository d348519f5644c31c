package rowstore

import (
	"context"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// ownServer is a server that a test may stop or reconfigure.
type ownServer struct {
	*postgres.Server
	postgres.Config
}

func newServer(t *testing.T) *ownServer {
	config, err := postgrestest.Config(filepath.Join(t.TempDir(), "postgres"))
	require.NoError(t, err)
	s := &ownServer{Config: config}
	s.start(t)
	t.Cleanup(func() { s.Crash() })
	return s
}

func (s *ownServer) start(t *testing.T) {
	var err error
	s.Server, err = postgres.Start(t.Context(), s.Config)
	require.NoError(t, err)
}

// awaitStandbyRule returns once a commit waits for a standby. A cut that merely runs out of time does not show that.
func (w *world) awaitStandbyRule() {
	for began := time.Now(); len(w.query(`SELECT '' FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)) == 0; {
		require.Less(w, time.Since(began), 2*time.Minute, "no commit waited for a standby")
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		_, _ = w.Cut(ctx)
		cancel()
	}
}

func TestUnreplicatedCommitsAreNotAcknowledged(t *testing.T) {
	t.Parallel()
	w := worldAt(t, newServer(t).URL(), shop+`ALTER ROLE CURRENT_USER SET synchronous_commit = off`)
	w.sql(`SET synchronous_commit = local`)
	a := w.fork(main)
	w.put(a, "orders", "2, 1, 1")
	plan := w.plan(a, main)
	_, err := w.Stage(t.Context(), plan)
	require.NoError(t, err)

	w.sql(`ALTER SYSTEM SET synchronous_standby_names = absent`)
	w.sql(`SELECT pg_reload_conf()`)
	cancelled := func(commit func() error) error {
		done := make(chan error, 1)
		go func() { done <- commit() }()
		for len(done) == 0 {
			w.sql(`SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
			time.Sleep(time.Millisecond)
		}
		return <-done
	}
	cut := func() error { _, err := w.Cut(t.Context()); return err }
	for err = nil; err == nil; { // until the setting has taken effect
		err = cancelled(cut)
	}
	require.ErrorIs(t, err, branch.ErrUnavailable)
	commit := func() error { return w.Commit(t.Context(), plan.ID) }
	require.ErrorIs(t, cancelled(commit), branch.ErrUnavailable)
	require.ErrorIs(t, cancelled(commit), branch.ErrUnavailable, "it is committed here, and still on no standby")
	require.ErrorIs(t, cancelled(func() error { return w.Fence(t.Context(), []branch.ID{a.Branch}) }), branch.ErrUnavailable)

	w.sql(`ALTER SYSTEM RESET synchronous_standby_names`)
	w.sql(`SELECT pg_reload_conf()`)
	require.NoError(t, commit())
	require.Equal(t, "(1,1,5) (2,1,1)", w.rows(main, "orders"))
}

func TestMergeThatIsGivenUpOnStaysHiddenUntilAStandbyHasIt(t *testing.T) {
	t.Parallel()
	w := worldAt(t, newServer(t).URL(), shop)
	a := w.fork(main)
	w.put(a, "orders", "2, 1, 1")
	plan := w.plan(a, main)
	_, err := w.Stage(t.Context(), plan)
	require.NoError(t, err)
	w.sql(`ALTER SYSTEM SET synchronous_standby_names = absent`)
	w.sql(`SELECT pg_reload_conf()`)
	briefly := func(commit func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return commit(ctx)
	}
	w.awaitStandbyRule()
	require.Error(t, briefly(func(ctx context.Context) error { return w.Commit(ctx, plan.ID) }))
	for range 20 {
		orders, err := ask.One[int](t.Context(), w.conn, `SELECT count(*) FROM orders`)
		require.NoError(t, err)
		require.Equal(t, 1, orders)
		time.Sleep(25 * time.Millisecond)
	}
}

func TestCrashAndRestore(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	w := worldAt(t, server.URL(), shop)
	a := w.fork(main)
	w.put(a, "orders", "2, 1, 1")
	plan := w.plan(a, main)
	_, err := w.Stage(t.Context(), plan)
	require.NoError(t, err)

	var latest atomic.Pointer[branch.RowCut]
	latest.Store(&plan.Layers[0].Rows)
	reopen := func() {
		server.start(t)
		w.conn = connect(t, w.address)
		w.Store, err = Open(t.Context(), Config{URL: w.address, Latest: func() branch.RowCut { return *latest.Load() }})
		require.NoError(t, err)
		t.Cleanup(w.Close)
	}
	server.Crash()
	backup := server.Dir + ".backup"
	require.NoError(t, exec.Command("cp", "-a", server.Dir, backup).Run())
	reopen()
	staged, err := w.Staged(t.Context())
	require.NoError(t, err)
	require.Equal(t, []branch.MergeID{plan.ID}, staged)
	require.NoError(t, w.Commit(t.Context(), plan.ID))
	require.NoError(t, w.Commit(t.Context(), plan.ID))
	require.Equal(t, "(1,1,5) (2,1,1)", w.rows(main, "orders"))
	latest.Store(&w.cut(main).Rows)

	server.Crash()
	require.NoError(t, os.RemoveAll(server.Dir))
	require.NoError(t, os.Rename(backup, server.Dir))
	reopen()
	for range 50 { // until the marker's id and transactions have been used again
		w.sql(`SELECT tine.cut(true), pg_current_xact_id()`)
	}
	_, err = w.Cut(t.Context())
	require.ErrorContains(t, err, "has been restored")
	_, err = pgx.ConnectConfig(t.Context(), w.Config())
	require.ErrorContains(t, err, "has been restored")
}

func TestAPromotionThatMayHaveLostCommitsIsRefused(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	w := worldAt(t, server.URL(), shop)
	a := w.fork(main)
	promote := func(settings map[string]string) error {
		require.NoError(t, os.WriteFile(filepath.Join(server.Dir, "data", "recovery.signal"), nil, 0o644))
		maps.Copy(server.Settings, settings)
		server.Settings["restore_command"], server.Settings["hot_standby"] = "cp ../later/pg_wal/%f %p", "off"
		server.start(t)
		w.conn, w.Store = connect(t, w.address), open(t, w.address)
		_, err := w.Cut(t.Context())
		return err
	}
	server.Crash()
	err := promote(nil)
	require.ErrorIs(t, err, branch.ErrUnavailable)
	require.ErrorContains(t, err, "no synchronous standby")
	_, err = pgx.ConnectConfig(t.Context(), w.Config())
	require.ErrorContains(t, err, "no synchronous standby")
	w.sql(`SELECT tine.accept_recovery()`)
	w.fork(a)

	w.sql(`UPDATE tine.timeline SET synchronous = true`)
	server.Crash()
	require.NoError(t, promote(nil))

	w.sql(`UPDATE tine.timeline SET synchronous = true`)
	server.Shutdown()
	data := filepath.Join(server.Dir, "data")
	require.NoError(t, exec.Command("cp", "-a", data, data+".backup").Run())
	server.start(t)
	w.conn = connect(t, w.address)
	w.sql(`SELECT pg_create_restore_point('early')`)
	server.Shutdown()
	require.NoError(t, errors.Join(os.Rename(data, filepath.Join(server.Dir, "later")), os.Rename(data+".backup", data)))
	require.ErrorContains(t, promote(map[string]string{"recovery_target_name": "early", "recovery_target_action": "promote"}), "an earlier point")
}
