// Package fork takes exact cuts of a branch, and makes new branches of them.
package fork

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

const (
	cutTimeout = 5 * time.Second // for one attempt
	// One cut of a branch may be taken while the last becomes durable. More would be shared by fewer forks each.
	cutLanes = 2
	// A cut is of use to later forks for about two seconds, until the next horizon.
	mostLatest = 4096
)

// Rows knows the database servers.
type Rows interface {
	// CutUnless marks an instant on a branch's home, or returns an earlier cut that shows the same rows.
	// It may call taken once the instant has passed, and before the cut is durable.
	CutUnless(ctx context.Context, view *branch.View, earlier *branch.RowCut, taken func()) (branch.RowCut, error)
	// TwinCuts returns cuts of other branches of that home at the same instant, in the order of their ids.
	TwinCuts(context.Context, branch.RowCut, []branch.ID) ([]*branch.Cut, error)
	// Managed reports whether main's server can be home to no branch.
	Managed() bool
	// Real returns a server's real databases.
	Real(context.Context, branch.HostID) (*realdb.Server, error)
}

// Cutter takes cuts. Every request for a cut of one branch goes to the leader of
// its shard, which takes their instants one at a time. A request joins only a cut that has
// not started, so its instant lies between the request and the reply, and all
// the requests that arrive during one cut share the next.
type Cutter struct {
	Real       RealLimits         // set before it is used
	claims     singleflight.Group // and shipments
	ships      chan struct{}
	spreadings sync.Map // by the parent's id
	doors      atomic.Pointer[func(context.Context, realdb.Errand) realdb.Report]

	host     *consensus.Host
	manifest *manifest.Manifest
	index    *index.Index
	rows     Rows

	latest *otter.Cache[branch.ID, *branch.Cut] // that this node has taken

	mu     sync.Mutex
	queues map[branch.ID]*queue // of the branches that are being cut
}

type queue struct {
	waiting *batch // nil if nobody waits
	lanes   int
	turn    sync.Mutex // to have the branch stand still
}

// needs are what a request, or any in a batch, asks of a cut.
type needs struct {
	_     struct{} `cbor:",toarray"`
	Fresh bool     // an earlier cut will not do
	Files bool     // it has those that a local mount has yet to send
}

// batch is one cut and the requests that wait for it.
type batch struct {
	needs needs
	done  chan struct{}
	cut   *branch.Cut
	err   error
}

func (b *batch) end(cut *branch.Cut, err error) {
	b.cut, b.err = cut, err
	close(b.done)
}

type cutRequest struct {
	_      struct{} `cbor:",toarray"`
	Branch branch.ID
	Needs  needs
}

const cutMethod consensus.LeaderMethod[cutRequest, branch.Cut] = "fork.cut"

// NewCutter returns a Cutter that also answers other nodes' requests.
func NewCutter(host *consensus.Host, m *manifest.Manifest, ix *index.Index, rows Rows) *Cutter {
	c := &Cutter{host: host, manifest: m, index: ix, rows: rows, ships: make(chan struct{}, shipsAtOnce), queues: map[branch.ID]*queue{}}
	c.latest = otter.Must(&otter.Options[branch.ID, *branch.Cut]{MaximumSize: mostLatest})
	cutMethod.Handle(host, c.join)
	return c
}

// Take returns a cut of the branch at some instant during the call.
func (c *Cutter) Take(ctx context.Context, view *branch.View) (*branch.Cut, error) {
	return c.take(ctx, view, needs{Fresh: true, Files: true})
}

// take may, unless the cut is to be fresh, return an earlier one that shows the branch as it is at such an instant.
// Its snapshot then says nothing of other branches.
func (c *Cutter) take(ctx context.Context, view *branch.View, n needs) (*branch.Cut, error) {
	return retry.WhileBusy(ctx, func() (*branch.Cut, error) {
		cut, err := cutMethod.Call(ctx, c.host, index.GroupOf(view.Shard), &cutRequest{Branch: view.Branch, Needs: n})
		if !n.Files && errors.Is(err, branch.ErrOwned) {
			err = branch.ErrBusy.Withf("a fork or merge of the branch is waiting for its local mount; try again")
		}
		return cut, err
	})
}

func (c *Cutter) join(ctx context.Context, _ *consensus.Group, request *cutRequest) (*branch.Cut, error) {
	view, err := c.manifest.View(ctx, request.Branch)
	if err != nil {
		return nil, err
	}
	b := c.enqueue(view, request.Needs) //nolint:contextcheck // the cut outlives any one of its requests
	select {
	case <-b.done:
		return b.cut, b.err
	case <-ctx.Done():
		return nil, branch.ErrUnavailable.Withf("gave up waiting for a cut: %v", context.Cause(ctx))
	}
}

func (c *Cutter) enqueue(view *branch.View, n needs) *batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queues[view.Branch]
	if q == nil {
		q = new(queue)
		c.queues[view.Branch] = q
	}
	if q.waiting == nil {
		q.waiting = &batch{done: make(chan struct{})}
		if q.lanes < cutLanes {
			q.lanes++
			go c.cutWhileWanted(view, q)
		}
	}
	all := &q.waiting.needs
	all.Fresh, all.Files = all.Fresh || n.Fresh, all.Files || n.Files
	return q.waiting
}

func (c *Cutter) cutWhileWanted(view *branch.View, q *queue) {
	for {
		b, m, err := c.takeTurn(view, q)
		switch {
		case b == nil:
			return
		case err != nil:
			b.end(nil, err)
		default:
			b.end(c.finish(m))
		}
	}
}

// takeTurn gives the waiting batch its instant. If there is none, it gives up the lane.
func (c *Cutter) takeTurn(view *branch.View, q *queue) (*batch, *marking, error) {
	q.turn.Lock()
	defer q.turn.Unlock()
	b := c.start(view.Branch, q, true)
	if b == nil {
		return nil, nil, nil
	}
	m, err := mishap.Value(func() (*marking, error) { return c.cut(view, b.needs) })
	if errors.Is(err, branch.ErrOwned) { // a local mount has failed to answer, and those who came meanwhile have waited long enough
		if next := c.start(view.Branch, q, false); next != nil {
			next.end(nil, err)
		}
	}
	return b, m, err
}

// start closes the waiting batch to new requests and returns it.
func (c *Cutter) start(id branch.ID, q *queue, orLeave bool) (b *batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, q.waiting = q.waiting, nil
	if b == nil && orLeave {
		q.lanes--
		if q.lanes == 0 {
			delete(c.queues, id)
		}
	}
	return b
}
