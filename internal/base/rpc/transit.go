package rpc

// A reply stays in memory until its caller has read it, which a caller need never do. So a server counts those bytes, over all
// its connections. Past MaxTransit it hangs up on the callers that have stalled, and makes no more large replies until there is room.

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
)

const (
	smallReply = 64 << 10 // bytes; it is sent whatever others hold
	stride     = 256 << 10
	// transferGrace is for whole files, which start again from nothing if they are cut short, and keep no call waiting.
	transferGrace = 13 * time.Second
	sweepEvery    = 50 * time.Millisecond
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
	grace   atomic.Int64 // beyond stalledAfter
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
	for !s.hasRoomUnder(s.MaxTransit/4*3, size) { // slow transfers must leave some for calls, which cannot wait
		if !retry.Sleep(ctx, sweepEvery) {
			return nil, errCrowded
		}
	}
	h := s.holdFor(w, size)
	if h != nil {
		h.grace.Store(int64(transferGrace))
	}
	return h, nil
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

// await runs a read or a write of the connection, which is cut short if it stalls while others lack room.
func (h *Hold) await(transfer func([]byte) (int, error), data []byte) (int, error) {
	h.since.Store(sinceStart())
	defer h.since.Store(0)
	return transfer(data)
}

// Write goes in strides, so that a slow peer can be told from one that has stopped.
func (h *Hold) Write(to io.Writer, data []byte) error {
	if h == nil {
		_, err := to.Write(data)
		return err
	}
	for part := range slices.Chunk(data, stride) {
		if _, err := h.await(to.Write, part); err != nil {
			return err
		}
	}
	return nil
}

// Reader wraps the body for which it is held.
func (h *Hold) Reader(from io.Reader) io.Reader {
	if h == nil {
		return from
	}
	return heldReader{h, from}
}

type heldReader struct {
	hold *Hold
	from io.Reader
}

func (r heldReader) Read(p []byte) (int, error) { return r.hold.await(r.from.Read, p) }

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

// hasRoom reports whether so many more bytes may be held, after hanging up on stalled peers if that is needed.
func (s *Server) hasRoom(size int) bool { return s.hasRoomUnder(s.MaxTransit, size) }

func (s *Server) hasRoomUnder(most int64, size int) bool {
	if most == 0 || s.transit.bytes.Load() < most {
		return true
	}
	s.transit.sweep()
	return size <= smallReply || s.transit.bytes.Load() < most
}

func (t *transit) sweep() {
	now, last := sinceStart(), t.sweptAt.Load()
	if now-last < int64(sweepEvery) || !t.sweptAt.CompareAndSwap(last, now) {
		return
	}
	for key := range t.holds.Range {
		h := key.(*Hold)
		if since := h.since.Load(); since != 0 && now-since > int64(stalledAfter)+h.grace.Load() {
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
