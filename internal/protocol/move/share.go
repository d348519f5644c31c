package move

// After a failover, a row host may be a lodger on another's machine: see manifest.Seat. Its steward then relocates its branches to all
// the others. One node does that, so that the new primary starts a few backends for it, and not a few for each node.
//
// A branch that a client is waiting for goes first, and the client waits for that. To serve it where it is would be slower, since
// nothing there is warm, and would add to the load that must be shed. The rest follow, some at a time.
// A branch that cannot move, or not quickly, is served where it is.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	// A client waits for its branch's move for at most clientWait. It gives up after moveWait if that is slowerBy times what others take.
	clientWait, moveWait, slowerBy = 15 * time.Second, 3 * time.Second, 3
	// So many move at once for their clients, and so many unasked. Those that move together share their transactions.
	hurriedAtOnce, sweptAtOnce = 256, 16
	// shareWriterWait is brief, since the branch's other writers queue behind it.
	shareWriterWait = 200 * time.Millisecond
	// headStart is for the clients that have waited for the promotion: to be moved, and to start backends at their new homes.
	headStart = 8 * time.Second
	// After each of its moves a sweep rests so many times as long as that took. An idle branch costs nothing where it is.
	sweepRest = 2
	// A branch that has had to stay is tried again after stayFor, and twice as late each time.
	stayFor, stayAtMost = 2 * time.Second, 10 * time.Minute
)

// sharing is a steward's account of the branches that it is moving.
type sharing struct {
	seats *semaphore.Weighted

	mu      sync.Mutex
	leaving map[branch.ID]*departure
	went    map[branch.ID]branch.HostID // by parent, whose mirror its other children can use there
	seated  int
	usual   time.Duration // that the latest moves took
}

func newSharing() *sharing {
	return &sharing{seats: semaphore.NewWeighted(hurriedAtOnce), leaving: map[branch.ID]*departure{}, went: map[branch.ID]branch.HostID{}}
}

// A departure is one branch's. It is forgotten once the branch has gone.
type departure struct {
	late  chan struct{} // closed once nobody should wait for it any longer
	again time.Time     // zero while it is under way
	pause time.Duration
}

type hurryRequest struct {
	Branch branch.ID
	Near   branch.HostID
}

const hurryMethod rpc.Method[hurryRequest, struct{}] = "move.hurry"

// Receive precedes a client's login. If the branch is displaced it has that moved, to near if possible, and then returns ErrDiscarded.
func (m *Mover) Receive(ctx context.Context, view *branch.View, near func() branch.HostID) error {
	if view.Host == branch.MainHost {
		return nil
	}
	if err := m.Rows.Hear(ctx, view.Host); err != nil {
		return err
	}
	var hurried bool
	m.Manifest.Read(func(s *manifest.State) { hurried = s.Hurried(view.Branch) })
	if hurried {
		waiting, cancel := context.WithTimeout(ctx, fault.Wait("move", clientWait))
		defer cancel()
		request := &hurryRequest{Branch: view.Branch, Near: near()}
		if !m.hurryAt(waiting, m.Rows.Steward(view.Host), request) { // which may have gone with the machine, and not been missed yet
			_, _ = m.hurry(waiting, request) // if that fails, the branch is served where it is
		}
	}
	_, err := m.Manifest.View(ctx, view.Branch)
	return err
}

// hurryAt reports whether the steward is another node, and has answered or used up the time.
func (m *Mover) hurryAt(ctx context.Context, steward consensus.NodeName, request *hurryRequest) bool {
	if steward == m.Host.Name() {
		return false
	}
	client := m.Host.Client(steward)
	if client == nil {
		return false
	}
	_, err := hurryMethod.Call(ctx, client, request)
	_ = m.Manifest.Sync(ctx)
	return err == nil || ctx.Err() != nil
}

func (m *Mover) displaced(id branch.ID) (displaced bool) {
	m.Manifest.Read(func(s *manifest.State) { displaced = s.Displaced(id) })
	return displaced
}

// hurry returns once a displaced branch has another home, or is not worth waiting for.
func (m *Mover) hurry(ctx context.Context, request *hurryRequest) (*struct{}, error) {
	view, err := m.Manifest.View(ctx, request.Branch)
	if err == nil {
		err = m.Rows.Hear(ctx, view.Host)
	}
	if err != nil || !m.displaced(view.Branch) {
		return &struct{}{}, err
	}
	d, first := m.sharing.begin(view.Branch)
	if first {
		go m.depart(context.WithoutCancel(ctx), view, request.Near, d) // which the client's next try would only have to begin again
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = m.Manifest.Await(ctx, func(s *manifest.State) bool { return !s.Displaced(view.Branch) })
	}()
	select {
	case <-d.late:
	case <-ctx.Done():
	}
	return &struct{}{}, nil
}

