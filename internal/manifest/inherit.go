package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Inherit goes with a Fork, and gives each new branch a fork of every database that the parent has created.
// It is accepted only if the parent had just these databases from before its cut until now, and so at the cut's instant.
type Inherit struct {
	Since branch.ID     `cbor:"1,keyasint"`           // NextBranch, as read before the cut was taken
	Cuts  []*branch.Cut `cbor:"2,keyasint,omitempty"` // of the databases, oldest first, with the snapshot of the Fork's own

	Copies []RealCopy `cbor:"3,keyasint,omitempty"` // of those that are real and not shared
}

func (s *State) forkWithDatabases(w consensus.Writer, f *Fork, inherit *Inherit) Outcome {
	parent, err := s.live(f.Cut.Branch)
	if inherit == nil || err != nil {
		return s.fork(w, f)
	}
	switch {
	case s.databasesChanged(parent, inherit):
		return Outcome{Err: branch.ErrBusy.Withf("%q created or dropped a database while it was being forked; try again", parent.Name)}
	case slices.ContainsFunc(parent.databases, func(n *node) bool { return n.Depth >= MaxDepth }):
		return Outcome{Err: branch.ErrLimit.Withf("a database of %q is %d forks deep, which is the limit; drop it", parent.Name, MaxDepth)}
	case len(inherit.Cuts) > 0 && s.branches.Len()+f.Count*(1+len(inherit.Cuts)) > MaxBranches:
		return Outcome{Err: branch.ErrLimit.Withf("a cluster holds at most %d branches and databases; discard some", MaxBranches)}
	}
	if err := s.checkCopies(parent, inherit); err != nil {
		return Outcome{Err: err}
	}
	replaced := map[string]branch.ID{} // so that their sessions carry on
	if f.Reset != nil && s.names[f.Reset.Name] != nil {
		for _, n := range s.names[f.Reset.Name].databases {
			replaced[n.Database.Name] = n.Handle()
		}
	}
	f.databases = len(inherit.Cuts)
	outcome := s.fork(w, f)
	for _, made := range outcome.Branches {
		for i, cut := range inherit.Cuts {
			s.Format = format
			template := parent.databases[i]
			cut.Index = s.Horizon.Index[template.Shard] // it has no files or objects, so any version will do
			database, _ := inherit.inherited(template.Database)
			database.Owner = made.ID
			if database.Real.IsSet() { // no session can carry on in one
				if made.Host != template.Host {
					database.Real = template.realAt(made.Host)
				}
				delete(replaced, database.Name)
			}
			s.addDatabase(w, database, cut, replaced[database.Name])
		}
	}
	return outcome
}

// databasesChanged reports whether owner may have had other databases than those of inherit, at any time since that was read.
func (s *State) databasesChanged(owner *node, inherit *Inherit) bool {
	if !slices.EqualFunc(owner.databases, inherit.Cuts, func(n *node, cut *branch.Cut) bool { return n.ID == cut.Branch }) {
		return true
	}
	next := inherit.Since // one may have come and gone, and even been forgotten
	s.branches.Ascend(next, func(id branch.ID, n *node) bool {
		if id != next || n.Database != nil && n.Database.Owner == owner.ID {
			return false
		}
		next++
		return true
	})
	return next < s.NextBranch
}
