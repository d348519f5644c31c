package filecache

import (
	"context"
	"sync"
	"time"
)

// flightWait bounds the wait for another branch's question, which a door may be pacing.
const flightWait = 100 * time.Millisecond

// flights keeps a process's caches from asking a door for the same thing at once, as
// siblings would. Only the answer is shared, through a cache: a failure may be one branch's own.
type flights[Key comparable] struct {
	mu     sync.Mutex
	flying map[Key]chan struct{}
}

// join returns land, which the caller must call once it has cached the answer; or else wait, if another is asking.
func (f *flights[Key]) join(ctx context.Context, key Key) (land, wait func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if landed, flying := f.flying[key]; flying {
		return nil, func() {
			select {
			case <-landed:
			case <-time.After(flightWait):
			case <-ctx.Done():
			}
		}
	}
	if f.flying == nil {
		f.flying = map[Key]chan struct{}{}
	}
	landed := make(chan struct{})
	f.flying[key] = landed
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.flying, key)
		close(landed)
	}, nil
}
