package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// MaxDatabases is the number of databases that one branch can have besides its first.
const MaxDatabases = 100

// CreateDatabase makes a hidden branch of a cut. It has no name among the branches, and shares its owner's home.
type CreateDatabase struct {
	Database branch.Database `cbor:"1,keyasint"`
	Cut      *branch.Cut     `cbor:"2,keyasint"`
	Replaces branch.ID       `cbor:"3,keyasint,omitempty"` // the shared or sealed one of which it is a copy. If that is gone, the outcome is ErrExists.
}

func (s *State) createDatabase(w consensus.Writer, c *CreateDatabase) Outcome {
	parent, err := s.admit(c.Cut)
	if err != nil {
		return Outcome{Err: err}
	}
	owner := s.handleOf(c.Database.Owner) // which lives as long as parent does
	switch {
	case s.Hold.Stands():
		return Outcome{Err: branch.ErrDetaching}
	case owner.relocating():
		return Outcome{Err: errMoving(owner.last)}
	case c.Replaces != 0:
		if _, err := s.live(c.Replaces); err != nil {
			return Outcome{Err: branch.ErrExists}
		}
	case slices.ContainsFunc(owner.databases, func(n *node) bool { return n.Database.Name == c.Database.Name }):
		return Outcome{Err: branch.ErrExists}
	case len(owner.databases) >= MaxDatabases || parent.Depth >= MaxDepth:
		return Outcome{Err: branch.ErrLimit.Withf("a branch can create at most %d databases, and %d copies of copies; drop some", MaxDatabases, MaxDepth)}
	}
	if err := s.admitReal(c); err != nil {
		return Outcome{Err: err}
	}
	if c.Replaces == 0 && owner.holder != nil {
		if err := s.afford(owner.holder.Bounds.ofDatabase(), 1, 0); err != nil {
			return Outcome{Err: err}
		}
	}
	if c.Database.Real.IsSet() {
		s.Format, s.HadReal = format, true
	}
	s.dropDatabase(w, c.Replaces)
	s.addDatabase(w, c.Database, c.Cut, 0)
	return Outcome{}
}

// addDatabase gives the new database the handle of one that a reset has just discarded, unless succeeds is zero.
func (s *State) addDatabase(w consensus.Writer, database branch.Database, cut *branch.Cut, succeeds branch.ID) {
	owner, parent := s.handleOf(database.Owner).holder, s.node(cut.Branch)
	database.Owner = owner.Handle()
	s.addCut(w, cut)
	b := Branch{ID: s.NextBranch, Parent: parent.ID, Marker: cut.Rows.Marker, Depth: parent.Depth + 1, ReadOnly: owner.ReadOnly, Database: &database}
	s.NextBranch++
	b.Shard = branch.Home(b.ID, s.Shards)
	b.Moved.Handle, b.Bounds = succeeds, owner.Bounds.ofDatabase()
	s.placeOn(w, &b, owner.Host)
	s.link(b).save(w)
}

func (s *State) dropDatabase(w consensus.Writer, id branch.ID) (outcome Outcome) {
	if n := s.node(id); n != nil && n.Database != nil {
		n = n.relocated()
		s.discard(w, n)
		outcome.Hosts = []branch.HostID{n.Host}
	}
	return outcome
}

// Databases returns the views of the databases that a branch has created, oldest first.
func (s *State) Databases(owner branch.ID) (views []*branch.View) {
	for _, database := range s.handleOf(owner).databases {
		views = append(views, &database.view)
	}
	return views
}
