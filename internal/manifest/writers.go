package manifest

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Fate says whether the past of a key must still name a branch.
func (m *Manifest) Fate(id branch.ID) (fate branch.Fate) {
	m.Read(func(s *State) {
		if s.Forgotten(id) {
			fate = s.writers.Fate(id)
		}
	})
	return fate
}

// sampledCuts is how many CutsOfMain returns beside the oldest.
const sampledCuts = 32

// CutsOfMain makes a Manifest a branch.Reclaim. The first is no real cut: it has the oldest instant of each store.
func (m *Manifest) CutsOfMain() (cuts []*branch.Cut) {
	oldest := &branch.Cut{Branch: branch.Main}
	m.Read(func(s *State) {
		oldest.Rows, oldest.Index = s.Horizon.Rows, s.Horizon.Index[branch.MainShard]
		for _, held := range s.cuts {
			if held.Branch != branch.Main {
				continue
			}
			oldest.Index = min(oldest.Index, held.Index)
			if oldest.Rows.Snapshot.Covers(held.Rows.Snapshot) {
				oldest.Rows = held.Rows
			}
			if len(cuts) < sampledCuts {
				cuts = append(cuts, held.Cut)
			}
		}
	})
	slices.SortFunc(cuts, func(a, b *branch.Cut) int { return cmp.Compare(a.Rows.Snapshot.Xmax, b.Rows.Snapshot.Xmax) })
	return append([]*branch.Cut{oldest}, cuts...)
}

func (s *State) saveWriters(w consensus.Writer, changed []branch.ID) {
	for _, id := range changed {
		if writer := s.writers.Get(id); writer != nil {
			put(w, key(writerRecord, uint64(id)), writer)
		} else {
			w.Delete(key(writerRecord, uint64(id)))
		}
	}
}

// noteTaker need not be undone if the merge is withdrawn: a taker too many only puts off pruning.
func (s *State) noteTaker(w consensus.Writer, plan *branch.Merge) {
	var lineage []branch.ID
	for view := plan.Source; view != nil; view = view.Parent {
		if !view.ReadOnly {
			lineage = append(lineage, view.Branch)
		}
	}
	s.saveWriters(w, s.writers.Merged(lineage, plan.Target.Branch))
}
