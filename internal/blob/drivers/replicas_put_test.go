package drivers

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
)

// cutOff is a stand-in that never answers a request from a partition, as TCP may not for long after it has healed.
type cutOff struct {
	standin
	healed *atomic.Bool
}

func (c cutOff) PutAll(ctx context.Context, _ []Piece) error {
	if !c.healed.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestAPutDoesNotShareTheFateOfARequestFromAPartition(t *testing.T) {
	for _, partition := range []time.Duration{5 * time.Second, CallTimeout - writeHedge/2} {
		synctest.Test(t, func(t *testing.T) {
			set, err := OpenStandins("s3", "secret", []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"})
			require.NoError(t, err)
			defer time.Sleep(3 * CallTimeout) // for the couriers to leave
			defer set.Close()
			var healed atomic.Bool
			for _, m := range set.members {
				m.standin = cutOff{m.standin, &healed}
			}
			put := func(id blob.ID, patience time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				return set.Put(ctx, id, []byte("small"))
			}
			require.Error(t, put("11a2faf35097e56afcab93b878c2-1-1-y", partition))
			healed.Store(true)
			require.NoError(t, put("11a2faf35097e56afcab93b878c3-1-1-y", 2*writeHedge))
		})
	}
}

// answering is a stand-in that has no blobs, and says so or fails.
type answering struct {
	standin
	with error
}

func (a answering) Get(context.Context, blob.ID, int64, int64) ([]byte, error) { return nil, a.with }

func TestANodeIsNotCutOffWhileItReachesMostStandins(t *testing.T) {
	for down, cutOff := range []bool{false, false, false, true} {
		set, err := OpenStandins("s3", "secret", []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"})
		require.NoError(t, err)
		for i, m := range set.members {
			m.standin = answering{m.standin, map[bool]error{true: context.DeadlineExceeded, false: blob.ErrMissing}[i < down]}
		}
		require.Equal(t, cutOff, set.Probe(t.Context()) != nil, "with %d of five down", down)
		set.Close()
	}
}
