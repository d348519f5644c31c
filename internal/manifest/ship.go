package manifest

// A real database that is sealed can have copies on other row hosts, which its hidden branch records. A fork, a reset or a relocation
// puts a branch only where each of its real databases already is. So nobody waits for one, and no branch needs another host's.
// The copies go when the hidden branch does, as when its owner claims the database, but for those that forks have been given.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// spreadFrom is how many forks of one parent are worth a copy of its real databases on every host. Fewer stay together anyway.
const spreadFrom = 2 * slack

// Shipped records a copy, or with none forgets one that has been lost.
type Shipped struct {
	Database branch.ID     `cbor:"1,keyasint"`
	Host     branch.HostID `cbor:"2,keyasint"`
	Copy     branch.RealID `cbor:"3,keyasint,omitzero"`
}

func (s *State) shipped(w consensus.Writer, c *Shipped) Outcome {
	n, live := s.real.Get(c.Database)
	switch {
	case !live:
		return Outcome{Err: branch.ErrBusy.Withf("a real database was claimed or dropped while it was being copied; try again")}
	case c.Copy.IsSet() && n.Shipped[c.Host].IsSet():
		return Outcome{}
	case !c.Copy.IsSet() && s.handleOf(n.Database.Owner).relocating(): // it is about to have that copy, whose loss then marks it
		return Outcome{}
	case c.Copy.IsSet() && !s.RealAwaited(c.Copy) && s.RealOn(c.Host)[c.Copy] == nil:
		return Outcome{Err: errRealTooLate}
	}
	copies := map[branch.HostID]branch.RealID{c.Host: c.Copy} // others may be reading the old map
	maps.Copy(copies, n.Shipped)
	if !c.Copy.IsSet() {
		delete(copies, c.Host)
	}
	s.Format, n.Shipped = format, copies
	n.save(w)
	return Outcome{}
}

// IsRealLive reports whether a copy of a real database can still be recorded.
func (s *State) IsRealLive(database branch.ID) bool {
	_, live := s.real.Get(database)
	return live
}

// realAt returns what a real database is on a host, or zero.
func (n *node) realAt(host branch.HostID) branch.RealID {
	if host == n.Host {
		return n.Database.Real
	}
	return n.Shipped[host]
}

// Unshipped returns those of a branch's real databases that a host lacks.
func (s *State) Unshipped(owner branch.ID, host branch.HostID) (views []*branch.View) {
	for _, n := range s.handleOf(owner).databases {
		if n.view.IsReal() && !n.realAt(host).IsSet() {
			views = append(views, &n.view)
		}
	}
	return views
}

// ShippedAlready returns a copy that a host has of the same sealed database, for another branch, or zero.
func (s *State) ShippedAlready(database *branch.View, host branch.HostID) branch.RealID {
	for _, n := range s.real.Values() {
		if n.Database.Real == database.Database.Real && n.realAt(host).IsSet() {
			return n.realAt(host)
		}
	}
	return branch.RealID{}
}

// ShippingFor returns the hosts that should be given a parent's real databases before a fork. It reports whether the fork needs that.
func (s *State) ShippingFor(f *Fork, id branch.ID) (to []branch.HostID, needed bool) {
	parent := s.node(id)
	if parent == nil || countReal(s.Databases(id)) == 0 {
		return nil, false
	}
	has := func(h *Host) bool { return s.Unshipped(id, h.ID) == nil }
	if f.Reset != nil {
		if old := s.names[f.Reset.Name]; old != nil && old.Host != branch.MainHost && s.Unshipped(id, old.Host) != nil {
			return []branch.HostID{old.Host}, true
		}
		return nil, false
	}
	p, err := s.placement(f, parent)
	if err != nil || len(p.eligible) == 0 || f.Host == "" && (f.ReadOnly || parent.Host == branch.MainHost) {
		return nil, false
	}
	if parent.dependants+f.Count < spreadFrom {
		if slices.ContainsFunc(p.eligible, has) {
			return nil, false
		}
		p.eligible = []*Host{slices.MinFunc(p.eligible, func(a, b *Host) int { return cmp.Compare(a.Turns, b.Turns) })}
	}
	for _, h := range slices.DeleteFunc(p.eligible, has) {
		to = append(to, h.ID)
	}
	return to, f.Host != ""
}
