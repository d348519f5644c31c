package consensus

// A node's peers notice when its disk goes back in time: see witness. They cannot if it has none, if they went back with it,
// or if the only ones that it reaches have been away since. So there can also be a witness outside the cluster.
// The host's owner tells that how far the disk has got, and Config.CheckDisk asks it.

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
)

// Disk says how far a node's log has got.
type Disk struct {
	Life    uint64 // see Host.Life
	Started uint64 // writes found at this start
	Writes  uint64 // durable writes, now
}

// Disk returns this node's.
func (h *Host) Disk() Disk { return Disk{h.Life(), h.startWrites, h.log.writes.Load()} }

// DiskMoved wakes its one reader after Disk.Writes has risen.
func (h *Host) DiskMoved() <-chan struct{} { return h.log.moved }

// SetLoneWitness has tell called between each command's commit and its outcome, while the cluster has only this node.
func (h *Host) SetLoneWitness(tell func(context.Context)) { h.loneWitness.Store(&tell) }

func (h *Host) tellLoneWitness(ctx context.Context) {
	if tell := h.loneWitness.Load(); tell != nil && h.Size() == 1 {
		(*tell)(ctx)
	}
}

// askOutside is for a disk that the nodes have vouched for. It returns nil if the node may be admitted.
//
// If the outside witness is silent, the word of all the other nodes will do, provided that one of them is admitted.
// They have then not all gone back together, and none is missing that may know better.
func (h *Host) askOutside(asked []NodeName, answers map[NodeName]*greeting) error {
	if h.config.CheckDisk == nil || h.cleared || len(asked) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, joinTimeout)
	defer cancel()
	err := h.config.CheckDisk(ctx, h.Disk())
	if err == nil {
		return nil
	}
	h.behind = h.behind || errors.Is(err, branch.ErrInvalid)
	running := false
	for _, answer := range answers {
		running = running || answer.Roster != nil
	}
	switch {
	case h.behind && running: // until then it keeps its id, so that an operator can still accept the loss
		h.disown()
	case running && len(answers) == len(asked):
		return nil
	}
	return err
}
