package rpc

// A reply stays in memory until its caller has read it, which a caller need never do. So a server counts those bytes, over all
// its connections. Past MaxTransit it hangs up on the callers that are slow, and makes no more large replies until there is room.

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
)

const (
	smallReply = 64 << 10 // bytes; it is sent whatever others hold
	sweepEvery = 50 * time.Millisecond
)

var errUnread = branch.ErrUnavailable.Withf("the reply was dropped, since too many others have yet to be read; try again")

type transit struct {
	bytes   atomic.Int64
	holds   sync.Map     // *Hold → nil
	sweptAt atomic.Int64 // on the clock of sinceStart
}

var started = time.Now()

func sinceStart() int64 { return int64(time.Since(started)) + 1 }

// A Hold counts what a server has in memory for one connection. A nil one counts nothing.
type Hold struct {
	transit *transit
	hangUp  func()
	since   atomic.Int64 // when it began to wait for its peer, or zero

	mu    sync.Mutex
	bytes int64
	ended bool
}

func (s *Server) newHold(hangUp func()) *Hold {
	if s.MaxTransit == 0 {
		return nil
	}
	h := &Hold{transit: &s.transit, hangUp: hangUp}
	s.transit.holds.Store(h, nil)
	return h
}

func (s *Server) holdFor(w http.ResponseWriter, size int) *Hold {
	h := s.newHold(func() {
		connection, now := http.NewResponseController(w), time.Now()
		_, _ = connection.SetReadDeadline(now), connection.SetWriteDeadline(now)
	})
	h.add(size)
	return h
}

// Hold waits for room for so many bytes of an HTTP request or its reply. It must be released before the handler returns.
func (s *Server) Hold(ctx context.Context, w http.ResponseWriter, size int) (*Hold, error) {
	for !s.hasRoom(size) {
		if !retry.Sleep(ctx, sweepEvery) {
			return nil, errCrowded
		}
	}
	return s.holdFor(w, size), nil
}

func (h *Hold) add(size int) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.ended {
		h.bytes += int64(size)
		h.transit.bytes.Add(int64(size))
	}
}

// Await runs a read or a write of the connection, which is cut short if it is slow while others lack room.
func (h *Hold) Await(transfer func() error) error {
	if h != nil {
		h.since.Store(sinceStart())
		defer h.since.Store(0)
	}
	return transfer()
}

// Write is Await of one write.
func (h *Hold) Write(to io.Writer, data []byte) error {
	return h.Await(func() error {
		_, err := to.Write(data)
		return err
	})
}

// Release ends it.
func (h *Hold) Release() {
	if h == nil {
		return
	}
	h.transit.holds.Delete(h)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.transit.bytes.Add(-h.bytes)
	h.bytes, h.ended = 0, true
}

// hasRoom reports whether so many more bytes may be held, after hanging up on slow peers if that is needed.
func (s *Server) hasRoom(size int) bool {
	if s.MaxTransit == 0 || s.transit.bytes.Load() < s.MaxTransit {
		return true
	}
	s.transit.sweep()
	return size <= smallReply || s.transit.bytes.Load() < s.MaxTransit
}

func (t *transit) sweep() {
	now, last := sinceStart(), t.sweptAt.Load()
	if now-last < int64(sweepEvery) || !t.sweptAt.CompareAndSwap(last, now) {
		return
	}
	for key := range t.holds.Range {
		h := key.(*Hold)
		if since := h.since.Load(); since != 0 && now-since > int64(stalledAfter) {
			h.cut()
		}
	}
}

func (h *Hold) cut() {
	h.mu.Lock()
	if !h.ended { // or else an HTTP connection may have gone on to another request
		h.hangUp()
	}
	h.mu.Unlock()
	h.Release()
}
