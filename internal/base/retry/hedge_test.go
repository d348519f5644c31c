package retry

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedge(t *testing.T) {
	refused := errors.New("refused")
	// Each letter is one asking, which answers, fails, hangs, or is slow.
	for askings, want := range map[string]struct {
		seconds float64
		err     error
	}{"a": {0, nil}, "f": {0, refused}, "hha": {6, nil}, "sf": {4, nil}, "hffh": {11, context.DeadlineExceeded}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 11*time.Second)
			defer cancel()
			var asked atomic.Int32
			began := time.Now()
			_, err := Hedge(ctx, 3*time.Second, func(ctx context.Context) (bool, error) {
				switch askings[asked.Add(1)-1] {
				case 'f':
					return false, refused
				case 'h':
					<-ctx.Done()
				case 's':
					time.Sleep(4 * time.Second)
				}
				return true, ctx.Err()
			})
			require.Equal(t, want.err, err, askings)
			require.Equal(t, want.seconds, time.Since(began).Seconds(), askings)
			require.EqualValues(t, len(askings), asked.Load(), askings)
		})
	}
}
