package rewrite

import (
	"strconv"
	"testing"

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
