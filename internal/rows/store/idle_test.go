package rowstore

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/land"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// interruptedMerge returns a plan whose staging calls a function between two statements of its transaction.
func (w *world) interruptedMerge(between func(*branch.Merge)) *branch.Merge {
	a := w.fork(main)
	w.put(a, "orders", "2, 1, 1")
	plan := w.plan(a, main)
	var once sync.Once
	w.lander.CatalogAt = func(ctx context.Context, layers lineage.Layers) (*schema.Catalog, error) {
		if w.lander.Pool.Stat().AcquiredConns() > 0 && layers.IsMainNow() {
			once.Do(func() { between(plan) })
		}
		return w.catalogAt(ctx, layers)
	}
	return plan
}

func TestASlowMergeOutlastsTheIdleTimeout(t *testing.T) {
	t.Parallel()
	timeout, err := time.ParseDuration(settings["idle_in_transaction_session_timeout"])
	require.NoError(t, err)
	w, stalled := newWorld(t, shop), false
	w.run(w.interruptedMerge(func(*branch.Merge) {
		time.Sleep(timeout + time.Second)
		stalled = true
	}))
	require.True(t, stalled)
	require.Equal(t, "(1,1,5) (2,1,1)", w.rows(main, "orders"))
}

func TestAMergeYieldsIfAllTheConnectionsThatItNeedsWaitForIt(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	w := newWorld(t, shop)
	waited := make(chan error, w.admin.Stat().MaxConns())
	_, err := w.Stage(ctx, w.interruptedMerge(func(plan *branch.Merge) {
		for range cap(waited) {
			conn, err := w.admin.Acquire(ctx)
			require.NoError(t, err)
			go func() {
				defer conn.Release()
				_, err := conn.Exec(ctx, `SELECT pg_advisory_xact_lock($1, $2)`, land.TagClass, land.Tag(plan.ID))
				waited <- err
			}()
		}
	}))
	require.ErrorIs(t, err, branch.ErrUnavailable)
	for range cap(waited) {
		require.NoError(t, <-waited, "waiting for the merge's lock")
	}
	require.Equal(t, "(1,1,5)", w.rows(main, "orders"))
}
