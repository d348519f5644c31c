package pace

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/usage"
)

const (
	seats = 384
	// A request that is still running after one or two sittings is waiting for something, not working.
	sitting = 250 * time.Millisecond
	// A branch with more requests than this in the room and its lines is a crowd.
	party = 4
)

// room bounds the requests that a node works on at once. The rest wait in order, asleep.
//
// Go runs whatever is ready in turn. With thousands of requests ready, so would Raft's messages and the
// renewals of leases wait for thousands. Leaders would then be deposed and leases lapse, each of which makes
// more work. With a bound, overload costs clients time, and the node does as much as ever.
//
// Nobody keeps a seat for long, so a request that waits for a merge, a lease or its client holds up no other.
// Crowds have a line of their own, which gets every second seat.
type room struct {
	mu       sync.Mutex
	sittings uint64 // that have begun
	began    time.Time
	seated   [2]int // in the last two, by parity
	lines    [2]list.List
	turn     int // the line that was served last
	present  map[branch.ID]int
	alarm    *time.Timer
}

type guest struct {
	id      branch.ID
	sitting uint64
	called  chan struct{}
}

// Enter waits until the node has room for a request. The caller must leave, unless there is an error.
func (p *Pacer) Enter(ctx context.Context, id branch.ID) (leave func(), err error) {
	r, g := &p.room, &guest{id: id}
	line, place := r.arrive(g)
	if line == nil {
		return func() { r.leave(g) }, nil
	}
	defer usage.From(ctx).Queue()()
	select {
	case <-g.called:
		return func() { r.leave(g) }, nil
	case <-ctx.Done():
		r.mu.Lock()
		line.Remove(place) // which does nothing if it has been called
		r.mu.Unlock()
		r.leave(g)
		return nil, branch.ErrBusy.Withf("the node is overloaded; try again")
	}
}

// arrive seats g, or returns its place in a line.
func (r *room) arrive(g *guest) (*list.List, *list.Element) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.present == nil {
		r.present, r.sittings = map[branch.ID]int{}, 2
	}
	r.present[g.id]++
	r.call()
	if r.hasSeat() {
		r.seat(g)
		return nil, nil
	}
	line := &r.lines[0]
	if r.present[g.id] > party {
		line = &r.lines[1]
	}
	g.called = make(chan struct{})
	place := line.PushBack(g)
	r.setAlarm()
	return line, place
}

func (r *room) leave(g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.present[g.id]--
	if r.present[g.id] == 0 {
		delete(r.present, g.id)
	}
	if r.sittings-g.sitting < 2 {
		r.seated[g.sitting%2]--
	}
	r.call()
}

func (r *room) hasSeat() bool { return r.seated[0]+r.seated[1] < seats }

func (r *room) waiting() bool { return r.lines[0].Len()+r.lines[1].Len() > 0 }

func (r *room) seat(g *guest) {
	g.sitting = r.sittings
	r.seated[g.sitting%2]++
}

// call gives out the seats that are free.
func (r *room) call() {
	if now := time.Now(); now.Sub(r.began) >= sitting {
		r.sittings, r.began = r.sittings+1, now
		r.seated[r.sittings%2] = 0
	}
	for r.hasSeat() && r.waiting() {
		r.turn = 1 - r.turn
		if line := &r.lines[r.turn]; line.Len() > 0 {
			g := line.Remove(line.Front()).(*guest)
			r.seat(g)
			close(g.called)
		}
	}
}

// setAlarm sees to it that the next sitting begins, even if nobody comes or goes.
func (r *room) setAlarm() {
	if r.alarm != nil || !r.waiting() {
		return
	}
	r.alarm = time.AfterFunc(sitting-time.Since(r.began), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.alarm = nil
		r.call()
		r.setAlarm()
	})
}
