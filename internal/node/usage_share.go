package node

// A node's share of the branches' usage, and how the shares are gathered.
//
// Counts are in memory, so a sum can lack a share in three ways, and each must show as a gap. A node does not answer.
// Or it began counting after the branch was forked. Or it has left the cluster, which every node that has run since
// before the fork remembers, while any other has a gap of its own. Handles are numbered in order of forking, so
// "after the fork" is a comparison of numbers, and needs no clock.
//
// A node that turns a client away before it knows the branch cannot count that. This too is a gap, of every branch that there was.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/manifest"
)

const shareMethod rpc.Method[shareRequest, usageShare] = "usage.share"

const (
	shareTimeout = 3 * time.Second
	// maxDeparted bounds the removed nodes that are remembered. The latest one's gap covers every branch that an earlier one's did.
	maxDeparted = 16
)

// shareRequest asks for some handles' counts, or with By for all scores.
type shareRequest struct {
	Handles []branch.ID
	By      string
}

type usageShare struct {
	Used   map[branch.ID]api.Consumption
	Scores map[branch.ID]float64
	Gaps   []usageGap
	Roster []string // which may be newer than the asker's
}

// usageGap applies to the handles below Before.
type usageGap struct {
	api.UsageGap
	Before branch.ID
}

// books are what a node keeps in order to give its share.
type books struct {
	*usage.Ledger
	opened     usageGap
	turnedAway atomic.Bool // since unheard was last moved

	mu       sync.Mutex
	roster   []string
	departed []usageGap
	unheard  branch.ID // the handles below it may have had a client turned away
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

// openBooks precedes the opening of the doors.
func (n *node) openBooks(ctx context.Context) error {
	b := &n.books
	b.roster = n.rosterNames()
	next, err := n.nextHandle(ctx)
	for err != nil && retry.Sleep(ctx, 100*time.Millisecond) {
		next, err = n.nextHandle(ctx)
	}
	if err != nil {
		return err
	}
	reason := fmt.Sprintf("it started at %s, after the branch was made, and has no counts from before", time.Now().UTC().Format(time.RFC3339))
	b.opened = usageGap{api.UsageGap{Node: n.config.Name, Reason: reason}, next}
	slow := time.Duration(cmp.Or(n.config.SlowRequestMS, 1000)) * time.Millisecond
	b.Ledger = &usage.Ledger{Node: n.config.Name, Slow: slow, NameOf: func(handle branch.ID) (name string) {
		n.manifest.Read(func(s *manifest.State) { name = s.NameOf(handle) })
		return name
	}}
	shareMethod.Handle(n.peers, n.ownShare)
	var keeping sync.WaitGroup
	keeping.Go(func() { n.keepBooks(ctx) })
	n.onStop(keeping.Wait)
	return nil
}

func (n *node) keepBooks(ctx context.Context) {
	const trimEvery = 30
	for turn := 1; retry.Sleep(ctx, time.Second); turn++ {
		_, _ = n.laterGaps(ctx) // the next turn tries again
		if turn%trimEvery == 0 {
			n.books.Trim(func(handle branch.ID) (live bool) {
				n.manifest.Read(func(s *manifest.State) { live = s.Holder(handle).ID != 0 || handle >= s.NextBranch })
				return live
			})
		}
	}
}

// nextHandle returns a number above that of every branch that has been forked.
func (n *node) nextHandle(ctx context.Context) (next branch.ID, _ error) {
	err := n.readManifest(ctx, func(s *manifest.State) error {
		next = s.NextBranch
		return nil
	})
	return next, err
}

func (n *node) rosterNames() (names []string) {
	for _, peer := range n.host.Roster() {
		names = append(names, string(peer.Name))
	}
	return names
}

// laterGaps returns those left by the clients that this node has turned away, and by the nodes that it has seen removed.
func (n *node) laterGaps(ctx context.Context) ([]usageGap, error) {
	b := &n.books
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.turnedAway.Swap(false) {
		next, err := n.nextHandle(ctx)
		if err != nil {
			b.turnedAway.Store(true)
			return nil, err
		}
		b.unheard = next
	}
	unheard := usageGap{api.UsageGap{Node: n.config.Name, Reason: "it has turned clients away before it knew their branches"}, b.unheard}
	roster := n.rosterNames()
	for _, name := range b.roster {
		if _, stays := slices.BinarySearch(roster, name); stays {
			continue
		}
		next, err := n.nextHandle(ctx)
		if err != nil {
			return nil, err
		}
		b.departed = append(b.departed, usageGap{api.UsageGap{Node: name, Reason: "it has been removed, and its counts with it"}, next})
	}
	b.roster, b.departed = roster, b.departed[max(len(b.departed)-maxDeparted, 0):]
	return append(slices.Clone(b.departed), unheard), nil
}

func (n *node) ownShare(ctx context.Context, r *shareRequest) (*usageShare, error) {
	later, err := n.laterGaps(ctx)
	own := &usageShare{Used: n.books.Read(r.Handles), Gaps: append(later, n.books.opened), Roster: n.rosterNames()}
	if by, ok := usage.Orders[r.By]; ok {
		own.Scores = n.books.Scores(by)
	}
	return own, err
}

// gather passes each node's share to add, one at a time, and returns what is missing from them.
func (n *node) gather(ctx context.Context, r shareRequest, add func(*usageShare)) usageGaps {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	gaps, answered := usageGaps{}, map[string]bool{}
	for _, peer := range n.host.Roster() {
		asking.Go(func() {
			said, err := shareMethod.Call(ctx, n.host.Client(peer.Name), &r)
			mu.Lock()
			defer mu.Unlock()
			answered[string(peer.Name)] = err == nil
			if err != nil {
				return
			}
			add(said)
			for _, gap := range said.Gaps {
				gaps[gap.UsageGap] = max(gaps[gap.UsageGap], gap.Before)
			}
			for _, name := range said.Roster {
				if _, known := answered[name]; !known {
					answered[name] = false
				}
			}
		})
	}
	asking.Wait()
	for name, did := range answered {
		if !did {
			gaps[api.UsageGap{Node: name, Reason: "it does not answer"}] = math.MaxInt64
		}
	}
	return gaps
}

// usageGaps has the Before of each gap.
type usageGaps map[api.UsageGap]branch.ID

// of returns those that apply to a handle, in order of node.
func (g usageGaps) of(handle branch.ID) []api.UsageGap {
	all := slices.SortedFunc(maps.Keys(g), func(a, b api.UsageGap) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Reason, b.Reason))
	})
	return slices.DeleteFunc(all, func(gap api.UsageGap) bool { return handle >= g[gap] })
}
