package session

import (
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/door/sql/clock"
)

const (
	// lanes is how many short reads, or convoys of them, a pool starts at once.
	lanes = 2
	// A lane that has been taken for laneLife is free again, so nobody waits longer for one.
	laneLife  = 2 * time.Millisecond
	maxRiders = 16
)

// Most of a short read's cost is waking a backend and fetching its memory into
// the processor. So when a pool is busy with such reads, further ones gather in a
// convoy, which the first of them sends to one backend as one transaction.
//
// A convoy is only ever an attempt. A read changes nothing, so one that gets no
// whole answer there, for whatever reason, runs again by itself.
type convoy struct {
	riders []*rider
	bytes  int
	leave  chan struct{} // a lane may be free, or the convoy is full
	done   chan struct{}
}

// road holds a pool's lanes.
type road struct {
	mu        sync.Mutex
	taken     [lanes]clock.Instant // zero if free
	gathering map[string]*convoy   // by the riders' settings
}

// board puts r in the convoy that is gathering, if there is one, and otherwise takes a lane, if one is free.
func (d *road) board(r *rider) (joined *convoy, lane clock.Instant) {
	d.mu.Lock()
	defer d.mu.Unlock()
	settings := r.settings
	c := d.gathering[settings]
	if c == nil {
		lane, _ = d.take(false)
		return nil, lane
	}
	c.riders, c.bytes = append(c.riders, r), c.bytes+r.size()
	if len(c.riders) == maxRiders || c.bytes > maxInFlight-maxRiderBytes {
		delete(d.gathering, settings)
		c.nudge()
	}
	return c, 0
}

// gather starts a convoy, and returns it with a lane once it should leave.
func (d *road) gather(leader *rider) (*convoy, clock.Instant) {
	c := &convoy{riders: []*rider{leader}, bytes: leader.size(), leave: make(chan struct{}, 1), done: make(chan struct{})}
	settings := leader.settings
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.gathering[settings] != nil {
		return c, 0
	}
	lane, wait := d.take(false)
	if lane != 0 {
		return c, lane
	}
	if d.gathering == nil {
		d.gathering = map[string]*convoy{}
	}
	d.gathering[settings] = c
	d.mu.Unlock()
	timer := time.NewTimer(wait)
	select {
	case <-c.leave:
	case <-timer.C:
	}
	timer.Stop()
	d.mu.Lock()
	if d.gathering[settings] == c {
		delete(d.gathering, settings)
	}
	lane, _ = d.take(true)
	return c, lane
}

// take claims the lane that has been taken longest, if it is free or anyway. Otherwise it says when that will be.
func (d *road) take(anyway bool) (lane clock.Instant, wait time.Duration) {
	oldest := slices.Min(d.taken[:])
	wait = laneLife - oldest.Age()
	if fault.Planted("every-shortcut") && !anyway {
		return 0, laneLife
	}
	if oldest != 0 && wait > 0 && !anyway {
		return 0, wait
	}
	lane = clock.Now()
	d.taken[slices.Index(d.taken[:], oldest)] = lane
	return lane, 0
}

// vacate frees a lane, unless another has claimed it since.
func (d *road) vacate(lane clock.Instant) {
	if lane == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(d.taken[:], lane); i >= 0 {
		d.taken[i] = 0
		for _, c := range d.gathering {
			c.nudge()
		}
	}
}

func (c *convoy) nudge() {
	select {
	case c.leave <- struct{}{}:
	default:
	}
}
