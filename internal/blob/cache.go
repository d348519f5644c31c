package blob

import (
	"context"
	"sync"
	"time"
)

// span keys the cache. With only an id, it is a small blob's whole frames. Otherwise it is
// a few bytes of a large blob's contents: small files that were written together share one.
type span struct {
	id     ID
	off, n int64
	// original keeps a piece of an original apart from its preserved copy, which its load may wait for.
	original bool
}

// loads has the spans that are being fetched, since siblings ask for the same ones at once.
type loads struct {
	mu      sync.Mutex
	running map[span]*load
}

// shareFor is how long others wait for a load. Then one of them fetches the span too, since only the first's connection may be stuck.
const shareFor = time.Second

type load struct {
	until time.Time     // see shareFor
	done  chan struct{} // made by the first who waits
	data  []byte        // nil if it failed
}

// join returns the load of a span. Unless there is a channel to wait for, the caller must make it, and then end it.
func (l *loads) join(key span) (_ *load, done <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	running, now := l.running[key], time.Now()
	if running == nil || !now.Before(running.until) {
		running = &load{until: now.Add(shareFor)}
		l.running[key] = running
	} else if running.done == nil {
		running.done = make(chan struct{})
	}
	return running, running.done
}

func (l *loads) end(key span, ended *load) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ended.done != nil {
		close(ended.done)
	}
	if l.running[key] == ended {
		delete(l.running, key)
	}
}

// cached returns a span from the cache, or else from fetch, which callers that come meanwhile share.
// A failure is not shared, since it may only be that the first caller has left.
func (s *Store) cached(ctx context.Context, key span, fetch func() ([]byte, error)) ([]byte, error) {
	for {
		if data, _ := s.cache.GetIfPresent(key); data != nil {
			return data, nil
		}
		shared, done := s.loads.join(key)
		if done == nil {
			defer s.loads.end(key, shared)
			return s.fill(key, shared, fetch)
		}
		select {
		case <-done:
			if shared.data != nil {
				return shared.data, nil
			}
			return s.fill(key, new(load), fetch)
		case <-time.After(time.Until(shared.until)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Store) fill(key span, into *load, fetch func() ([]byte, error)) ([]byte, error) {
	data, err := fetch()
	if err == nil {
		s.cache.Set(key, data)
		into.data = data
	}
	return data, err
}
