package pool

import (
	"context"
	"maps"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
)

const (
	maxDials = 2
	// After dialPatience a lease may be one of maxLateDials more, in case those before it hang. No more than that
	// begin however long they take, since each further login slows the others on a server that is overloaded.
	dialPatience = 250 * time.Millisecond
	maxLateDials = 6
	// While enough backends circulate, a lease waits for one. It dials once none has come back for drySpell, or after lineWait.
	drySpell, lineWait = 100 * time.Millisecond, time.Second
	// startTimeout bounds a login and its enrolment, which may need a login for the keeper too.
	startTimeout = time.Minute
)

// findOrDial opens few backends at a time. A new one costs as much as dozens of
// statements, so most of a burst is served sooner by those that come back meanwhile.
func (p *Pool) findOrDial(ctx context.Context, l *Lease) (*Backend, error) {
	if b := p.awaitCirculating(ctx, l); b != nil {
		return b, nil
	}
	var patience <-chan time.Time
	var late, turn chan struct{} // turn is the one in which the lease has a place
	for {
		p.mu.Lock()
		b := p.takeIdle(l)
		p.mu.Unlock()
		switch {
		case b != nil && turn != nil:
			<-turn
			return b, nil
		case b != nil:
			return b, nil
		case turn != nil:
			return p.dialInTurn(ctx, l, turn)
		case patience == nil:
			patience = time.After(dialPatience)
		}
		select {
		case p.dials <- struct{}{}:
			turn = p.dials
		case late <- struct{}{}:
			turn = late
		case <-patience:
			late = p.lateDials
		case <-p.returned:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// awaitCirculating returns nil if a new backend is called for. When the server is short of processors every lease
// stalls, and more are granted. To give each a backend that has yet to plan anything would only make it shorter.
func (p *Pool) awaitCirculating(ctx context.Context, l *Lease) *Backend {
	for began := clock.Now(); ctx.Err() == nil; {
		p.mu.Lock()
		b := p.takeIdle(l)
		moving := p.shelvedAt != 0 && p.shelvedAt.Age() < drySpell && began.Age() < lineWait
		waits := b == nil && p.Grows && moving && len(p.idle) == 0 && p.circulating() >= p.size
		p.mu.Unlock()
		if !waits {
			return b
		}
		select {
		case <-p.returned:
		case <-time.After(drySpell / 4):
		}
	}
	return nil
}

// circulating counts the backends that are at work, and so will come back. The caller holds p.mu.
func (p *Pool) circulating() int {
	count := int(p.backends.Load() + p.dialing.Load())
	for _, l := range p.leases {
		if !l.Holder.Computing() {
			count--
		}
	}
	return count
}

// dialInTurn opens a backend, and then gives up a place in turn. If ctx ends first, the login goes on for the next
// lease. Otherwise clients with less patience than a login takes would start one after another, and none would be served.
func (p *Pool) dialInTurn(ctx context.Context, l *Lease, turn chan struct{}) (*Backend, error) {
	if err := p.claimRoom(ctx, l); err != nil {
		<-turn
		return nil, err
	}
	type outcome struct {
		backend *Backend
		err     error
	}
	done := make(chan outcome)
	go func() {
		defer func() { <-turn }()
		b, err := p.start()
		p.dialing.Add(-1)
		select {
		case done <- outcome{b, err}:
		case <-ctx.Done():
			if err == nil {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.shelve(b)
			}
		}
	}()
	select {
	case o := <-done:
		return o.backend, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// start logs a backend in, and counts it as the pool's.
func (p *Pool) start() (*Backend, error) {
	p.mu.Lock()
	era, intake := p.era, p.intake
	p.mu.Unlock()
	config := p.config.Copy() // a login may put the current password in it
	if p.Baseline != nil {
		maps.Copy(config.RuntimeParams, p.Baseline())
	}
	ctx, cancel := context.WithTimeout(p.keeper.ctx, startTimeout)
	defer cancel()
	b, err := dial(ctx, config, p.keeper)
	if err == nil {
		b.era, b.intake, b.Clips, b.count = era, intake, p.Clips, &p.backends
		p.backends.Add(1)
	}
	return b, err
}
