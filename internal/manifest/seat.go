package manifest

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// Row hosts usually keep their standbys on each other's machines. A failover then gives one machine two hosts' work, which it cannot
// carry at a load that the cluster as a whole could. The host that came later is a lodger: it gets no new branches, and those that it
// had are shared out among the others. A standby that had a machine to itself makes no lodger, since nothing would be gained.
//
// No answer depends on any of this. A report that is late or mistaken costs time, and the next one corrects it.

// Seat says where a row host's primary runs.
type Seat struct {
	Timeline uint32    `cbor:"1,keyasint"` // PostgreSQL's, which each promotion changes
	Machine  string    `cbor:"2,keyasint"`
	Own      string    `cbor:"3,keyasint"`           // the machine that it was meant to have
	Since    branch.ID `cbor:"4,keyasint,omitempty"` // if that is another, the next branch when it came to this one
}

// HostSeated is a node's news of a host's primary. Nodes may know one machine by different addresses, so only a timeline's first counts.
type HostSeated struct {
	ID       branch.HostID `cbor:"1,keyasint"`
	Timeline uint32        `cbor:"2,keyasint"`
	Machine  string        `cbor:"3,keyasint"`
}

func (s *State) noteSeat(w consensus.Writer, news *HostSeated) {
	h, ok := s.hosts.Get(news.ID)
	if !ok || h.Seat.Timeline == news.Timeline {
		return
	}
	seat := Seat{Timeline: news.Timeline, Machine: news.Machine, Own: cmp.Or(h.Seat.Own, news.Machine)}
	if seat.Machine != seat.Own {
		seat.Since = s.NextBranch
	}
	s.Format, h.Seat = format, seat
	h.save(w)
}

// Landlord returns the name of the active host on whose machine another is a lodger, or nothing.
func (s *State) Landlord(id branch.HostID) (name string) {
	h, ok := s.hosts.Get(id)
	if !ok || h.Seat.Since == 0 {
		return ""
	}
	s.hosts.Scan(func(_ branch.HostID, other *Host) bool {
		earlier := cmp.Or(cmp.Compare(other.Seat.Since, h.Seat.Since), cmp.Compare(other.ID, h.ID)) < 0
		if earlier && other.State == Active && other.Seat.Machine == h.Seat.Machine {
			name = other.Name
		}
		return name == ""
	})
	return name
}

func (s *State) lodges(h *Host) bool { return s.Landlord(h.ID) != "" }

// Displaced reports whether a live branch should leave its home, which has become a lodger.
// One that was put there since then stays.
func (s *State) Displaced(id branch.ID) bool {
	n := s.node(id)
	if n == nil || n.Phase != Live {
		return false
	}
	h, ok := s.hosts.Get(n.Host)
	return ok && n.Handle() < h.Seat.Since && s.lodges(h)
}

// Hurried reports whether a displaced branch's clients should wait for its move. Real databases take longer to copy than to use where they are.
func (s *State) Hurried(id branch.ID) bool { return s.Displaced(id) && countReal(s.Databases(id)) == 0 }

// DisplacedFrom returns a host's displaced branches, newest first.
func (s *State) DisplacedFrom(host branch.HostID) (views []*branch.View) {
	for _, n := range s.names {
		if n.Host == host && s.Displaced(n.ID) {
			views = append(views, &n.view)
		}
	}
	slices.SortFunc(views, func(a, b *branch.View) int { return cmp.Compare(b.Branch, a.Branch) })
	return views
}

// fittest returns those of some hosts that should be given work, which are some of them if there are any.
func (s *State) fittest(hosts []*Host) []*Host {
	without := func(unfit func(*Host) bool) []*Host { return slices.DeleteFunc(slices.Clone(hosts), unfit) }
	if well := without(func(h *Host) bool { return h.Unwell }); len(well) > 0 {
		hosts = well
	}
	if housed := without(s.lodges); len(housed) > 0 {
		hosts = housed
	}
	// If most are strained, the rest could not take their share too.
	if easy := without(func(h *Host) bool { return h.Strained }); 2*len(easy) >= len(hosts) {
		hosts = easy
	}
	return hosts
}
