package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/consensus"
)

// Fate says whether the past of a key must still name a branch.
func (s *State) Fate(id branch.ID) ancestry.Fate {
	if !s.Forgotten(id) {
		return ancestry.Readable
	}
	return s.writers.Fate(id)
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
	if plan.Undo == nil {
		s.saveWriters(w, s.writers.Merged(lineage, plan.Target.Branch))
	} else if plan.Forgets {
		s.saveWriters(w, s.writers.Forgot(plan.Target.Branch))
	}
}

// forgets reports whether a revert gives back, or takes again, the work of a branch that does not descend from its target.
func (s *State) forgets(plan *branch.Merge) bool {
	return slices.ContainsFunc(s.undone(plan), func(r receipt) bool { return r.Undone || s.isForeign(r) })
}

// ancient returns the version of main's that every cut sees, kept or yet to come.
func (s *State) ancient() branch.Version {
	oldest := s.Horizon.Index[branch.MainShard]
	for _, cut := range s.cuts {
		if cut.Branch == branch.Main {
			oldest = min(oldest, cut.Index)
		}
	}
	return oldest
}

// candidates returns the instants at which a key's base may be, of those that stay readable throughout the merge.
func (s *State) candidates(plan *branch.Merge) (instants []branch.Instant) {
	add := func(at branch.Instant) {
		if !slices.ContainsFunc(instants, func(other branch.Instant) bool { return sameCut(other.Cut, at.Cut) }) {
			instants = append(instants, at)
		}
	}
	for _, at := range slices.Concat([]branch.Instant{plan.Base, plan.Left}, plan.Agreed, s.latestShared(plan)) {
		if s.instant(at.Cut) != nil {
			add(at)
		}
	}
	if plan.Since != nil {
		add(*plan.Since)
	}
	for _, side := range []*branch.View{plan.Source, plan.Target} {
		for view := side; view != nil; view = view.Parent {
			for _, cut := range []*branch.Cut{plan.Known[view.Branch], plan.Holds()[view.Branch], view.Cut} {
				if cut != nil && s.instant(cut) != nil {
					add(*s.instant(cut))
				}
			}
		}
	}
	return instants
}
