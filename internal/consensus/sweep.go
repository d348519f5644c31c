package consensus

// The annex's free pages are found by looking at what the state points to. So no deletion, snapshot or crash has to keep an account of them.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// sweepEvery is for a node that takes few new pages.
const sweepEvery = time.Minute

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

// outlast reports whether every View and every run of commands that has begun has ended, before ctx does.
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

// sweep frees the pages that nothing points to: neither the present state, nor a View, nor the state that a crash would bring back.
// One runs at a time, and none after ctx has ended one.
func (s *stateStore) sweep(ctx context.Context) {
	dead := s.annex.taken()
	if dead.count() == 0 || !s.outlast(ctx) { // after which the state has had each of those pages
		return
	}
	dead.subtract(s.livePages())
	if dead.count() > 0 {
		if !s.outlast(ctx) {
			return
		}
		check(s.db.Flush())
	}
	s.annex.free(dead)
}

// livePages are those of the present state, and of removed copies' last states.
func (s *stateStore) livePages() (live pageSet) {
	for group := range s.annex.bulky {
		s.addPages(&live, s.db, group)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for snapshot, group := range s.parted {
		s.addPages(&live, snapshot, group)
	}
	return live
}

func (s *stateStore) addPages(to *pageSet, source pebble.Reader, group GroupID) {
	first := s.annex.bulky[group]
	if first == 0 {
		return
	}
	c := reader{source, group, nil}.Cursor([]byte{first}, nil)
	defer c.Close()
	for ok := c.First(); ok && c.Key()[0] == first; ok = c.Next() {
		_, _, pages := locate(c.Value())
		for _, page := range pages {
			to.add(page)
		}
	}
}

func (h *Host) sweepAnnex() {
	for h.ctx.Err() == nil {
		select {
		case <-h.ctx.Done():
			return
		case <-h.state.annex.grown:
		case <-time.After(sweepEvery):
		}
		h.state.sweep(h.ctx)
	}
}
