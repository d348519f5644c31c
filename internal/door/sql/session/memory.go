package session

// PostgreSQL bounds no process's memory, and when Linux kills one for taking it all, the whole server restarts.
// So the door watches the backends that branches hold, and ends a session whose own has grown past its limit.

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// scales belong to the one weighing that is under way.
type scales struct {
	busy   atomic.Bool
	tares  map[*pipe]tare
	all    clock.Instant // when every holder was last weighed
	warned clock.Instant
}

// A tare is what a backend had when it was first weighed in a loan: mostly caches, which other branches have filled.
type tare struct {
	loan  loan
	bytes int64
}

func errMemory(limit int64) error {
	return sqlstate.Hinted(sqlstate.Errorf("53200", "terminating connection: it has taken more than %d MB of the database server's memory", limit>>20),
		"Work on fewer or smaller values at once, or raise the node's limit.")
}

// weigh looks at long statements at each watch. Once a second it also looks at long transactions
// and at sessions that keep their backends, whose cursors and plans can grow by short statements.
func (h *Home) weigh(holders []*pipe) {
	s := &h.scales
	if !s.busy.CompareAndSwap(false, true) {
		return
	}
	all := s.all == 0 || s.all.Age() >= measureEvery
	if all {
		s.all = clock.Now()
	}
	maps.DeleteFunc(s.tares, func(p *pipe, t tare) bool { return p.loan() != t.loan })
	pipes, loans := map[uint32]*pipe{}, map[uint32]loan{}
	for _, p := range holders {
		l := p.loan()
		if l.backend != nil && (p.runningSince.Age() > WatchEvery || all && l.since.Age() > measureEvery) {
			pipes[l.backend.PID], loans[l.backend.PID] = p, l
		}
	}
	if len(pipes) == 0 {
		s.busy.Store(false)
		return
	}
	h.running.Go(func() {
		defer s.busy.Store(false)
		h.endHeavy(pipes, loans)
	})
}

func (h *Home) endHeavy(pipes map[uint32]*pipe, loans map[uint32]loan) {
	s, limit := &h.scales, h.Limits.Memory
	ctx, cancel := context.WithTimeout(h.ctx, 10*time.Second)
	defer cancel()
	held, err := h.Store.Memory(ctx, slices.Collect(maps.Keys(pipes))...)
	for pid, bytes := range held {
		p := pipes[pid]
		if p.loan() != loans[pid] {
			continue
		}
		if _, weighed := s.tares[p]; !weighed {
			s.tares[p] = tare{loans[pid], min(bytes, limit/2)} // some of it may be the session's own
		}
		if bytes-s.tares[p].bytes > limit {
			p.Interrupt(errMemory(limit))
		}
	}
	if err != nil && h.ctx.Err() == nil && (s.warned == 0 || s.warned.Age() > time.Minute) {
		s.warned = clock.Now()
		slog.Warn("cannot measure the memory of branches' statements", "error", err)
	}
}
