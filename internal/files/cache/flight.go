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

// share runs ask, unless another caller is asking and then have finds its answer.
func (f *flights[Key]) share(ctx context.Context, key Key, have func() bool, ask func() error) error {
	f.mu.Lock()
	landed, flying := f.flying[key]
	if !flying {
		if f.flying == nil {
			f.flying = map[Key]chan struct{}{}
		}
		landed = make(chan struct{})
		f.flying[key] = landed
		defer f.land(key, landed)
	}
	f.mu.Unlock()
	if flying {
		patience := time.NewTimer(flightWait)
		defer patience.Stop()
		select {
		case <-landed:
		case <-patience.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if have() {
		return nil
	}
	return ask()
}

func (f *flights[Key]) land(key Key, landed chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.flying, key)
	close(landed)
}
