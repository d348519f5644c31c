package share

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestABatchTakesAllWhoQueuedAndEndsWhenAllHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		finish := make(chan struct{})
		b := Batch[int]{Lanes: 1, Most: 8, Work: func(ctx context.Context, items []int) error {
			sizes = append(sizes, len(items))
			select {
			case <-finish:
			case <-ctx.Done():
			}
			return nil
		}}
		var callers sync.WaitGroup
		call := func(ctx context.Context, want error) {
			callers.Go(func() { require.Equal(t, want, b.Do(ctx, 0)) })
			synctest.Wait()
		}
		hasty, leave := context.WithCancel(t.Context())
		call(hasty, context.Canceled)
		call(hasty, context.Canceled)
		for range 10 {
			call(t.Context(), nil)
		}
		leave()
		synctest.Wait()
		close(finish)
		callers.Wait()
		require.Equal(t, []int{1, 8, 2}, sizes)
	})
}
