package merge

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	// undoTimeout bounds how long a merge waits for the cut that its revert would need. Without one it is tried again.
	undoTimeout = 10 * time.Second
	// undoAge is the age at which that cut is taken again, lest reclaim overtake it.
	undoAge = time.Second / 2
)

// marker takes the cut of the target's rows that a revert needs. Any instant at which the merge's are prepared will do.
type marker struct {
	*Merger
	wanted bool

	taking sync.WaitGroup
	taken  time.Time
	cut    branch.RowCut
	err    error
}

// start takes the cut in the background.
func (k *marker) start(ctx context.Context, plan *branch.Merge) {
	if !k.wanted {
		return
	}
	k.taking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, undoTimeout)
		defer cancel()
		k.cut, k.err = mishap.Value(func() (branch.RowCut, error) { return k.Rows.Cut(ctx, plan.Target) })
		k.taken = time.Now()
	})
}

// take returns a recent cut, or a zero one if none is wanted.
func (k *marker) take(ctx context.Context, plan *branch.Merge) (branch.RowCut, error) {
	k.taking.Wait()
	if time.Since(k.taken) > undoAge {
		k.start(ctx, plan)
		k.taking.Wait()
	}
	if k.err != nil {
		return branch.RowCut{}, branch.ErrBusy.Withf("nothing was merged, since the target could not be cut for a revert; try again (%v)", k.err)
	}
	return k.cut, nil
}

// reverted returns the target of a merge that can be reverted.
func (m *Merger) reverted(ctx context.Context, id branch.MergeID) (view *branch.View, err error) {
	if err := m.Manifest.Sync(ctx); err != nil {
		return nil, err
	}
	m.Manifest.Read(func(s *manifest.State) {
		if kept := s.Kept(id); kept != nil {
			view = s.TargetOf(kept)
		} else {
			err = manifest.NotKept(id)
		}
	})
	return view, err
}