// begin returns a branch's departure, and whether the caller is to carry it out.
func (s *sharing) begin(id branch.ID) (_ *departure, first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.leaving[id]
	if last != nil && (last.again.IsZero() || time.Now().Before(last.again)) {
		return last, false
	}
	d := &departure{late: make(chan struct{}), pause: stayFor}
	if last != nil {
		d.pause = min(2*last.pause, stayAtMost)
	}
	s.leaving[id] = d
	return d, true
}

func (m *Mover) depart(ctx context.Context, view *branch.View, near branch.HostID, d *departure) {
	s := m.sharing
	_ = s.seats.Acquire(ctx, 1) // ctx does not end
	began := time.Now()
	moving, end := context.WithCancel(ctx)
	defer end()
	go func() { // a large branch, or one that waits for a mount, must not hold up the rest
		for retry.Sleep(moving, moveWait/10) && !s.isSlow(time.Since(began)) {
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seated--
		s.seats.Release(1)
		close(d.late)
	}()

	s.mu.Lock()
	s.seated++
	if near == branch.MainHost {
		near = s.went[view.Parent.Branch]
	}
	s.mu.Unlock()
	var name string
	m.Manifest.Read(func(state *manifest.State) { name = state.Branch(view.Branch).Name })
	var err error
	if m.displaced(view.Branch) {
		err = mishap.Contain(func() error { return m.relocate(ctx, view.Host, name, manifest.Relocate{Near: near}, shareWriterWait) })
	}
	var now manifest.Branch
	m.Manifest.Read(func(state *manifest.State) { now, _ = state.Named(name) })

	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil && !errors.Is(err, branch.ErrNotFound) && !errors.Is(err, branch.ErrDiscarded) {
		slog.Info("a branch stays on a row host that shares a machine", "branch", name, "why", err)
		d.again = time.Now().Add(d.pause)
		return
	}
	delete(s.leaving, view.Branch)
	if now.ID <= view.Branch {
		return
	}
	s.usual += (time.Since(began) - s.usual) / 2
	if view.Parent.Branch != branch.Main {
		s.went[view.Parent.Branch] = now.Host
	}
}

// Share empties the lodgers of which this node is steward, until ctx ends.
func (m *Mover) Share(ctx context.Context) {
	m.Manifest.EachHost(ctx, func(host manifest.Host) (lodger bool) {
		m.Manifest.Read(func(s *manifest.State) { lodger = s.Landlord(host.ID) != "" })
		return lodger && m.Rows.Steward(host.ID) == m.Host.Name()
	}, func(ctx context.Context, host manifest.Host) {
		slog.Warn("a row host has failed over to another's machine, so its branches are moved to the others", "host", host.Name, "branches", host.Live)
		for retry.Sleep(ctx, fault.Wait("sweep", headStart)) {
			m.sweep(ctx, host.ID)
		}
	})
}

// sweep tries each of a host's displaced branches once, the newest first, since those are likeliest to be in use.
func (m *Mover) sweep(ctx context.Context, host branch.HostID) {
	var views []*branch.View
	m.Manifest.Read(func(s *manifest.State) { views = s.DisplacedFrom(host) })
	for some := range slices.Chunk(views, sweptAtOnce) {
		began := time.Now()
		for _, d := range m.sharing.underWay() {
			<-d.late
		}
		retry.Sleep(ctx, sweepRest*min(time.Since(began), moveWait))
		for _, view := range some {
			if ctx.Err() != nil || !m.displaced(view.Branch) {
				continue
			}
			if d, first := m.sharing.begin(view.Branch); first {
				go m.depart(context.WithoutCancel(ctx), view, branch.MainHost, d)
			}
		}
	}
	m.sharing.forget(m.displaced)
}

// underWay returns the departures that are worth waiting for.
func (s *sharing) underWay() (all []*departure) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.leaving {
		if d.again.IsZero() {
			all = append(all, d)
		}
	}
	return all
}

// isSlow reports whether a move has taken long for a reason of its own. Busy servers make them all slow, and would be busier if their clients gave up.
func (s *sharing) isSlow(taken time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	alone := s.seated == 1
	return taken > fault.Wait("move", clientWait) || taken > fault.Wait("move", moveWait) && (alone || s.usual > 0 && taken > slowerBy*s.usual)
}

// forget lets go of what a sweep has left behind.
func (s *sharing) forget(displaced func(branch.ID) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.went)
	maps.DeleteFunc(s.leaving, func(id branch.ID, d *departure) bool { return !d.again.IsZero() && !displaced(id) })
}
