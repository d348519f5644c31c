package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/retry"
)

// Another node may say that it has the store from the instant at which that returns.
func TestANodeSeesAStoreReturnBeforeItWouldStandAside(t *testing.T) {
	for _, paused := range []bool{false, true} {
		for outage := 12 * time.Second; outage < 18*time.Second; outage += 130 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				var lost atomic.Bool
				back := time.Now().Add(outage)
				go watchStore(t.Context(), func(ctx context.Context) error {
					if left := time.Until(back); left <= 0 || paused && retry.Sleep(ctx, left) {
						return nil
					}
					return errors.New("no answer")
				}, &lost)
				time.Sleep(outage - time.Millisecond)
				require.True(t, lost.Load())
				time.Sleep(worseFor / 2)
				require.False(t, lost.Load(), "after an outage of %v", outage)
			})
		}
	}
}
