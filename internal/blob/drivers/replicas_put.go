package drivers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// holdFor is the longest that a third copy waits for another blob to travel with.
	holdFor       = 20 * time.Millisecond
	maxBatched    = blob.SmallSize // a larger blob gains nothing from company
	maxBatchBytes = 1 << 20
)

// Put returns once two servers have the blob. It sends two copies at once, and
// lets the third follow: with that server's next blob, or when the two are late.
// On a busy node a fork's small blob waits for the beat first.
func (r *Replicas) Put(ctx context.Context, id blob.ID, stored []byte) error {
	order, healthy := r.candidates(id, (*member).healthy)
	copies := max(min(Copies, healthy), r.quorum())
	last := slices.IndexFunc(order[:copies], func(m *member) bool { return m.late.isSet() })
	if last < 0 && len(stored) <= maxBatched {
		last = slices.Index(order[:copies], r.members[r.spare]) // so that a beat's blobs need the same two servers
	}
	if last >= 0 {
		order[last], order[copies-1] = order[copies-1], order[last]
	}
	results, parcels := make(chan *parcel, len(order)), make([]parcel, 0, len(order))
	post := func(needed bool) {
		i := len(parcels)
		parcels = append(parcels, parcel{to: order[i], Piece: Piece{ID: id, Stored: stored}, needed: needed, results: results})
		order[i].post(&parcels[i])
	}
	another := func() {
		if len(parcels) < len(order) {
			post(true)
			r.release()
		}
	}
	defer func() {
		for i := range parcels {
			if p := &parcels[i]; !p.settled.Swap(true) {
				p.to.behind.Add(p.weight())
			}
		}
	}()
	for i := range copies {
		post(i < r.quorum())
	}
	if len(stored) <= maxBatched && (id.Owner() == branch.Main || !r.beat.Hold(uint64(id.Owner()))) {
		r.release()
	}
	began, hedge := time.Now(), time.NewTicker(writeHedge)
	defer hedge.Stop()
	var failures []error
	for acks := 0; acks < r.quorum(); {
		select {
		case p := <-results:
			if p.err == nil {
				acks++
				continue
			}
			failures = append(failures, p.err)
			if len(order)-len(failures) < r.quorum() {
				return unavailable("store it", failures)
			}
			order[copies-1].hurry()
			another()
		case <-hedge.C:
			for i := range parcels {
				parcels[i].overtake()
			}
			another()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for i := range r.quorum() {
		if !parcels[i].settled.Load() && len(stored) <= maxBatched && time.Since(began) >= holdFor {
			order[i].late.set()
		}
	}
	return nil
}

// parcel is one copy of a blob, on its way.
type parcel struct {
	Piece
	to      *member
	needed  bool        // its Put waits for it
	settled atomic.Bool // by its delivery or by the end of its Put, whichever is first
	err     error
	results chan<- *parcel
}

// weight counts what a put takes besides its bytes.
func (p *parcel) weight() int64 { return int64(len(p.Stored)) + 4<<10 }

// courier takes small blobs to one server, one request at a time, so that those
// which gather meanwhile share the next request and its sync.
type courier struct {
	mu      sync.Mutex
	waiting []*parcel
	due     bool // the waiting should leave now
	needed  bool // they should leave at the next release
	running bool
	wake    chan struct{}
	alarm   *time.Timer
}

func (m *member) post(p *parcel) {
	if len(p.Stored) > maxBatched {
		go func() { _ = m.deliver([]*parcel{p}) }()
		return
	}
	c := &m.courier
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, p)
	switch {
	case p.needed:
		c.needed = true
	case len(c.waiting) > 1:
	case c.alarm == nil:
		c.alarm = time.AfterFunc(holdFor, m.hurry)
	default:
		c.alarm.Reset(holdFor)
	}
}

// release sends off the copies that puts are waiting for.
func (r *Replicas) release() {
	for _, m := range r.members {
		m.courier.mu.Lock()
		if m.courier.needed {
			m.dispatch()
		}
		m.courier.mu.Unlock()
	}
}

// hurry sends off whatever is waiting.
func (m *member) hurry() {
	m.courier.mu.Lock()
	defer m.courier.mu.Unlock()
	m.dispatch()
}

func (m *member) dispatch() {
	c := &m.courier
	c.needed = false
	c.due = len(c.waiting) > 0
	if !c.due {
		return
	}
	if !c.running {
		c.running = true
		go m.carry()
		return
	}
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// carry lingers between requests, because growing a new stack costs as much as one.
func (m *member) carry() {
	c, rest := &m.courier, time.NewTicker(time.Second)
	defer rest.Stop()
	for leave := false; ; {
		if batch := c.next(leave); batch != nil {
			leave = false
			if err := m.deliver(batch); err != nil {
				// The queue for a silent server must not grow without end. A Put that still waits is owed an attempt.
				m.report(c.withdraw(func(p *parcel) bool { return p.settled.Load() }), err)
			}
			continue
		}
		if leave {
			return
		}
		select {
		case <-c.wake:
		case <-rest.C:
			leave = true
		}
	}
}

// next returns the next request's parcels. If none are due, it notes whether the courier will leave.
func (c *courier) next(leave bool) []*parcel {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.due {
		c.running = !leave
		return nil
	}
	n := 0
	for size := int64(0); n < len(c.waiting) && size < maxBatchBytes; n++ {
		size += c.waiting[n].weight()
	}
	batch := c.waiting[:n]
	c.waiting = slices.Clone(c.waiting[n:])
	c.due = len(c.waiting) > 0
	if !c.due && c.alarm != nil {
		c.alarm.Stop()
	}
	return batch
}

// withdraw takes some of the waiting parcels away.
func (c *courier) withdraw(pick func(*parcel) bool) (picked []*parcel) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var others []*parcel
	for _, p := range c.waiting {
		if pick(p) {
			picked = append(picked, p)
		} else {
			others = append(others, p)
		}
	}
	c.waiting, c.due = others, c.due && len(others) > 0
	return picked
}

// overtake sends a parcel by itself, if it is still waiting. The request ahead
// of it may date from a partition, and TCP can take many seconds to try that again.
func (p *parcel) overtake() {
	if alone := p.to.courier.withdraw(func(other *parcel) bool { return other == p }); alone != nil {
		go func() { _ = p.to.deliver(alone) }()
	}
}

func (m *member) deliver(batch []*parcel) error {
	ctx, cancel := context.WithTimeout(context.Background(), CallTimeout)
	defer cancel()
	blobs := make([]Piece, len(batch))
	for i, p := range batch {
		blobs[i] = p.Piece
	}
	err := m.PutAll(ctx, blobs)
	if err != nil {
		err = m.failed(err)
	}
	m.report(batch, err)
	return err
}

func (m *member) report(batch []*parcel, err error) {
	for _, p := range batch {
		p.err = err
		if p.settled.Swap(true) {
			m.behind.Add(-p.weight())
		}
		p.results <- p
	}
}
