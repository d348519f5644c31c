package filecache

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSiblingsDoNotAllAskOnceTheFirstIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f flights[string]
		var cached atomic.Bool
		var asked atomic.Int64
		var siblings sync.WaitGroup
		land, _ := f.join(t.Context(), "chunk", nil)
		defer land()
		for range 32 {
			siblings.Go(func() {
				_, wait := f.join(t.Context(), "chunk", cached.Load)
				wait()
				if !cached.Load() {
					asked.Add(1)
					time.Sleep(flightWait / 2)
					cached.Store(true)
				}
			})
		}
		siblings.Wait()
		require.EqualValues(t, 1, asked.Load())
	})
}
