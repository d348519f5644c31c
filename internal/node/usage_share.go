package node

// How the nodes' shares of the branches' usage are gathered. Every share that a sum may lack must show as a gap.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/manifest"
)

const shareMethod rpc.Method[shareRequest, usageShare] = "usage.share"

const shareTimeout = 3 * time.Second

// shareRequest asks for some handles' counts, or with By for all scores.
type shareRequest struct {
	Handles []branch.ID
	By      string
}

type usageShare struct {
	Used    map[branch.ID]api.Consumption
	Scores  map[branch.ID]float64
	Unheard usageGap
	Run     uint64
	Closing bool // another node may have its counts already, so it gives none
	// Inheriting says that it may have the counts of a node that has given them too, a moment before it began to close.
	Inheriting bool
}

// usageGap applies to the handles below Before.
type usageGap struct {
	api.UsageGap
	Before branch.ID
}

func (n *node) ownShare(ctx context.Context, r *shareRequest) (*usageShare, error) {
	b := &n.books
	own := &usageShare{Used: b.Read(r.Handles), Run: b.run}
	if by, ok := usage.Orders[r.By]; ok {
		own.Scores = b.Scores(by)
	}
	own.Inheriting = b.inheriting.Load() > 0
	var err error
	own.Unheard, err = n.unheard(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closing {
		return &usageShare{Run: b.run, Closing: true}, nil
	}
	return own, err
}

// gather passes each node's share to add, and returns what is missing from them.
//
// Counts that change hands meanwhile could be missed, so it begins again until the manifest shows the same books before and after.
func (n *node) gather(ctx context.Context, r shareRequest, add func(*usageShare)) usageGaps {
	began := time.Now()
	for {
		shelf := n.shelf()
		shares := n.askShares(ctx, shelf, r)
		steady := n.stillHas(ctx, shelf)
		moving := !steady
		for name, share := range shares {
			moving = moving || share == nil && !n.inRoster(name) || share != nil && (share.Closing || share.Inheriting)
		}
		if moving && time.Since(began) < shareTimeout && retry.Sleep(ctx, 20*time.Millisecond) {
			continue
		}
		gaps := lostShares(shelf)
		if !steady {
			gaps[api.UsageGap{Node: n.config.Name, Reason: "it cannot tell which nodes have counts just now"}] = math.MaxInt64
		}
		for name, share := range shares {
			if share == nil || share.Closing {
				gaps[api.UsageGap{Node: name, Reason: "it does not answer"}] = math.MaxInt64
				continue
			}
			add(share)
			gaps[share.Unheard.UsageGap] = max(gaps[share.Unheard.UsageGap], share.Unheard.Before)
		}
		return gaps
	}
}

// askShares has an entry for each node whose books are open. It is nil unless the process that opened them has answered.
func (n *node) askShares(ctx context.Context, shelf manifest.Shelf, r shareRequest) map[string]*usageShare {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	shares := map[string]*usageShare{}
	for name, books := range shelf.Books {
		if !books.Open {
			continue
		}
		asking.Go(func() {
			var share *usageShare
			if n.inRoster(name) {
				if said, err := shareMethod.Call(ctx, n.host.Client(consensus.NodeName(name)), &r); err == nil && said.Run == books.Run {
					share = said
				}
			}
			mu.Lock()
			defer mu.Unlock()
			shares[name] = share
		})
	}
	asking.Wait()
	return shares
}

// stillHas reports whether the manifest is known to have changed no books since it had this shelf.
func (n *node) stillHas(ctx context.Context, shelf manifest.Shelf) bool {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	return n.manifest.Sync(ctx) == nil && n.shelf().Version == shelf.Version
}

func lostShares(shelf manifest.Shelf) usageGaps {
	gaps := usageGaps{
		{Node: "every node", Reason: "it began counting after the branch was made"}:        shelf.Since,
		{Node: shelf.Departed.Node, Reason: "it has been removed, and its counts with it"}: shelf.Departed.Before,
	}
	for name, books := range shelf.Books {
		gaps[api.UsageGap{Node: name, Reason: "it has stopped without handing over its counts"}] = books.Lost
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
