package consensus

import "context"

// A node's peers notice when its disk goes back in time: see witness. A cluster of one node has none, and needs a witness outside it.

// Disk says how far a node's log has got.
type Disk struct {
	Life    uint64 // see Host.Life
	Started uint64 // writes found at this start
	Writes  uint64 // durable writes, now
}

// Disk returns this node's.
func (h *Host) Disk() Disk { return Disk{h.Life(), h.startWrites, h.log.writes.Load()} }

// SetLoneWitness has tell called between each command's commit and its outcome, while the cluster has only this node.
func (h *Host) SetLoneWitness(tell func(context.Context)) { h.loneWitness.Store(&tell) }

func (h *Host) tellLoneWitness(ctx context.Context) {
	if tell := h.loneWitness.Load(); tell != nil && h.Size() == 1 {
		(*tell)(ctx)
	}
}
