package manifest

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
)

// Committed aborts a merge that has no verdict, and reports whether the one that stands commits it.
// A merge that has finished left nothing to commit.
func (m *Manifest) Committed(ctx context.Context, id branch.MergeID) (bool, error) {
	outcome, err := m.Do(ctx, Command{Decide: &Decide{ID: id, Verdict: Aborted}})
	return outcome.Merge != nil && outcome.Merge.Verdict == Committed, err
}
