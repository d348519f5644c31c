package session

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
)

const (
	// WatchEvery is how often a Home must be watched.
	WatchEvery = 100 * time.Millisecond
	// cancelGrace is how long a statement over its limit has to obey the cancel.
	cancelGrace = 5 * time.Second
	// A session that rests for parkAfter with nothing but advisory locks parks, however empty the pool.
	parkAfter    = time.Second
	measureEvery = time.Second
	reserveEvery = 10 * time.Second
	// A node that misses its watch for frozenAfter has been paused. Its sessions have wakeFor to read what came meanwhile.
	frozenAfter, wakeFor = time.Second, time.Minute
)

// Watch enforces every limit on the sessions that hold backends. It polls, so that a statement costs no timer.
func (h *Home) Watch() {
	if h.watched.Age() > frozenAfter {
		h.woke.Start()
	}
	h.watched.Start()
	var holders, temporary []*pipe
	for _, holder := range h.pool.Holders() {
		p := holder.(*pipe)
		h.police(p)
		p.noticeSlow()
		holders = append(holders, p)
		if p.temporary.Load() {
			temporary = append(temporary, p)
		}
	}
	h.pool.Trim()
	if h.rewriter != nil {
		h.findBlocked()
		h.measureTemporary(temporary)
		h.weigh(holders)
		h.reserve()
	}
}

// reserve keeps what a schema change needs for as long as branches have backends, since others may fill the server meanwhile.
func (h *Home) reserve() {
	if !h.pool.InUse() || h.reserved != 0 && h.reserved.Age() < reserveEvery {
		return
	}
	h.reserved = clock.Now()
	h.running.Go(func() { h.Store.ReserveScratch(h.ctx) })
}

// wasFrozen reports whether the node has lately been paused. A client may then have given up on a statement that
// still waits in its socket, and repeated it elsewhere.
func (h *Home) wasFrozen() bool {
	return h.watched.Age() > frozenAfter || h.woke.Get() != 0 && h.woke.Age() < wakeFor
}

func (h *Home) police(p *pipe) {
	limits, running := h.Limits, p.runningSince.Age()
	switch {
	case running > WatchEvery && p.client.HungUp():
		p.Interrupt(ErrClientGone)
	case h.rewriter == nil: // main has no limits
	case running > limits.Statement+cancelGrace:
		p.Interrupt(errStatementTime(limits.Statement))
	case running > limits.Statement:
		h.running.Go(func() { p.cancel(errStatementTime(limits.Statement)) })
	case p.idleSince.Age() > limits.IdleTransaction:
		p.Interrupt(errIdleTime(limits.IdleTransaction))
	case p.openSince.Age() > limits.Transaction:
		p.Interrupt(errTransactionTime(limits.Transaction))
	case p.pinnedSince.Age() > parkAfter:
		p.Yield()
	}
}

// findBlocked asks the server which long statements only wait. They must not
// count against their branch, whose next statement may be what they wait for.
func (h *Home) findBlocked() {
	pipes := map[uint32]*pipe{}
	for _, holder := range h.pool.HoldingUp() {
		p := holder.(*pipe)
		if b := p.held(); b != nil && p.runningSince.Get() != 0 {
			pipes[b.PID] = p
		}
	}
	if len(pipes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	var pid uint32
	var blocked bool
	result, _ := h.Store.Pool().Query(ctx, blockedSQL, slices.Collect(maps.Keys(pipes)))
	_, _ = pgx.ForEachRow(result, []any{&pid, &blocked}, func() error {
		if p := pipes[pid]; blocked {
			p.blockedIn.Set(p.runningSince.Get())
		} else {
			p.blockedIn.Clear()
		}
		return nil
	})
}

// measureTemporary catches what the check at commit cannot: a statement that is still
// filling a table, the dead rows of failed ones, and many sessions that are each within the limit.
func (h *Home) measureTemporary(pipes []*pipe) {
	if len(pipes) == 0 || h.measured != 0 && h.measured.Age() < measureEvery || h.measuring.Load() {
		return
	}
	stirred := false
	for _, p := range pipes {
		stirred = p.stirred.Swap(p.runningSince.Get() != 0) || stirred
	}
	if !stirred {
		return
	}
	h.measured = clock.Now()
	h.measuring.Store(true)
	h.running.Go(func() {
		defer h.measuring.Store(false)
		h.endOvergrown(pipes)
	})
}

func (h *Home) endOvergrown(pipes []*pipe) {
	backends := make([]*pool.Backend, len(pipes))
	slots, branches, limits := make([]string, len(pipes)), make([]int64, len(pipes)), make([]int64, len(pipes))
	for i, p := range pipes {
		view := p.current.Load()
		backends[i], branches[i], limits[i] = p.held(), int64(view.Branch), view.Allowance(h.Limits.Bytes)
		if backends[i] != nil {
			slots[i] = backends[i].Slot
		}
	}
	ctx, cancel := context.WithTimeout(h.ctx, 10*time.Second)
	defer cancel()
	rows, _ := h.Store.Pool().Query(ctx, overgrownSQL, slots, branches, limits)
	positions, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil && h.ctx.Err() == nil {
		slog.Warn("cannot measure branches' temporary tables", "error", err)
	}
	for _, position := range positions {
		if p := pipes[position-1]; p.held() == backends[position-1] {
			p.Interrupt(errOvergrown(limits[position-1]))
		}
	}
}
