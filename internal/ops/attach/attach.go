// Package attach keeps main and the real paths of a tree and a bucket alike: it
// adopts what is there, writes main back, and adopts or reports outside changes.
//
// A ledger in main's shard says what is at each real path. Every step compares
// main, the ledger and the path, and is conditional on what it found. So steps
// may be repeated, and run on several nodes at once.
package attach

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

const (
	followPause = 200 * time.Millisecond
	retryPause  = 3 * time.Second
	auditPause  = 5 * time.Second
	// readyWait lets a small store be attached without any client noticing.
	readyWait = 3 * time.Second
)

var mainView = &branch.View{Branch: branch.Main, Shard: branch.MainShard}

// ErrDetached is the answer to everything once Tine has left its stores.
var ErrDetached = branch.ErrDiscarded.Withf("Tine has been detached from its stores; use them directly, and stop this cluster")

// Duty repeats a round of background work, with pauses, on one node or so.
type Duty func(ctx context.Context, name string, pause time.Duration, round func(context.Context) error)

// Stores is one node's access to the real paths.
type Stores struct {
	index    *index.Index
	mirrors  []*mirror
	attached atomic.Bool
	detached atomic.Bool
}

// New leaves out the stores that have no real paths, as stand-ins do not.
func New(x *index.Index, stores map[index.Space]*blob.Store) *Stores {
	s := &Stores{index: x}
	for _, space := range []index.Space{index.Files, index.Objects} {
		if stores[space].Plain() != nil {
			s.mirrors = append(s.mirrors, newMirror(x, space, stores[space]))
		}
	}
	return s
}

// Run attaches the stores and then keeps them current, until ctx ends or Tine
// is detached. It returns an error if they cannot be attached.
func (s *Stores) Run(ctx context.Context, duty Duty) error {
	ctx, stop := context.WithCancelCause(ctx)
	var jobs sync.WaitGroup
	for _, m := range s.mirrors {
		m.allowStragglers(true)
		afterwards := func(name string, pause time.Duration, round func(context.Context) error) {
			jobs.Go(func() {
				duty(ctx, name+" "+string(m.store()), pause, func(ctx context.Context) error {
					if attached, err := s.isAttached(ctx); !attached {
						return err
					}
					return round(ctx)
				})
			})
		}
		jobs.Go(func() {
			duty(ctx, "attach "+string(m.store()), followPause, func(ctx context.Context) error {
				err := m.adoptAll(ctx)
				if isRefusal(err) {
					stop(err)
				}
				return err
			})
		})
		jobs.Go(func() { m.examineReported(ctx) })
		jobs.Go(func() { m.defend(ctx) })
		jobs.Go(func() { m.keepPulse(ctx) })
		jobs.Go(func() { m.watchRules(ctx) })
		afterwards("write back", followPause, m.follow)
		afterwards("digest", followPause, m.digestAll)
		afterwards("retry", retryPause, m.retry)
		afterwards("audit", auditPause, m.audit)
		afterwards("sweep", auditPause, m.sweep)
		afterwards("pulse", pulsePause, m.outdate)
		afterwards("forget originals", formerPause, m.forgetFormers)
		if m.blobs.Versioned() != nil {
			afterwards("copy overwritten", retryPause, m.copyOwed)
		}
	}
	if s.index.AwaitDetached(ctx) == nil {
		s.detached.Store(true)
	}
	stop(nil)
	jobs.Wait()
	for _, m := range s.mirrors {
		m.allowStragglers(false)
		m.stragglers.running.Wait()
	}
	if cause := context.Cause(ctx); isRefusal(cause) {
		return cause
	}
	return nil
}

// Detached reports whether Tine has left the stores. A node asks before it touches them.
func (s *Stores) Detached(ctx context.Context) (bool, error) {
	detached, err := s.index.Detached(ctx)
	if detached {
		s.detached.Store(true)
	}
	return detached, err
}

func (s *Stores) isAttached(ctx context.Context) (bool, error) {
	if s.attached.Load() {
		return true, nil
	}
	for _, m := range s.mirrors {
		if listing, err := m.listing(ctx); !listing.done {
			return false, err
		}
	}
	s.attached.Store(true)
	return true, nil
}

// Ready returns nil if main's files and objects are all there to be read or forked.
func (s *Stores) Ready(ctx context.Context) error {
	if s.detached.Load() {
		return ErrDetached
	}
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if attached, err := s.isAttached(ctx); attached || err != nil {
			return err
		}
		if time.Since(start) > readyWait {
			return branch.ErrBusy.Withf("the stores are still being attached; 'tine status' shows how far that has got")
		}
	}
}
