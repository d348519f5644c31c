package beat

// A write that comes alone runs through cold caches, and costs several times what it does in a run of others.
// A writer that would wait for the beat anyway may therefore wait before its work, and not after it.
// The beat then lets a party of them go, and opens once they have all done their work and queued it.

import (
	"context"
	"sync/atomic"
	"time"
)

// linger is the longest that an opening waits for its party.
const linger = Period / 4

type party struct {
	begun   chan struct{}
	missing atomic.Int32 // it counts the gate too, until the party has begun
	arrived chan struct{}
	over    atomic.Bool
}

func newParty() *party {
	p := &party{begun: make(chan struct{}), arrived: make(chan struct{})}
	p.missing.Store(1)
	return p
}

func (p *party) arrive() {
	if p.missing.Add(-1) == 0 {
		close(p.arrived)
	}
}

// run lets the party go, and returns once the gate should open.
func (p *party) run() {
	close(p.begun)
	p.arrive()
	late := time.NewTimer(linger)
	defer late.Stop()
	select {
	case <-p.arrived:
	case <-late.C:
	}
	p.over.Store(true)
}

// A Ticket is one writer's place in a party. Nil is none.
type Ticket struct{ party atomic.Pointer[party] }

type ticketKey struct{}

// Gather waits for the beat, if Hold would have had the writer wait. It then returns a ticket, which the context carries too, and which must be used.
func (g *Gate) Gather(ctx context.Context, writer uint64) (context.Context, *Ticket) {
	g.mu.Lock()
	if !g.hold(writer) {
		g.mu.Unlock()
		return ctx, nil
	}
	if g.party == nil {
		g.party = newParty()
	}
	p, ticket := g.party, new(Ticket)
	p.missing.Add(1)
	g.mu.Unlock()
	ticket.party.Store(p)
	<-p.begun
	return ticket.In(ctx), ticket
}

// In returns a context that carries the ticket.
func (t *Ticket) In(ctx context.Context) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

// TicketIn returns the one that ctx carries, or nil.
func TicketIn(ctx context.Context) *Ticket {
	t, _ := ctx.Value(ticketKey{}).(*Ticket)
	return t
}

// Use says that the writer has queued its work, or has none. As Hold does, it reports whether a later call of open will find that. Only the first use can.
func (t *Ticket) Use() bool {
	if t == nil {
		return false
	}
	p := t.party.Swap(nil)
	if p == nil {
		return false
	}
	inTime := !p.over.Load()
	p.arrive()
	return inTime
}
