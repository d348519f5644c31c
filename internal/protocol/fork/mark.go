package fork

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/manifest"
)

// A marking is a cut whose instant has passed. Its marker may not be durable yet, and until then nobody may have it.
// But the branch need stand still only for the instant, so its writers and the next cut go on meanwhile.
type marking struct {
	branch  branch.ID
	version branch.Version
	earlier *branch.Cut // if set, the branch's files and objects are as that shows them

	done chan struct{} // closed when the next two are set
	rows branch.RowCut
	err  error
}

// cut has any local mount of the branch send its changes and stand still, if those are needed.
func (c *Cutter) cut(view *branch.View, n needs) (m *marking, err error) {
	mark := func() (_ branch.Version, err error) {
		m, err = c.mark(view, n.Fresh)
		for errors.Is(err, branch.ErrUnavailable) && c.host.FrozenWithin(cutTimeout) { // a writer ahead of it is waiting for a backup
			time.Sleep(cutTimeout / 50)
			m, err = c.mark(view, n.Fresh)
		}
		return m.version, err
	}
	if n.Files {
		err = owner.Cut(context.Background(), c.index, view, mark)
	} else {
		_, err = mark()
	}
	return m, err
}

// mark takes the database's snapshot while the branch's files and objects stand still.
func (c *Cutter) mark(view *branch.View, fresh bool) (m *marking, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), cutTimeout)
	defer cancel()
	m = &marking{branch: view.Branch, done: make(chan struct{})}
	m.version, err = c.index.Cut(ctx, view, func(_ context.Context, since branch.Version) error {
		fault.Point("cut.held")
		defer fault.Point("cut.marked")
		if !fresh {
			m.earlier = c.reusable(view, since)
		}
		taken := make(chan struct{})
		go c.markRows(view, m, sync.OnceFunc(func() { close(taken) })) //nolint:contextcheck // it outlives the hold
		select {
		case <-taken:
			return nil
		case <-m.done:
			return m.err
		}
	})
	return m, err
}

// reusable returns the latest cut of a branch whose files and objects are as of a version, if it has those and the manifest would admit it.
func (c *Cutter) reusable(view *branch.View, since branch.Version) (cut *branch.Cut) {
	cut, _ = c.latest.GetIfPresent(view.Branch)
	if cut == nil || view.Branch == branch.Main || cut.Index < since && !fault.Planted("stale-cut") || fault.Slow("same-cut") {
		return nil
	}
	c.manifest.Read(func(s *manifest.State) {
		if s.Overtook(cut, view) {
			cut = nil
		}
	})
	return cut
}

func (c *Cutter) markRows(view *branch.View, m *marking, taken func()) {
	defer close(m.done)
	var earlier *branch.RowCut
	if m.earlier != nil {
		earlier = &m.earlier.Rows
	}
	if earlier != nil && view.ReadOnly {
		m.rows = *earlier
		return
	}
	if fault.Slow("early-release") {
		taken = nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), cutTimeout)
	defer cancel()
	m.rows, m.err = mishap.Value(func() (branch.RowCut, error) { return c.rows.CutUnless(ctx, view, earlier, taken) })
}

// finish waits until the cut is durable.
func (c *Cutter) finish(m *marking) (*branch.Cut, error) {
	<-m.done
	if m.err != nil {
		return nil, m.err
	}
	if m.earlier != nil && m.earlier.Rows.Marker == m.rows.Marker {
		return m.earlier, nil
	}
	cut := &branch.Cut{Branch: m.branch, Rows: m.rows, Index: m.version}
	c.latest.Set(m.branch, cut)
	return cut, nil
}
