// Package share lets many callers rely on one piece of work.
package share

import (
	"context"
	"sync"
	"sync/atomic"
)

// A Round runs for one caller at a time, and serves all who came before it began. So a burst
// of callers costs two rounds. A round that fails serves nobody else. The zero value is ready.
type Round struct {
	init  sync.Once
	turn  chan struct{}
	begun atomic.Uint64
	ended uint64 // the last round that succeeded; guarded by turn
}

// Do returns once work that began after the call has succeeded, or its own has failed.
func (r *Round) Do(ctx context.Context, work func(context.Context) error) error {
	r.init.Do(func() { r.turn = make(chan struct{}, 1) })
	before := r.begun.Load()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if r.ended > before {
		return nil
	}
	number := r.begun.Add(1)
	err := work(ctx)
	if err == nil {
		r.ended = number
	}
	return err
}
