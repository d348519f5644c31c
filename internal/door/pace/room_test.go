package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func TestTheRoomBoundsWorkAndLetsEveryoneIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			p            Pacer
			inside, most atomic.Int64
			requests     sync.WaitGroup
		)
		request := func(ctx context.Context, id branch.ID, takes time.Duration) (waited time.Duration, err error) {
			began := time.Now()
			leave, err := p.Enter(ctx, id)
			if err != nil {
				return 0, err
			}
			defer leave()
			waited = time.Since(began)
			if inside.Add(1) > seats {
				most.Add(1)
			}
			time.Sleep(takes)
			inside.Add(-1)
			return waited, nil
		}
		for range 100 * seats {
			requests.Go(func() { _, _ = request(t.Context(), 2, 10*time.Millisecond) })
		}
		synctest.Wait()
		waited, err := request(t.Context(), 3, 0)
		require.NoError(t, err)
		require.LessOrEqual(t, waited, 10*time.Millisecond, "a crowd keeps no other branch waiting")
		brief, cancel := context.WithTimeout(t.Context(), 15*time.Millisecond)
		defer cancel()
		_, err = request(brief, 2, 0)
		require.ErrorIs(t, err, branch.ErrBusy)
		requests.Wait()
		require.Zero(t, most.Load())
		require.Empty(t, p.room.present)
		require.Equal(t, [2]int{}, p.room.seated)

		for i := range seats {
			requests.Go(func() { _, _ = request(t.Context(), branch.ID(2+i), time.Hour) })
		}
		synctest.Wait()
		waited, err = request(t.Context(), branch.Main, 0)
		require.NoError(t, err)
		require.LessOrEqual(t, waited, 2*sitting, "requests that are stuck give up their seats")
		requests.Wait()
	})
}
