package consensus

import "github.com/tinedb/tine/internal/base/retry"

// A node exits when its disk is full, and all copies of a group hold the same, so they would exit together.
// So each tells the others when its disk runs low, and leaders then keep out whatever can go elsewhere.

// spareBytes leaves room for logs, compactions and a snapshot.
const spareBytes = 2 << 30

// watchRoom is apart from the clock, which a hung disk must not stop.
func (h *Host) watchRoom() {
	for again := true; again; again = retry.Sleep(h.ctx, beaconTicks*tickInterval) {
		usage, err := h.config.FS.GetDiskUsage(h.config.Dir)
		h.cramped.Store(err == nil && usage.AvailBytes < spareBytes)
	}
}

func (p *peers) cramped(node nodeID) bool {
	s := p.sighting(node)
	return s != nil && s.Cramped
}

// Cramped reports whether this copy leads, and the disk of any copy was nearly full at the last tick.
func (g *Group) Cramped() bool { return g.cramped.Load() }
