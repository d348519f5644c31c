package filecache

import (
	"context"
	"sync"
	"time"
)

// A door may be pacing the branch that asks. So after each flightWait one more asks for itself, and after flightLimit all do.
// If all did at once, a store that is merely slow would get every sibling's question.
const (
	flightWait  = 200 * time.Millisecond
	flightLimit = 2 * time.Second
)

// flights keeps a process's caches from asking a door for the same thing at once, as
// siblings would. Only the answer is shared, through a cache: a failure may be one branch's own.
type flights[Key comparable] struct {
	mu     sync.Mutex
	flying map[Key]*flight
}

type flight struct {
	landed chan struct{}
	asked  time.Time // by the latest to do so
}

// join returns land, which the caller must call once it has cached the answer; or else wait, if another is asking.
// After that the caller asks for itself, unless the answer is cached.
func (f *flights[Key]) join(ctx context.Context, key Key, cached func() bool) (land, wait func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if first := f.flying[key]; first != nil {
		return nil, func() { f.await(ctx, first, cached) }
	}
	if f.flying == nil {
		f.flying = map[Key]*flight{}
	}
	own := &flight{make(chan struct{}), time.Now()}
	f.flying[key] = own
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.flying, key)
		close(own.landed)
	}, nil
}

func (f *flights[Key]) await(ctx context.Context, first *flight, cached func() bool) {
	for began := time.Now(); time.Since(began) < flightLimit; {
		select {
		case <-first.landed:
			return
		case <-ctx.Done():
			return
		case <-time.After(flightWait / 4):
		}
		if cached() || f.takeTurn(first) {
			return
		}
	}
}

func (f *flights[Key]) takeTurn(first *flight) (due bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	due = time.Since(first.asked) >= flightWait
	if due {
		first.asked = time.Now()
	}
	return due
}
