package consensus

import (
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// nodeID names one life of a node: it changes when the disk is lost or goes back in time.
type nodeID uint64

// replicaID is a Raft id: a nodeID, and the number of the membership change that
// added the copy. So no id is ever used twice, nor by a copy that has forgotten a vote.
type replicaID uint64

const serialBits = 24

func newNodeID() nodeID { return 1 + rand.N[nodeID](1<<(63-serialBits)) }

func (n nodeID) replica(serial uint64) replicaID { return replicaID(uint64(n)<<serialBits | serial) }
func (r replicaID) node() nodeID                 { return nodeID(r >> serialBits) }
func (r replicaID) serial() uint64               { return uint64(r) & (1<<serialBits - 1) }

// members is a group's Raft configuration. It is never changed in place.
type members struct {
	Voters   []replicaID `cbor:"1,keyasint"`
	Learners []replicaID `cbor:"2,keyasint"`
	Changes  uint64      `cbor:"3,keyasint"`
}

func (m members) all() []replicaID { return slices.Concat(m.Voters, m.Learners) }

func (m members) votes(id replicaID) bool { return slices.Contains(m.Voters, id) }

// on returns the member that is on a node, or 0.
func (m members) on(node nodeID) replicaID {
	for _, id := range m.all() {
		if id.node() == node {
			return id
		}
	}
	return 0
}

// removed reports whether id has been a member, and is no longer one.
func (m members) removed(id replicaID) bool {
	return id.serial() <= m.Changes && m.on(id.node()) != id
}

func (m members) with(change *pb.ConfChange) members {
	id := replicaID(change.GetNodeId())
	without := func(ids []replicaID) []replicaID {
		return slices.DeleteFunc(slices.Clone(ids), func(other replicaID) bool { return other == id })
	}
	next := members{without(m.Voters), without(m.Learners), m.Changes + 1}
	switch change.GetType() {
	case pb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	case pb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, id)
	default:
	}
	return next
}

func (m members) confState() *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, id := range m.Voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	for _, id := range m.Learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return state
}
