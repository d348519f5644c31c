package shard

import (
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Branch is what a shard knows of one branch besides its versions. A branch
// that nobody has written, leased or fenced has none stored.
type Branch struct {
	Head     branch.Version `cbor:"1,keyasint,omitempty"` // of its latest change
	Written  int64          `cbor:"2,keyasint,omitempty"` // bytes, over its life
	Leases   []Lease        `cbor:"3,keyasint,omitempty"`
	Merge    branch.MergeID `cbor:"4,keyasint,omitempty"` // the merge that is staged
	Closed   bool           `cbor:"5,keyasint,omitempty"` // whether Merge is closed
	ClosedAt branch.Version `cbor:"6,keyasint,omitempty"` // of the latest merge to be closed
	Finished branch.MergeID `cbor:"7,keyasint,omitempty"` // the highest revealed or unstaged
	Fenced   bool           `cbor:"8,keyasint,omitempty"`
	Retired  bool           `cbor:"9,keyasint,omitempty"`
	Retiring string         `cbor:"10,keyasint,omitempty"` // the key at which Retire stopped
	Frozen   branch.Version `cbor:"11,keyasint,omitempty"` // of the Freeze that stands
	Detached bool           `cbor:"12,keyasint,omitempty"`
	Newest   blob.ID        `cbor:"13,keyasint,omitempty"` // the greatest upload that it has committed
	Leaving  bool           `cbor:"14,keyasint,omitempty"` // Frozen can no longer be thawed
	Answered uint64         `cbor:"15,keyasint,omitempty"` // requests, over its life; see request.go
	Revealed branch.Version `cbor:"20,keyasint,omitempty"` // by the merge Finished, if release 0.3.0 ended it

	Unfinished []Unfinished `cbor:"21,keyasint,omitempty"` // see ended.go

	Steps   int              `cbor:"22,keyasint,omitempty"` // of the Commit that staged Merge
	StepsOf uint64           `cbor:"24,keyasint,omitempty"` // its Attempt
	Stepped []branch.Version `cbor:"23,keyasint,omitempty"` // at which some of those have been revealed

	RowWriter branch.RowWriter `cbor:"31,keyasint,omitempty"` // see Claim
	Still     branch.Hold      `cbor:"80,keyasint,omitempty"`
	Repeated  bool             `cbor:"81,keyasint,omitempty"` // it has applied a Commit.Repeat

	Tail  Tail `cbor:"16,keyasint,omitzero"`
	Grown bool `cbor:"17,keyasint,omitempty"` // it has outgrown a tail

	dropped bool
	wrote   *filter // only in a Machine's memory
}

// Branch returns the state of a branch whose home this is.
func (s State) Branch(id branch.ID) Branch {
	b, ok := load[Branch](s, branches.of(id))
	if !ok && s.inFence(id) {
		return Branch{Fenced: true, dropped: true}
	}
	return b
}

// recentBranches bounds the branches that a Machine keeps decoded.
const recentBranches = 8192

// recent holds live branches as they are stored. A branch that it lacks, and whose id is above floor, has
// neither a record nor a fence. Branches are mostly discarded in the order of their ids, so that covers new ones.
type recent struct {
	branches map[branch.ID]Branch
	floor    branch.ID
}

func (r *recent) load(s State) {
	clear(r.branches)
	r.floor = branch.Main
	if id, ok := s.lastNumber(branches); ok {
		r.floor = max(r.floor, branch.ID(id))
	}
	if slot, ok := s.lastNumber(fences); ok {
		r.floor = max(r.floor, branch.ID(slot)*branch.ID(s.Home.Shards))
	}
}

func (r *recent) forget(id branch.ID) {
	delete(r.branches, id)
	r.floor = max(r.floor, id)
}

// Branch spares most commands a lookup.
func (s *step) Branch(id branch.ID) Branch {
	if b, ok := s.recent.branches[id]; ok || id > s.recent.floor {
		return b
	}
	return s.State.Branch(id)
}

func (s *step) save(id branch.ID, b *Branch) {
	if len(s.recent.branches) == recentBranches {
		for id := range s.recent.branches {
			s.recent.forget(id)
		}
	}
	s.recent.branches[id] = *b
	if b.Fenced {
		s.recent.forget(id)
	}
	s.w.Set(branches.of(id), codec.Marshal(b))
}
