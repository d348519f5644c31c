package rewrite

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestAColdRewriterPreparesItsServerOnce(t *testing.T) {
	t.Parallel()
	const sessions = 32
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY)`, Options{})
	together := func(step func() error) {
		var all errgroup.Group
		for range sessions {
			all.Go(step)
		}
		require.NoError(t, all.Wait())
	}
	before := w.store.Pool().Stat().AcquireCount()
	together(func() error { return w.rewriter.runtime.Install(t.Context()) })
	require.Less(t, w.store.Pool().Stat().AcquireCount()-before, int64(sessions/2)) // the store's own rounds take a few

	together(func() error { return w.rewriter.settleBaseline(t.Context()) })
	require.NotEmpty(t, w.rewriter.Baseline())
	logins, err := strconv.Atoi(w.main.must(`SELECT sessions FROM pg_stat_database WHERE datname = current_database()`))
	require.NoError(t, err)
	require.Less(t, logins, sessions)
}

func TestTheBranchRoleIsInstalledBesideAnothersGrant(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY)`, Options{})
	w.main.must(`BEGIN`)
	w.main.must(`GRANT CONNECT ON DATABASE ` + w.main.must(`SELECT quote_ident(current_database())`) + ` TO pg_monitor`)
	installed := make(chan error, 1)
	go func() { installed <- w.rewriter.runtime.Install(t.Context()) }()
	for w.main.must(`SELECT count(*) FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid)) AND locktype = 'transactionid'`) == "0" {
		require.Empty(t, installed, "the installation did not meet the grant")
		time.Sleep(time.Millisecond)
	}
	w.main.must(`COMMIT`)
	require.NoError(t, <-installed)
}
