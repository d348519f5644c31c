package share

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
)

// A Batch does the work of many callers in one go. A caller begins it at once if a lane is free, and otherwise joins all
// who queue meanwhile. So a lone caller waits for nobody, and the round trips of a crowd do not grow with its size.
type Batch[T any] struct {
	Lanes, Most int
	// Linger, if set, says how long a free lane should wait for a crowd that is known to be on its way.
	Linger func() time.Duration
	// Work begins after each item has been given. Its context ends once all their callers have left.
	Work func(ctx context.Context, items []T) error

	mu      sync.Mutex
	queue   []*request[T]
	running int
}

type request[T any] struct {
	ctx  context.Context
	item T
	done chan error
}

// Do returns the error of the work that took the item. If ctx ends first, that may still be using it.
func (b *Batch[T]) Do(ctx context.Context, item T) error {
	r := &request[T]{ctx, item, make(chan error, 1)}
	b.mu.Lock()
	b.queue = append(b.queue, r)
	if b.running < b.Lanes {
		b.running++
		go b.lane() //nolint:contextcheck // it serves other callers too
	}
	b.mu.Unlock()
	select {
	case err := <-r.done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (b *Batch[T]) lane() {
	if b.Linger != nil {
		time.Sleep(b.Linger())
	}
	for taken := b.take(); taken != nil; taken = b.take() {
		b.run(taken)
	}
}

// take frees the lane if nobody waits.
func (b *Batch[T]) take() (taken []*request[T]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; len(b.queue) > 0 && len(taken) < b.Most; b.queue = b.queue[1:] {
		if b.queue[0].ctx.Err() == nil {
			taken = append(taken, b.queue[0])
		}
	}
	if taken == nil {
		b.running--
	}
	return taken
}

func (b *Batch[T]) run(taken []*request[T]) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var left atomic.Int64
	items := make([]T, len(taken))
	for i, r := range taken {
		items[i] = r.item
		defer context.AfterFunc(r.ctx, func() {
			if left.Add(1) == int64(len(taken)) {
				cancel()
			}
		})()
	}
	err := mishap.Contain(func() error { return b.Work(ctx, items) })
	for _, r := range taken {
		r.done <- err
	}
}
