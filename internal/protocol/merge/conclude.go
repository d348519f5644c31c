package merge

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

// conclude proposes a verdict, carries out whichever verdict stands, and returns
// the merge's record, or nil if it had already finished. Every step may be
// repeated, by any number of nodes at once.
func (m *Merger) conclude(ctx context.Context, decision manifest.Decide) (*manifest.Merge, error) {
	decision.Report = decision.Report.Bounded()
	outcome, err := m.Manifest.Do(ctx, manifest.Command{Decide: &decision})
	if err != nil || outcome.Merge == nil {
		return nil, err
	}
	fault.Point("merge.decided")
	var plan *branch.Merge
	var earlier []branch.MergeID
	m.Manifest.Read(func(s *manifest.State) { plan, earlier = s.Plan(decision.ID), s.Earlier(outcome.Merge) })
	if plan == nil {
		return outcome.Merge, nil
	}
	var revealed branch.Version
	if outcome.Merge.Verdict == manifest.Committed {
		revealed, err = m.reveal(ctx, plan, earlier, decision.Verdict != manifest.Committed || decision.Report.Written.Xid != 0)
	} else {
		err = errors.Join(m.Index.Unstage(ctx, plan.Target, plan.ID, earlier...), m.Rows.Abort(ctx, plan.Target.Host, plan.ID))
	}
	if err != nil {
		return nil, err
	}
	fault.Point("merge.resolved")
	_, err = m.Manifest.Do(ctx, manifest.Command{Finish: plan.ID, Revealed: revealed})
	fault.Point("merge.finished")
	return outcome.Merge, err
}

// reveal shows rows first. Until the files follow, the target is closed, so a
// reader who has seen the new rows waits for them rather than seeing the old.
// Only the coordinator can know that there are no rows.
func (m *Merger) reveal(ctx context.Context, plan *branch.Merge, earlier []branch.MergeID, rows bool) (branch.Version, error) {
	if rows {
		if err := m.Rows.Commit(ctx, plan.Target.Host, plan.ID); err != nil {
			return 0, err
		}
	}
	fault.Point("merge.rows-committed")
	return m.Index.Reveal(ctx, plan.Target, plan.ID, earlier...)
}
