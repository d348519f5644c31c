package node

// A node's books are its counts of the branches' usage. They are in memory, and manifest/books.go says how their loss is known.
//
// A node that stops in good order hands them to another, which counts them as its own from then on.
// A node that turns a client away before it knows the branch cannot count that. This too is a gap, of every branch that there was.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/manifest"
)

// inheritMethod answers false if the node has taken nothing, since it is starting or stopping itself.
const inheritMethod rpc.Method[estate, bool] = "usage.inherit"

const (
	// handOverGrace is what a stopping node gives another to take its books.
	handOverGrace = 1500 * time.Millisecond
	// leavingTakes is how long a running node may take to learn of its removal, and stop.
	leavingTakes = 8 * time.Second
)

// books are what a node keeps in order to give its share.
type books struct {
	*usage.Ledger
	run        uint64
	turnedAway atomic.Bool  // since unheard was last moved
	inheriting atomic.Int32 // estates whose counts it may have, and of which the manifest has yet to hear

	mu      sync.Mutex
	unheard usageGap // the handles that may have had a client turned away, here or by a node whose books came here
	closing bool
}

// estate is the books of a node that is stopping.
type estate struct {
	Node       string
	Run        uint64
	Used       map[branch.ID]api.Consumption
	Unheard    usageGap
	TurnedAway bool
}

// noteTurnedAway takes the name of a listener. The clients of the file door and the control API are Tine's own, which try another node.
func (b *books) noteTurnedAway(at string) {
	if at == "SQL" || at == "S3" {
		b.turnedAway.Store(true)
	}
}

// stockDirectory is the directory of the SQL and S3 doors.
type stockDirectory struct{ directory }

func (d stockDirectory) Open(ctx context.Context, user string) (branch.Access, error) {
	access, err := d.directory.Open(ctx, user)
	if (errors.Is(err, branch.ErrUnavailable) || errors.Is(err, branch.ErrBusy)) && !errors.Is(ctx.Err(), context.Canceled) {
		d.books.turnedAway.Store(true)
	}
	return access, err
}

// openBooks precedes the opening of the doors, so the books are handed over only once those have closed.
func (n *node) openBooks(ctx context.Context) error {
	b := &n.books
	b.run = rand.Uint64()
	slow := time.Duration(cmp.Or(n.config.SlowRequestMS, 1000)) * time.Millisecond
	b.Ledger = &usage.Ledger{Node: n.config.Name, Slow: slow, NameOf: func(handle branch.ID) (name string) {
		n.manifest.Read(func(s *manifest.State) { name = s.NameOf(handle) })
		return name
	}}
	shareMethod.Handle(n.peers, n.ownShare)
	if err := n.moveBooks(ctx, manifest.MoveBooks{Step: manifest.OpenBooks, Node: n.config.Name, Run: b.run}); err != nil {
		return err
	}
	inheritMethod.Handle(n.peers, n.inherit)
	n.onStop(n.handOverBooks)
	var keeping sync.WaitGroup
	keeping.Go(func() { n.keepBooks(ctx) })
	n.onStop(keeping.Wait)
	return nil
}

func (n *node) moveBooks(ctx context.Context, move manifest.MoveBooks) error {
	_, err := n.manifest.Do(ctx, manifest.Command{Books: &move})
	return err
}

func (n *node) keepBooks(ctx context.Context) {
	const trimEvery = 30
	var removals sync.WaitGroup
	defer removals.Wait()
	var removing sync.Map
	for turn := 1; retry.Sleep(ctx, time.Second); turn++ {
		_, _ = n.unheard(ctx) // the next turn tries again
		for name := range n.shelf().Books {
			if n.inRoster(name) {
				continue
			}
			if _, begun := removing.LoadOrStore(name, nil); !begun { // in case whoever removed it has died
				removals.Go(func() {
					defer removing.Delete(name)
					_ = n.removeBooks(ctx, name, leavingTakes) // likewise
				})
			}
		}
		if turn%trimEvery == 0 {
			n.books.Trim(func(handle branch.ID) (live bool) {
				n.manifest.Read(func(s *manifest.State) { live = s.Holder(handle).ID != 0 || handle >= s.NextBranch })
				return live
			})
		}
	}
}

