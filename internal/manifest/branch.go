package manifest

import (
	"fmt"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Limits on the branch tree.
const (
	MaxDepth    = 10_000
	MaxBranches = 1_000_000
)

// Phase is how far a branch is through its life.
type Phase byte

// A branch is live, then discarded, then retired once every store has fenced it.
// It is forgotten when nothing depends on it and the stores have dropped it.
const (
	Live Phase = iota
	Discarded
	Retired
)

// Branch is a branch's record.
type Branch struct {
	ID       branch.ID         `cbor:"1,keyasint"`
	Name     string            `cbor:"2,keyasint"`
	Parent   branch.ID         `cbor:"3,keyasint,omitempty"`
	Marker   uint64            `cbor:"4,keyasint,omitempty"` // of its cut of Parent
	Shard    branch.ShardID    `cbor:"5,keyasint,omitempty"`
	Depth    uint16            `cbor:"6,keyasint,omitempty"`
	ReadOnly bool              `cbor:"7,keyasint,omitempty"`
	Phase    Phase             `cbor:"8,keyasint,omitempty"`
	Created  int64             `cbor:"9,keyasint"`            // Unix milliseconds
	Expires  int64             `cbor:"10,keyasint,omitempty"` // likewise; only for display
	Deadline time.Duration     `cbor:"11,keyasint,omitempty"` // on the manifest's clock
	Labels   map[string]string `cbor:"12,keyasint,omitempty"`
	Host     branch.HostID     `cbor:"13,keyasint,omitempty"`
	Gap      branch.ID         `cbor:"14,keyasint,omitempty"` // how many of the ids just before its own have other homes
	Database *branch.Database  `cbor:"15,keyasint,omitempty"`
	Maker    TokenID           `cbor:"30,keyasint,omitempty"` // the token that forked it, if not the admin's

	Moved Moved `cbor:"80,keyasint,omitzero"`
	Veils Veils `cbor:"81,keyasint,omitempty"`

	Bounds   Bounds `cbor:"100,keyasint,omitzero"`
	Archived bool   `cbor:"82,keyasint,omitempty"` // see relocate.go

	Losses  []branch.Loss `cbor:"70,keyasint,omitempty"` // that its user has not accepted; see loss.go
	Silence *branch.Loss  `cbor:"71,keyasint,omitempty"` // one that may yet be made good

	RealDatabases   bool                            `cbor:"90,keyasint,omitempty"` // see real.go
	ForkedDatabases bool                            `cbor:"91,keyasint,omitempty"` // it has chosen to make none
	Shipped         map[branch.HostID]branch.RealID `cbor:"92,keyasint,omitempty"` // of a real database; see ship.go

	LastMerge branch.MergeID `cbor:"16,keyasint,omitempty"` // the latest in its log
	Borrows   []branch.ID    `cbor:"17,keyasint,omitempty"` // see borrow.go
	Bases     []branch.ID    `cbor:"18,keyasint,omitempty"` // see keepBases
	Reverted  bool           `cbor:"31,keyasint,omitempty"` // see noteReverted
	Bystander bool           `cbor:"85,keyasint,omitempty"` // it is Reverted only for work that it had from main
	// BorrowsFrom gives, for those of Borrows where it is known, the first id that a child can have and inherit the loan.
	BorrowsFrom map[branch.ID]branch.ID `cbor:"32,keyasint,omitempty"`
}

// node is a branch in memory.
type node struct {
	Branch
	*handle
	view       branch.View
	parent     *node
	dependants int // children, and merges that name it
	readers    int // itself while it is live, and each child that has any; see Bounds
}

func (n *node) save(w consensus.Writer) { put(w, key(branchRecord, uint64(n.ID)), n.Branch) }

// link adds a record to the tree. Its parent and cut are already there.
func (s *State) link(b Branch) *node {
	n := &node{Branch: b, view: branch.View{Branch: b.ID, Succeeds: b.Moved.Handle, Move: b.Moved.By, Shard: b.Shard, Host: b.Host, ReadOnly: b.ReadOnly, Database: b.Database}}
	n.view.RealDatabases, n.view.ForkedDatabases, n.view.MaxBytes = b.RealDatabases, b.ForkedDatabases, b.Bounds.MaxBytes
	if b.Moved.By == branch.Relocation {
		n.view.Move, n.view.Relocated = branch.Rebase, b.Moved.Pending == nil
	}
	if n.view.IsReal() && b.Phase == Live {
		s.real.Set(b.ID, n)
	}
	if b.ID != branch.Main {
		n.parent = s.node(b.Parent)
		n.parent.dependants++
		n.view.Parent, n.view.Cut = &n.parent.view, s.holdCut(b.Marker)
	}
	s.joinHandle(n)
	s.branches.Set(b.ID, n)
	s.count(n, 0, 1)
	if b.Borrows != nil || b.Bases != nil {
		s.borrowers[b.ID] = n
	}
	switch b.Phase {
	case Live:
		s.count(n, 1, 0)
		s.reserve(n)
		if b.Moved.Pending != nil {
			s.linkHeir(n)
		} else {
			s.install(n)
		}
	case Discarded:
		s.unfenced[b.ID] = n
	case Retired:
		s.retired[b.ID] = n
	}
	return n
}

// install gives a live branch its handle.
func (s *State) install(n *node) {
	n.holder = n
	s.enrol(n)
	if n.Database == nil {
		s.names[n.Name] = n
	} else {
		owner := s.handleOf(n.Database.Owner)
		owner.databases = append(owner.databases, n)
		s.handles.Set(n.Database.Owner, owner) // a database can be older than any record of its owner
	}
	if n.Deadline != 0 {
		s.expiring.Set(n)
	}
}

func (s *State) node(id branch.ID) *node {
	n, _ := s.branches.Get(id)
	return n
}

func (s *State) live(id branch.ID) (*node, *branch.Error) {
	n := s.node(id)
	if n == nil || n.Phase != Live {
		return nil, branch.ErrDiscarded
	}
	return n, nil
}

func (s *State) named(name string) (*node, *branch.Error) {
	n := s.names[name]
	if n == nil {
		return nil, branch.ErrNotFound.Withf("no branch is named %q; `tine list` shows those that exist", name)
	}
	return n, nil
}

// Fork creates Count branches of one cut. With no Name, each is named after its id.
type Fork struct {
	Cut      *branch.Cut       `cbor:"1,keyasint"`
	Name     string            `cbor:"2,keyasint,omitempty"`
	Count    int               `cbor:"3,keyasint"`
	ReadOnly bool              `cbor:"4,keyasint,omitempty"`
	Labels   map[string]string `cbor:"5,keyasint,omitempty"`
	Life     Life              `cbor:"6,keyasint"`
	Host     string            `cbor:"7,keyasint,omitempty"` // the only row host to use
	AtHome   bool              `cbor:"8,keyasint,omitempty"` // a snapshot that is to stay where its parent writes

	FirstDatabaseOnly bool `cbor:"-"` // so the command has no Inherit

	OffMain bool    `cbor:"20,keyasint,omitempty"` // main's server can be no branch's home
	Spaced  bool    `cbor:"21,keyasint,omitempty"` // see placement; releases before 0.7.0 did not set it
	Reset   *Reset  `cbor:"80,keyasint,omitempty"`
	Rebase  *Rebase `cbor:"81,keyasint,omitempty"`

	RealDatabases *bool `cbor:"90,keyasint,omitempty"` // nil for the parent's choice
	RealOnMain    bool  `cbor:"91,keyasint,omitempty"` // main's server may have such databases

	MaxBytes int64 `cbor:"100,keyasint,omitempty"` // zero for the parent's, or a share of the token's

	maker     TokenID       // from the command's bearer
	databases int           // that each new branch inherits
	bounds    Bounds        // of each; see limits.go
	home      branch.HostID // of a relocation
}

func (f *Fork) name(i int) string {
	if f.Name == "" || f.Count == 1 {
		return f.Name
	}
	return fmt.Sprintf("%s-%d", f.Name, i+1)
}

func (s *State) fork(w consensus.Writer, f *Fork) Outcome {
	parent, err := s.admit(f.Cut)
	switch {
	case err != nil:
		return Outcome{Err: err}
	case s.Hold.Stands():
		return Outcome{Err: branch.ErrDetaching}
	case parent.Depth >= MaxDepth:
		return Outcome{Err: branch.ErrLimit.Withf("%q is %d forks deep, which is the limit; merge it and fork from the target", parent.Name, MaxDepth)}
	case f.Rebase != nil:
		return s.beginRebase(w, f)
	case f.Reset != nil:
		return s.reset(w, f, parent)
	case len(s.names)+f.Count > MaxBranches:
		return Outcome{Err: branch.ErrLimit.Withf("a cluster holds at most %d branches; discard some", MaxBranches)}
	}
	for i := range f.Count {
		if s.names[f.name(i)] != nil {
			return Outcome{Err: branch.ErrExists.Withf("a branch named %q already exists; discard it or choose another name", f.name(i))}
		}
	}
	if err := s.boundFork(f, parent); err != nil {
		return Outcome{Err: err}
	}
	homes, err := s.placement(f, parent)
	if err == nil {
		err = homes.keepToReal(f, parent)
	}
	if err != nil {
		return Outcome{Err: err}
	}
	s.addCut(w, f.Cut)
	made := make([]Branch, f.Count)
	for i := range made {
		b := Branch{
			Parent: parent.ID, Marker: f.Cut.Rows.Marker, Depth: parent.Depth + 1,
			ReadOnly: f.ReadOnly, Created: f.Life.Now, Labels: f.Labels, Maker: f.maker, Losses: parent.Losses, Bounds: f.bounds,
		}
		for b.Name == "" || s.names[b.Name] != nil { // a user may have taken a generated name
			b.ID, b.Name = s.NextBranch, f.name(i)
			if b.Name == "" {
				b.Name = fmt.Sprintf("b%d", b.ID)
			}
			s.NextBranch++
		}
		b.Shard = branch.Home(b.ID, s.Shards)
		b.RealDatabases, b.ForkedDatabases = f.makesReal(parent), !s.before9 && f.makesForked(parent)
		if b.RealDatabases {
			s.Format, s.HadReal = format, true
		}
		if b.Bounds != (Bounds{}) {
			s.Format = format
		}
		homes.place(&b)
		b.Expires, b.Deadline = s.expiry(f.Life)
		s.link(b).save(w)
		made[i] = b
	}
	homes.save(w, made)
	return Outcome{Branches: made}
}
