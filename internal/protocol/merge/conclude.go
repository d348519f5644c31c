package merge

import (
	"context"
	"errors"
	"log/slog"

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
	if plan == nil && outcome.Merge.Verdict == manifest.Committed {
		return nil, nil // the node that finished it may have withdrawn it
	}
	if plan == nil {
		return outcome.Merge, nil
	}
	// Rows are shown first. Until the files follow, the target is closed, so a reader who has seen
	// the new rows waits for them rather than seeing the old. Only the coordinator can know that there are none.
	if outcome.Merge.Verdict == manifest.Committed && (decision.Verdict != manifest.Committed || decision.Report.Written.Xid != 0) {
		if outcome.Merge, err = m.commitRows(ctx, plan, outcome.Merge); err != nil || outcome.Merge == nil {
			return nil, err
		}
	}
	var revealed []branch.Version
	if outcome.Merge.Verdict == manifest.Committed {
		fault.Point("merge.rows-committed")
		revealed, err = m.Index.Reveal(ctx, plan.Target, plan.ID, earlier...)
	} else {
		err = errors.Join(m.Index.Unstage(ctx, plan.Target, plan.ID, earlier...), m.Rows.Abort(ctx, plan.Target.Host, plan.ID))
	}
	if err != nil {
		return nil, err
	}
	fault.Point("merge.resolved")
	finish := manifest.Command{Finish: plan.ID}
	if last := len(revealed) - 1; last >= 0 {
		finish.Stepped, finish.Revealed = revealed[:last], revealed[last]
	}
	_, err = m.Manifest.Do(ctx, finish)
	fault.Point("merge.finished")
	return outcome.Merge, err
}

// commitRows returns the merge's record, which has been withdrawn if its transaction can no longer commit.
func (m *Merger) commitRows(ctx context.Context, plan *branch.Merge, record *manifest.Merge) (*manifest.Merge, error) {
	if lost, err := m.endTransaction(ctx, plan, record.Report.Written); !lost || err != nil {
		return record, err
	}
	slog.Warn("withdrawing a merge whose transaction was rolled back", "merge", plan.ID, "prepared", !record.Report.Written.Held)
	outcome, err := m.Manifest.Do(ctx, manifest.Command{Withdraw: plan.ID})
	return outcome.Merge, err
}

// endTransaction commits the merge's rows if it can. A prepared transaction is lost only if someone
// outside Tine rolls it back. One that is held open is also lost with its coordinator, or its server.
func (m *Merger) endTransaction(ctx context.Context, plan *branch.Merge, written branch.Written) (lost bool, err error) {
	if written.Held {
		oldest := plan.ID
		m.Manifest.Read(func(s *manifest.State) {
			for _, unfinished := range s.Merges() {
				oldest = min(oldest, unfinished.ID)
			}
		})
		landed, err := m.Rows.Settle(ctx, plan.Target.Host, plan.ID, written.Xid, oldest)
		return !landed, err
	}
	if err := m.Rows.Commit(ctx, plan.Target.Host, plan.ID); err != nil || written.Xid == 0 {
		return false, err
	}
	return m.Rows.RolledBack(ctx, plan.Target.Host, written.Xid)
}
