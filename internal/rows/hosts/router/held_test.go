package router

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestMonitoringAHundredNodesCountsAServerAsOftenAsMonitoringOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			h      held
			counts int64
			nodes  sync.WaitGroup
		)
		count := func(context.Context) (branch.Usage, error) {
			time.Sleep(500 * time.Millisecond)
			counts++
			return branch.Usage{Versions: counts}, nil
		}
		for node := range 100 {
			nodes.Go(func() {
				time.Sleep(time.Duration(node) * 100 * time.Millisecond)
				for range 10 {
					if _, err := h.rough(t.Context(), count, 1); err != nil {
						t.Error(err)
					}
					time.Sleep(10 * time.Second)
				}
			})
		}
		nodes.Wait()
		require.LessOrEqual(t, counts, int64(20), "for 1,000 questions")

		for range 2 {
			before := counts
			usage, err := h.fresh(t.Context(), count)
			require.NoError(t, err)
			require.Equal(t, before+1, usage.Versions)
		}
	})
}
