package merge

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// undoTimeout bounds how long a merge waits for the cut that its revert would need. It lands without one.
const undoTimeout = time.Second

// closeKeeping closes the target, and meanwhile marks what the staged merge is about to replace.
func (m *Merger) closeKeeping(ctx context.Context, plan *branch.Merge, keep time.Duration, decision *manifest.Decide) (err error) {
	var rows branch.RowCut
	var marking sync.WaitGroup
	if keep > 0 {
		marking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, undoTimeout)
			defer cancel()
			if cut, err := m.Rows.Cut(ctx, plan.Target); err != nil {
				slog.Warn("a merge will not be revertible", "merge", plan.ID, "cause", err)
			} else {
				rows = cut
			}
		})
	}
	decision.ClosedAt, err = m.close(ctx, plan)
	marking.Wait()
	if rows.Marker != 0 {
		decision.Before = &branch.Cut{Branch: plan.Target.Branch, Rows: rows, Index: decision.ClosedAt}
	}
	decision.Ended = time.Now().UnixMilli()
	return err
}

// reverted returns the target of a merge that can be reverted.
func (m *Merger) reverted(ctx context.Context, id branch.MergeID) (view *branch.View, err error) {
	if err := m.Manifest.Sync(ctx); err != nil {
		return nil, err
	}
	m.Manifest.Read(func(s *manifest.State) {
		if kept := s.Kept(id); kept != nil {
			view = s.View(kept.Undo.Before.Branch)
		} else {
			err = manifest.NotKept(id)
		}
	})
	return view, err
}
