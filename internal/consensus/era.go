package consensus

import (
	"context"
	"sync/atomic"
)

// An era counts those who began to read or write the state between two instants, so that a sweep can wait for them.
type era struct {
	users atomic.Int64 // with the store itself, while the era is its present one
	over  chan struct{}
}

func newEra() *era {
	e := &era{over: make(chan struct{})}
	return e.join()
}

func (e *era) join() *era {
	e.users.Add(1)
	return e
}

func (e *era) leave() {
	if e.users.Add(-1) == 0 {
		close(e.over)
	}
}

func (s *stateStore) joinEra() *era {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.era.join()
}

// outlast reports whether every View, run of commands and read of the stored log that has begun has ended, before ctx does.
func (s *stateStore) outlast(ctx context.Context) bool {
	s.mu.Lock()
	last := s.era
	s.era = newEra()
	s.mu.Unlock()
	s.outdate(nil)
	last.leave()
	select {
	case <-last.over:
		return true
	case <-ctx.Done():
		return false
	}
}
