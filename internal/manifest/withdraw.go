package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// withdraw aborts a committed merge whose prepared transaction was rolled back behind Tine's back. Nothing of it
// has been shown: the target is still closed, and no node reveals its files before it has seen its rows committed.
func (s *State) withdraw(w consensus.Writer, id branch.MergeID) Outcome {
	m, ok := s.merges.Get(id)
	if !ok {
		return Outcome{}
	}
	if m.Verdict != Committed {
		return m.outcome()
	}
	closedAt := m.ClosedAt
	if m.Undo != nil {
		closedAt = m.Undo.Before.Index // the same, and earlier releases recorded only this
		s.releaseCut(w, m.Undo.Before.Rows.Marker)
	}
	for _, of := range slices.Sorted(maps.Keys(s.receipts.of[m.Target])) {
		all := s.receipts.of[m.Target][of]
		kept := slices.DeleteFunc(slices.Clone(all), func(r receipt) bool { return r.At == closedAt })
		if len(kept) == 0 {
			s.removeReceipts(w, m.Target, of)
			continue
		}
		for _, r := range all {
			if r.At == closedAt {
				s.dropReceipt(w, r)
			}
		}
		s.receipts.of[m.Target][of] = kept
	}
	m.Verdict, m.Report, m.Undo = Aborted, Report{}, nil
	m.save(w)
	return m.outcome()
}
