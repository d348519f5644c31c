package session

// Drafts wait for the beat as direct writes do (freight.go), and are then stored together. One that is not to wait
// takes along whatever else is there. While a store is under way, the next load grows.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/rows/answers"
)

const (
	maxDrafts = 64 // in one load
	// Once every store has taken slowStore, as when they wait for a standby, another may start beside them.
	slowStore = 4 * time.Millisecond
)

// A depot holds the loads of drafts.
type depot struct {
	mu      sync.Mutex
	loads   []*load
	due     int // so many of those may go
	running int
	latest  clock.Instant // when the last of those started
	timer   *time.Timer
}

// deposit gives a draft's parcel a load. A branch has only one draft, unless that has been overruled, and then Store refuses it.
func (f *freight) deposit(c *parcel) {
	d := &f.depot
	d.mu.Lock()
	if len(d.loads) == 0 || len(d.loads[len(d.loads)-1].parcels) == maxDrafts {
		d.loads = append(d.loads, new(load))
	}
	l := d.loads[len(d.loads)-1]
	c.load, l.parcels = l, append(l.parcels, c)
	l.awaited.Add(1)
	d.mu.Unlock()
	if !f.gate.Hold(uint64(c.branch)) {
		f.storeDeposits()
	}
}

// storeDeposits lets all the loads go.
func (f *freight) storeDeposits() {
	d := &f.depot
	d.mu.Lock()
	defer d.mu.Unlock()
	d.due = len(d.loads)
	switch {
	case d.due == 0, d.running == answers.MaxStores:
	case d.running > 0 && d.latest.Age() < slowStore:
		if d.timer == nil {
			d.timer = time.AfterFunc(slowStore, f.storeDeposits)
		}
		d.timer.Reset(slowStore - d.latest.Age())
	default:
		d.running, d.latest = d.running+1, clock.Now()
		go func() {
			for l := d.next(); l != nil; l = d.next() {
				f.store(l)
			}
		}()
	}
}

// next returns nil once the caller is to stop.
func (d *depot) next() *load {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.due == 0 {
		d.running--
		return nil
	}
	l := d.loads[0]
	d.loads, d.due, d.latest = slices.Delete(d.loads, 0, 1), d.due-1, clock.Now()
	if d.due == 0 && d.timer != nil {
		d.timer.Stop()
	}
	return l
}

func (f *freight) store(l *load) {
	ctx, cancel := context.WithTimeout(f.home.ctx, f.home.Limits.Statement+cancelGrace)
	defer cancel()
	l.stop.Store(new(func(error) { cancel() }))
	parcels := slices.DeleteFunc(l.parcels, func(each *parcel) bool { return !each.fate.CompareAndSwap(waiting, aboard) })
	if len(parcels) == 0 {
		return
	}
	drafts := make([]*answers.Draft, len(parcels))
	for i, each := range parcels {
		drafts[i] = each.draft
	}
	bug := mishap.Run(func() { f.home.answers.Store(ctx, drafts) })
	for _, each := range parcels {
		each.reason = each.draft.Failure
		switch fate := each.draft.Fate; {
		case fate == answers.Doubtful, bug != nil:
			each.settle(lost)
		case fate == answers.Unstored:
			each.settle(refused)
		default:
			if len(parcels) > 1 {
				metric.SQLShared.Inc()
			}
			each.settle(delivered)
		}
	}
}
