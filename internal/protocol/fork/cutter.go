// Package fork takes exact cuts of a branch, and makes new branches of them.
package fork

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

// cutTimeout bounds one attempt at a cut.
const cutTimeout = 5 * time.Second

// Rows knows the database servers.
type Rows interface {
	// Cut marks an instant on a branch's home.
	Cut(context.Context, *branch.View) (branch.RowCut, error)
	// TwinCuts returns cuts of other branches of that home at the same instant, in the order of their ids.
	TwinCuts(context.Context, branch.RowCut, []branch.ID) ([]*branch.Cut, error)
	// Managed reports whether main's server can be home to no branch.
	Managed() bool
	// Real returns a server's real databases.
	Real(context.Context, branch.HostID) (*realdb.Server, error)
}

// Cutter takes cuts. Every request for a cut of one branch goes to the leader of
// its shard, which takes them one at a time. A request joins only a cut that has
// not started, so its instant lies between the request and the reply, and all
// the requests that arrive during one cut share the next.
type Cutter struct {
	Real   RealLimits // set before it is used
	claims singleflight.Group

	host     *consensus.Host
	manifest *manifest.Manifest
	index    *index.Index
	rows     Rows

	mu   sync.Mutex
	next map[branch.ID]*batch // present while the branch is being cut; nil if nobody waits
}

// batch is one cut and the requests that wait for it.
type batch struct {
	done chan struct{}
	cut  *branch.Cut
	err  error
}

const cutMethod consensus.LeaderMethod[branch.ID, branch.Cut] = "fork.cut"

// NewCutter returns a Cutter that also answers other nodes' requests.
func NewCutter(host *consensus.Host, m *manifest.Manifest, ix *index.Index, rows Rows) *Cutter {
	c := &Cutter{host: host, manifest: m, index: ix, rows: rows, next: map[branch.ID]*batch{}}
	cutMethod.Handle(host, c.join)
	return c
}

// Take returns a cut of the branch at some instant during the call.
func (c *Cutter) Take(ctx context.Context, view *branch.View) (*branch.Cut, error) {
	return retry.WhileBusy(ctx, func() (*branch.Cut, error) {
		return cutMethod.Call(ctx, c.host, index.GroupOf(view.Shard), &view.Branch)
	})
}

func (c *Cutter) join(ctx context.Context, _ *consensus.Group, id *branch.ID) (*branch.Cut, error) {
	view, err := c.manifest.View(ctx, *id)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	b, cutting := c.next[*id]
	if b == nil {
		b = &batch{done: make(chan struct{})}
		c.next[*id] = b
	}
	c.mu.Unlock()
	if !cutting {
		go c.cutWhileWanted(view) //nolint:contextcheck // the cut outlives any one of its requests
	}
	select {
	case <-b.done:
		return b.cut, b.err
	case <-ctx.Done():
		return nil, branch.ErrUnavailable.Withf("gave up waiting for a cut: %v", context.Cause(ctx))
	}
}

func (c *Cutter) cutWhileWanted(view *branch.View) {
	var silent error // a local mount has just failed to answer, and those who came meanwhile have waited long enough
	for b := c.start(view.Branch); b != nil; b = c.start(view.Branch) {
		if silent != nil {
			b.err, silent = silent, nil
			close(b.done)
			continue
		}
		b.cut, b.err = mishap.Value(func() (*branch.Cut, error) { return c.cut(view) })
		if errors.Is(b.err, branch.ErrOwned) {
			silent = b.err
		}
		close(b.done)
	}
}

// start closes the waiting batch to new requests and returns it.
func (c *Cutter) start(id branch.ID) *batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.next[id]
	c.next[id] = nil
	if b == nil {
		delete(c.next, id)
	}
	return b
}

// cut has any local mount of the branch send its changes, and stand still.
func (c *Cutter) cut(view *branch.View) (cut *branch.Cut, err error) {
	err = owner.Cut(context.Background(), c.index, view, func() (_ branch.Version, err error) {
		cut, err = c.mark(view)
		for errors.Is(err, branch.ErrUnavailable) && c.host.FrozenWithin(cutTimeout) { // a writer ahead of it is waiting for a backup
			time.Sleep(cutTimeout / 50)
			cut, err = c.mark(view)
		}
		return cut.Index, err
	})
	return cut, err
}

// mark marks the database while the branch's files and objects stand still.
func (c *Cutter) mark(view *branch.View) (*branch.Cut, error) {
	ctx, cancel := context.WithTimeout(context.Background(), cutTimeout)
	defer cancel()
	cut := &branch.Cut{Branch: view.Branch}
	var err error
	cut.Index, err = c.index.Cut(ctx, view, func(ctx context.Context) (err error) {
		fault.Point("cut.held")
		cut.Rows, err = c.rows.Cut(ctx, view)
		fault.Point("cut.marked")
		return err
	})
	return cut, err
}