func (n *node) shelf() (shelf manifest.Shelf) {
	n.manifest.Read(func(s *manifest.State) { shelf = s.Shelf() })
	return shelf
}

func (n *node) inRoster(name string) bool {
	return slices.ContainsFunc(n.host.Roster(), func(peer consensus.NodeInfo) bool { return string(peer.Name) == name })
}

// nextHandle returns a number above that of every branch that has been forked.
func (n *node) nextHandle(ctx context.Context) (next branch.ID, _ error) {
	err := n.readManifest(ctx, func(s *manifest.State) error {
		next = s.NextBranch
		return nil
	})
	return next, err
}

// unheard returns the gap that is left by the clients that have been turned away.
func (n *node) unheard(ctx context.Context) (usageGap, error) {
	b := &n.books
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.turnedAway.Swap(false) {
		next, err := n.nextHandle(ctx)
		if err != nil {
			b.turnedAway.Store(true)
			return usageGap{}, err
		}
		b.unheard = usageGap{api.UsageGap{Node: n.config.Name, Reason: "it has turned clients away before it knew their branches"}, next}
	}
	return b.unheard, nil
}

// handOverBooks asks a second node only if the first has surely taken nothing, since counts that two took would be added twice.
func (n *node) handOverBooks() {
	ctx, cancel := context.WithTimeout(context.Background(), handOverGrace)
	defer cancel()
	b := &n.books
	b.mu.Lock()
	b.closing = true
	left := estate{Node: n.config.Name, Run: b.run, Used: b.ReadAll(), Unheard: b.unheard, TurnedAway: b.turnedAway.Load()}
	b.mu.Unlock()
	for _, heir := range heirsOf(n.host.Name(), n.host.Roster(), errors.Is(n.host.Standing(), consensus.ErrRemoved)) {
		took, err := inheritMethod.Call(ctx, n.host.Client(heir.Name), &left)
		if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			slog.Warn("branches' usage may lack this node's share", "error", err)
			return
		} else if err == nil && *took {
			return
		}
	}
}

// heirsOf returns the nodes to ask, in order. One that has been removed hears from none, so all soon seem down, and it goes by whom it heard last.
func heirsOf(self consensus.NodeName, roster []consensus.NodeInfo, removed bool) []consensus.NodeInfo {
	heirs := slices.DeleteFunc(roster, func(peer consensus.NodeInfo) bool {
		return peer.Name == self || peer.Fitness.Aside || !peer.Up && !removed
	})
	rand.Shuffle(len(heirs), func(i, j int) { heirs[i], heirs[j] = heirs[j], heirs[i] })
	if removed {
		slices.SortFunc(heirs, func(a, b consensus.NodeInfo) int { return cmp.Compare(a.Silence, b.Silence) })
	}
	return heirs
}

// inherit tells the manifest itself, since a node that has been removed cannot.
func (n *node) inherit(ctx context.Context, left *estate) (*bool, error) {
	b := &n.books
	b.mu.Lock()
	if b.closing || !n.open.Load() {
		b.mu.Unlock()
		return new(false), nil
	}
	b.inheriting.Add(1)
	defer b.inheriting.Add(-1)
	b.Inherit(left.Used)
	if left.Unheard.Before > b.unheard.Before {
		b.unheard = left.Unheard
	}
	if left.TurnedAway {
		b.turnedAway.Store(true)
	}
	b.mu.Unlock()
	return new(true), n.moveBooks(ctx, manifest.MoveBooks{Step: manifest.HandBooks, Node: left.Node, Run: left.Run})
}

// removeBooks follows a node's removal. It first gives the node some time to hand them over.
func (n *node) removeBooks(ctx context.Context, name string, patience time.Duration) error {
	next, err := n.nextHandle(ctx)
	if err != nil {
		return err
	}
	run := n.shelf().Books[name].Run
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = n.manifest.Await(waiting, func(s *manifest.State) bool { return !s.Shelf().Books[name].Open }) // or else they are lost
	if n.inRoster(name) {                                                                              // it is a new node, of which this one had yet to hear
		return nil
	}
	return n.moveBooks(ctx, manifest.MoveBooks{Step: manifest.RemoveBooks, Node: name, Run: run, Before: next})
}
