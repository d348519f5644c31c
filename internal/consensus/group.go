package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// Group is this node's copy of one Raft group. The Group of an Everywhere spec
// lasts as long as its Host; others come and go with placement.
//
// A Group always holds a prefix of the group's history, possibly a stale one.
// It takes part in Raft only while a replica is attached; until then, calls to
// Propose and Barrier wait.
type Group struct {
	host      *Host
	spec      GroupSpec
	machine   Machine
	log       *raftLog
	proposals proposals
	reads     reads
	wake      signal
	waiters   atomic.Int32
	lagging   atomic.Bool
	cramped   atomic.Bool
	done      chan struct{}
	replica   atomic.Pointer[replica]
	status    atomic.Pointer[status]
	at        atomic.Pointer[applied]

	commit sync.RWMutex // held while the state store changes
	stored position
	parted *pebble.Snapshot // the last state, once the copy has been removed
}

type applied struct {
	position
	passed chan struct{} // closed when there is a later position
}

var errStopped = branch.ErrUnavailable.Withf("this node no longer holds a copy of the group; try again")

func openGroup(h *Host, spec GroupSpec) (*Group, error) {
	g := &Group{host: h, spec: spec, wake: newSignal(), done: make(chan struct{})}
	g.proposals.init()
	g.reads.number = rand.Uint64()
	g.status.Store(&status{Group: spec.ID})
	at := getRecord[position](h.state.of(spec.ID), spec.ID, tagPosition)
	g.at.Store(&applied{at, make(chan struct{})})
	g.stored = at
	g.log = loadLog(g, at)
	g.machine = spec.New(g)
	if err := g.machine.Load(g.reader(h.state.of(spec.ID)), at.Index); err != nil {
		return nil, fmt.Errorf("load group %d: %w", spec.ID, err)
	}
	return g, nil
}

// ID returns the group's id.
func (g *Group) ID() GroupID { return g.spec.ID }

// Machine returns what the spec's New returned for this copy.
func (g *Group) Machine() Machine { return g.machine }

// Done is closed when the copy has been removed, or its host closed.
func (g *Group) Done() <-chan struct{} { return g.done }

// Leading reports whether this copy believes that it leads, and has applied all
// that earlier leaders committed. Only a Barrier or a Propose can prove it.
func (g *Group) Leading() (term uint64, ok bool) {
	s := g.status.Load()
	return s.Term, s.leads() && g.position().Term == s.Term
}

// Lagging reports whether this copy leads, and another was megabytes behind at the last tick. It is false for an Everywhere group.
func (g *Group) Lagging() bool { return g.lagging.Load() }

// Propose commits cmd, and returns the Machine's result once it has been applied
// on this copy and shows in a View. After branch.ErrBusy or branch.ErrLimit the
// command will never be applied; after any other error the outcome is unknown.
func (g *Group) Propose(ctx context.Context, cmd []byte) (any, error) {
	return g.ProposeFor(ctx, 0, cmd)
}

// ProposeFor is Propose for one of many writers, which on a busy node may wait for the beat. The command is in parts, which must not change.
func (g *Group) ProposeFor(ctx context.Context, writer uint64, cmd ...[]byte) (any, error) {
	offer, err := g.Offer(ctx, writer, cmd...)
	if err != nil {
		return nil, err
	}
	if err := offer.Wait(ctx); err != nil {
		g.proposals.finish(offer.id, nil, err)
		return nil, err
	}
	return offer.Outcome()
}

// An Offer is a command on its way, for a caller that must learn its outcome even if it stops waiting for a while.
type Offer struct {
	*proposal
	group *Group
}

// Offer is the start of ProposeFor. After an error the command will never be applied.
func (g *Group) Offer(ctx context.Context, writer uint64, cmd ...[]byte) (Offer, error) {
	p, err := g.proposals.add(cmd)
	if err != nil {
		return Offer{}, err
	}
	if held := writer != 0 && (beat.TicketIn(ctx).Use() || g.host.beat.Hold(writer)); !held {
		g.proposals.release()
		g.wake.raise()
	}
	return Offer{p, g}, nil
}

// Gather has a writer wait for the beat before its work, if its Offer would after it, and this copy leads. See beat.Gate.Gather.
func (g *Group) Gather(ctx context.Context, writer uint64) (context.Context, *beat.Ticket) {
	if !g.status.Load().leads() {
		return ctx, nil
	}
	return g.host.beat.Gather(ctx, writer)
}

