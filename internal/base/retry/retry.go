// Package retry repeats an operation that found the system busy.
package retry

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

const (
	firstPause = 2 * time.Millisecond
	longest    = 500 * time.Millisecond
)

// WhileBusy calls try until it returns anything but ErrBusy, or ctx ends. The
// pauses between calls are random, and grow.
func WhileBusy[T any](ctx context.Context, try func() (T, error)) (T, error) {
	for pause := firstPause; ; pause = min(2*pause, longest) {
		result, err := try()
		if !errors.Is(err, branch.ErrBusy) {
			return result, err
		}
		if !Sleep(ctx, pause/2+rand.N(pause/2)) {
			return result, err
		}
	}
}

// Sleep waits between attempts, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
