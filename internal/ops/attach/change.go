package attach

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// A copy that was made since the last beat has the pulse too. Two rules keep it from costing a write.
//
// Before a node first writes to a store it must find a pulse there that is newer than its own arrival. Another node makes that if one can,
// so a newcomer joins the store that the rest use. If none can, it makes the pulse itself, and so outdates every store but its own.
//
// Soon after any write there is another beat, which outdates the copies that lack it.

// beatAfter is how long a write waits for a beat, which the writes of all nodes meanwhile share.
const beatAfter = 2 * time.Second

// volume tells a directory from another that is later mounted at its path. It is zero for a bucket.
type volume struct{ device, inode uint64 }

type changes struct {
	home     atomic.Pointer[volume]
	moving   *semaphore.Weighted
	unbeaten chan struct{}
	askOther func(context.Context, index.Space) bool
}

func newChanges() changes {
	return changes{moving: semaphore.NewWeighted(1), unbeaten: make(chan struct{}, 1)}
}

// AskOthersBy takes, before any use, the way to have another node call Beat. That reports whether one did.
func (s *Stores) AskOthersBy(ask func(context.Context, index.Space) bool) {
	for _, m := range s.mirrors {
		m.changes.askOther = ask
	}
}

// Beat makes a pulse for a newcomer to find, and reports whether it did. A node that has yet to move in
// makes only the store's first, and only if it is senior: it has run for longer than the one that asks.
func (s *Stores) Beat(ctx context.Context, space index.Space, senior bool) bool {
	for _, m := range s.mirrors {
		if m.space == space {
			now, err := m.volume(ctx)
			return err == nil && (m.changes.livesOn(now) || senior && !m.hasPulse()) && m.beat(ctx) == nil
		}
	}
	return false
}

// hasPulse goes by this node's last look at the ledger. A store without one has yet to be written.
func (m *mirror) hasPulse() bool {
	pulse := m.pulse.Load()
	return pulse != nil && *pulse != ""
}

func (m *mirror) volume(ctx context.Context) (volume, error) {
	if err := m.present(ctx); err != nil || !m.plain.Mounted() {
		return volume{}, err
	}
	root, err := m.plain.Stat(ctx, blob.Root)
	return volume{root.Device, root.Inode}, err
}

func (c *changes) livesOn(v volume) bool {
	home := c.home.Load()
	return home != nil && *home == v
}

// inStep marks the context of a step's jobs. The step as a whole is one change, which spares each of its writes ten calls to a file server.
type inStep struct{}

// change makes a write, and fails unless the store was the live one throughout.
func (m *mirror) change(ctx context.Context, write func() error) error {
	if ctx.Value(inStep{}) != nil {
		return write()
	}
	if err := m.moveIn(ctx); err != nil {
		return err
	}
	defer m.oweBeat()
	if err := write(); err != nil {
		return err
	}
	return m.moveIn(ctx) // a tree can be unmounted at any time
}

// moveIn is present for a node that writes.
func (m *mirror) moveIn(ctx context.Context) error {
	c := &m.changes
	now, err := m.volume(ctx)
	if err != nil || c.livesOn(now) {
		return err
	}
	if err := c.moving.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.moving.Release(1)
	if c.livesOn(now) {
		return nil
	}
	if c.askOther == nil || !c.askOther(ctx, m.space) {
		if err := m.beat(ctx); err != nil {
			return err
		}
	}
	if _, err := m.recallPulse(ctx); err != nil {
		return err
	}
	if err := m.owned(ctx); err != nil {
		return err
	}
	c.home.Store(&now)
	return nil
}

func (m *mirror) oweBeat() {
	select {
	case m.changes.unbeaten <- struct{}{}:
	default:
	}
}

// keepPulse moves in, so that this node can answer newcomers. Until ctx ends, it then sees to it that a beat follows each of its writes.
func (m *mirror) keepPulse(ctx context.Context) {
	for !m.hasPulse() && retry.Sleep(ctx, followPause) {
	}
	for ctx.Err() == nil && m.moveIn(ctx) != nil && retry.Sleep(ctx, retryPause) {
	}
	for {
		select {
		case <-m.changes.unbeaten:
		case <-ctx.Done():
			return
		}
		before, err := m.recallPulse(ctx)
		if !retry.Sleep(ctx, beatAfter) {
			return
		}
		now := before
		if err == nil {
			now, err = m.recallPulse(ctx)
		}
		if err != nil || now == before && m.beat(ctx) != nil {
			m.oweBeat()
		}
	}
}