// Wait returns nil once the offer has an Outcome. It may be called again after an error.
func (o Offer) Wait(ctx context.Context) error {
	err := o.group.wait(ctx, o.done)
	if err == nil && o.err == nil {
		return o.group.tellWitness(ctx)
	}
	return err
}

// Outcome is what Propose would have returned.
func (o Offer) Outcome() (any, error) { return o.result, o.err }

// Barrier returns once this copy shows every command that was committed before
// the call, and gives the applied index. It relies on no clock.
func (g *Group) Barrier(ctx context.Context) (uint64, error) {
	if fault.Planted("stale-read") {
		return g.Applied(), nil
	}
	round := g.joinRound()
	if err := g.wait(ctx, round.done); err != nil {
		return 0, err
	}
	if err := g.reach(ctx, round.index); err != nil {
		return 0, err
	}
	return g.Applied(), nil
}

// Applied returns the index that a View would show at least.
func (g *Group) Applied() uint64 { return g.at.Load().Index }

// WaitApplied returns once a View shows index.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error {
	if g.Applied() < index && !g.status.Load().leads() {
		g.joinRound() // so that the leader holds nothing back
	}
	return g.reach(ctx, index)
}

func (g *Group) reach(ctx context.Context, index uint64) error {
	for at := g.at.Load(); at.Index < index; at = g.at.Load() {
		if err := g.wait(ctx, at.passed); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) wait(ctx context.Context, event <-chan struct{}) error {
	g.waiters.Add(1)
	defer g.waiters.Add(-1)
	if r := g.replica.Load(); r != nil {
		r.applyNow()
	}
	select {
	case <-event:
		return nil
	case <-g.done:
		return errStopped
	case <-ctx.Done():
		return noAnswer(ctx.Err(), g.ID())
	}
}

func noAnswer(cause error, id GroupID) error {
	return fmt.Errorf("%w: %w", branch.ErrUnavailable.Withf("no answer from group %d; check that most of its nodes are up", id), cause)
}

// View returns the applied state. A removed copy goes on showing its last
// state. Once the host is closed, the view is empty and its Index is 0.
func (g *Group) View() *View {
	state := g.host.state
	if !state.enter() {
		return &View{Reader: NewMemory()}
	}
	if i := state.share(g); i != nil {
		return g.viewOf(i)
	}
	g.commit.RLock()
	defer g.commit.RUnlock()
	if g.parted != nil {
		return &View{g.reader(g.parted), g.stored, func() {
			state.views.Done()
			runtime.KeepAlive(g)
		}}
	}
	return g.viewOf(state.capture(g))
}

func (g *Group) reader(source pebble.Reader) reader {
	return reader{source, g.ID(), g.host.state.bulk}
}

func (g *Group) viewOf(i *instant) *View {
	return &View{g.reader(i.snapshot), i.at, func() {
		g.host.state.leave(i)
		g.host.state.views.Done()
	}}
}

func (g *Group) position() position { return g.at.Load().position }

// advance runs write, which moves the stored state to the given position.
func (g *Group) advance(to position, write func()) {
	g.commit.Lock()
	defer g.commit.Unlock()
	write()
	g.stored = to
	g.host.state.outdate(g)
}

// announce releases those who wait for a position that both the stored state
// and the Machine have reached.
func (g *Group) announce(at position) { close(g.at.Swap(&applied{at, make(chan struct{})}).passed) }

// replace moves to a state that did not come from the log; write makes it durable.
func (g *Group) replace(to position, write func()) {
	g.advance(to, write)
	check(g.machine.Load(g.reader(g.host.state.of(g.ID())), to.Index))
	g.announce(to)
	fault.Point("consensus.state-replaced")
	g.log.restart(to)
}

// detach ends this copy's part in Raft, and waits for its writes.
func (g *Group) detach() {
	if r := g.replica.Swap(nil); r != nil {
		r.stop()
		g.status.Store(&status{Group: g.ID()})
		g.proposals.abandon()
	}
}

// part keeps the last state for as long as anyone holds g: a reader that has
// passed its Barrier must not find the keys gone.
func (g *Group) part() {
	g.commit.Lock()
	defer g.commit.Unlock()
	g.parted = g.host.state.keep(g.ID())
	runtime.AddCleanup(g, g.host.state.release, g.parted)
}
