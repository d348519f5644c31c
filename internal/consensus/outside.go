package consensus

// A node's peers notice when its disk goes back in time: see witness. They cannot if it has none, if they went back with it,
// or if the only ones that it reaches have been away since. So there can also be a witness outside the cluster.
// The host's owner tells that how far the disk and the groups have got, and Config.CheckDisk asks it.

import (
	"context"
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tinedb/tine/internal/branch"
)

// Disk says how far a node's log has got.
type Disk struct {
	Cluster uint64
	Life    uint64 // see Host.Life
	Started uint64 // writes found at this start
	Writes  uint64 // durable writes, now
}

// Disk returns this node's.
func (h *Host) Disk() Disk { return Disk{h.Cluster(), h.Life(), h.startWrites, h.log.writes.Load()} }

// DiskMoved wakes its one reader after Disk.Writes has risen.
func (h *Host) DiskMoved() <-chan struct{} { return h.log.moved }

// Reach is a committed entry of a group's log. Both numbers only rise.
type Reach struct{ Index, Term uint64 }

// Floors has the last Reach of each group that the outside witness had heard of when a node started.
type Floors map[GroupID]Reach

// Raise takes in a group's Reach.
func (f Floors) Raise(id GroupID, to Reach) {
	f[id] = Reach{max(f[id].Index, to.Index), max(f[id].Term, to.Term)}
}

// Witness returns nil once a command's outcome may be given out.
type Witness func(context.Context, GroupID, Reach) error

// SetWitness has tell called between each command's commit and its outcome.
func (h *Host) SetWitness(tell Witness) { h.outside.Store(&tell) }

func (g *Group) tellWitness(ctx context.Context) error {
	tell := g.host.outside.Load()
	if tell == nil {
		return nil
	}
	at := g.position()
	return (*tell)(ctx, g.ID(), Reach{at.Index, at.Term})
}

// ErrPutBack is the Standing of a node that lacks what the outside witness has heard of, with no peer to refill it.
var ErrPutBack = branch.ErrInvalid.Withf("this node's directory has been put back in time, and lacks writes that it had acknowledged; " +
	"unless the other nodes can refill it, stop the nodes, bring back the latest directories if you can, and then run DELETE FROM tine.disks in the database")

// belowFloor reports whether a request for votes must not be sent, since this copy lacks an entry that was committed.
//
// While disks keep their writes such a copy cannot win, so this costs no election. Nor can it pass the pre-vote,
// and if it has, a majority lacks that entry too. A hand-over skips the pre-vote, and so proves nothing.
func (r *replica) belowFloor(request *pb.Message) bool {
	floors := r.host.floors.Load()
	if floors == nil {
		return false
	}
	floor := (*floors)[r.group.ID()]
	if request.GetIndex() >= floor.Index && request.GetLogTerm() >= floor.Term {
		return false
	}
	if handedOver := len(request.GetContext()) > 0; !handedOver {
		r.host.putBack.Store(true)
	}
	return true
}

// askOutside is for a disk that the nodes have vouched for. It returns nil if the node may be admitted.
//
// If the outside witness is silent, the word of all the other nodes will do, provided that one of them is admitted.
// None is then missing that may know better, and that one passes on its floors, since they may all have gone back together.
func (h *Host) askOutside(asked []NodeName, answers map[NodeName]*greeting) error {
	if h.config.CheckDisk == nil || h.cleared || len(asked) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, joinTimeout)
	defer cancel()
	floors, err := h.config.CheckDisk(ctx, h.Disk(), slices.Collect(maps.Keys(h.specs)))
	if err == nil {
		h.floors.Store(&floors)
		return nil
	}
	h.behind = h.behind || errors.Is(err, branch.ErrInvalid)
	running, floors := false, Floors{}
	for _, answer := range answers {
		running = running || answer.Roster != nil
		for id, floor := range answer.Floors {
			floors.Raise(id, floor)
		}
	}
	switch {
	case h.behind && running: // until then it keeps its id, so that an operator can still accept the loss
		h.disown()
	case running && len(answers) == len(asked):
		h.floors.Store(&floors)
		return nil
	}
	return err
}
