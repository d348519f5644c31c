package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// HostState is how far a row host is through its life.
type HostState string

// Only an active host is given new branches. One that is leaving goes once its
// branches have been reclaimed in the usual way. One that is lost cannot be fenced,
// so it is first severed from main, after which nothing on it can change.
const (
	Joining  HostState = "joining"
	Active   HostState = "active"
	Draining HostState = "draining"
	Leaving  HostState = "leaving"
	Lost     HostState = "lost"
	Severed  HostState = "severed"
	Removed  HostState = "removed" // never stored
)

// hostMoves lists the states from which each can be reached.
var hostMoves = map[HostState][]HostState{
	Active:   {Draining},
	Draining: {Active},
	Leaving:  {Joining, Active, Draining},
	Lost:     {Joining, Active, Draining, Leaving},
	Severed:  {Leaving, Lost},
	Removed:  {Severed},
}

// Host is a row host's record.
type Host struct {
	ID      branch.HostID `cbor:"1,keyasint"`
	Name    string        `cbor:"2,keyasint"`
	URL     string        `cbor:"3,keyasint"`
	State   HostState     `cbor:"4,keyasint"`
	Latest  branch.RowCut `cbor:"5,keyasint"`           // the latest of its cuts accepted
	Last    branch.ID     `cbor:"6,keyasint,omitempty"` // the latest branch placed on it
	Turns   uint64        `cbor:"7,keyasint,omitempty"` // see placement
	Horizon branch.RowCut `cbor:"8,keyasint"`
	Unwell  bool          `cbor:"9,keyasint,omitempty"`  // it does not answer its steward, or does not follow main
	GivenUp bool          `cbor:"10,keyasint,omitempty"` // its removal does not wait to empty its database

	Strained bool `cbor:"20,keyasint,omitempty"` // it answers, but is behind main or has a lasting queue
	Seat     Seat `cbor:"21,keyasint,omitzero"`

	Live, Kept int `cbor:"-"` // its branches that are live, and all that have a record and are not archived
}

// Departing reports whether the host is on its way out of the cluster.
func (h *Host) Departing() bool { return h.State == Leaving || h.State == Lost || h.State == Severed }

func (h *Host) save(w consensus.Writer) { put(w, key(hostRecord, uint64(h.ID)), h) }

// MoveHost changes a host's state.
type MoveHost struct {
	ID branch.HostID `cbor:"1,keyasint"`
	To HostState     `cbor:"2,keyasint"`
	// Discard allows a host to depart although live branches depend on it, and discards them; but see movedAway.
	Discard bool `cbor:"3,keyasint,omitempty"`
}

// Hosts returns the row hosts, oldest first.
func (s *State) Hosts() []Host {
	hosts := make([]Host, 0, s.hosts.Len())
	for _, h := range s.hosts.Values() {
		hosts = append(hosts, *h)
	}
	return hosts
}

// Host returns a row host's record, or a zero one.
func (s *State) Host(id branch.HostID) Host {
	if h, ok := s.hosts.Get(id); ok {
		return *h
	}
	return Host{}
}

// Severed reports whether a row host has been severed or removed.
func (s *State) Severed(id branch.HostID) bool {
	h, ok := s.hosts.Get(id)
	return id != branch.MainHost && id <= s.LastHost && (!ok || h.State == Severed)
}

// NamedHost returns the row host of that name.
func (s *State) NamedHost(name string) (Host, *branch.Error) {
	for _, h := range s.hosts.Values() {
		if h.Name == name {
			return *h, nil
		}
	}
	return Host{}, branch.ErrInvalid.Withf("no row host is named %q; `tine host list` shows those that exist", name)
}

// addHost also gives a host that exists a new URL.
func (s *State) addHost(w consensus.Writer, h *Host) Outcome {
	known, err := s.NamedHost(h.Name)
	switch {
	case s.Hold.Stands():
		return Outcome{Err: branch.ErrDetaching}
	case err == nil && known.Departing():
		return Outcome{Err: branch.ErrExists.Withf("row host %q is being removed; wait for that, or choose another name", h.Name)}
	case slices.ContainsFunc(s.hosts.Values(), func(other *Host) bool { return other.URL == h.URL && other.Name != h.Name }):
		return Outcome{Err: branch.ErrExists.Withf("that database is already a row host, under another name")}
	case err == nil:
		stored, _ := s.hosts.Get(known.ID)
		stored.URL, stored.Seat = h.URL, Seat{}
		stored.save(w)
		return Outcome{}
	case s.LastHost == branch.MaxHost:
		return Outcome{Err: branch.ErrLimit.Withf("a cluster can add at most %d row hosts in its life", branch.MaxHost)}
	case s.LastHost == branch.MainHost:
		s.Format, s.LastOnMain = format, s.NextBranch-1
	}
	s.LastHost++
	h.ID, h.State = s.LastHost, Joining
	s.hosts.Set(h.ID, h)
	h.save(w)
	return Outcome{}
}

// HostHealth is a steward's news of a host. One that is joining becomes active once it is well.
type HostHealth struct {
	ID   branch.HostID `cbor:"1,keyasint"`
	Well bool          `cbor:"2,keyasint,omitempty"`

	Strained bool `cbor:"20,keyasint,omitempty"`
}

func (s *State) noteHealth(w consensus.Writer, news *HostHealth) {
	if h, ok := s.hosts.Get(news.ID); ok {
		h.Unwell, h.Strained = !news.Well, news.Strained
		if news.Well && h.State == Joining {
			h.State = Active
		}
		h.save(w)
	}
}

func (s *State) moveHost(w consensus.Writer, m *MoveHost) Outcome {
	h, ok := s.hosts.Get(m.ID)
	if ok && !s.replaying && (m.To == Leaving || m.To == Lost) { // also if it is on its way out, as 0.6.0 let it be
		if err := s.checkDatabases(h); err != nil {
			return Outcome{Err: err}
		}
	}
	if ok && m.To == Active && h.Seat.Since != 0 { // the operator wants it to work where it is
		h.Seat.Own, h.Seat.Since = h.Seat.Machine, 0
		h.save(w)
	}
	switch {
	case !ok, h.State == m.To, h.Departing() && m.To == Leaving:
		return Outcome{}
	case m.To == Lost && h.State == Severed:
		h.GivenUp = true
		h.save(w)
		return Outcome{}
	case !slices.Contains(hostMoves[m.To], h.State):
		return Outcome{Err: branch.ErrInvalid.Withf("row host %q is %s, so it cannot become %s", h.Name, h.State, m.To)}
	case m.To == Removed && h.Kept > 0:
		return Outcome{Err: branch.ErrBusy.Withf("row host %q still has branches to reclaim", h.Name)}
	case m.To == Removed:
		s.hosts.Delete(h.ID)
		w.Delete(key(hostRecord, uint64(h.ID)))
		return Outcome{}
	case m.To == Leaving, m.To == Lost:
		dependants := s.dependingOn(h.ID)
		if guest := arriving(dependants); guest != nil && !s.before9 {
			return Outcome{Err: branch.ErrInvalid.Withf("%q has begun to move to row host %q; drain that, and remove it once the move has ended", guest.Name, h.Name)}
		}
		if len(dependants) > 0 && !m.Discard {
			return Outcome{Err: branch.ErrInvalid.Withf("%d live branches, such as %q, are on row host %q, or descend from or have taken schema changes from one that is; "+
				"drain it and let them end, or remove it with --discard", len(dependants), dependants[0].Name, h.Name)}
		}
		if away := movedAway(dependants, h.ID); len(away) > 0 {
			return Outcome{Err: branch.ErrInvalid.Withf("%d live branches, such as %q, may have been moved off row host %q, and still need it; "+
				"rebase them, and export and discard any that this does not free", len(away), away[0].Name, h.Name)}
		}
		for _, n := range dependants {
			s.discardHandle(w, n)
		}
	}
	h.State, h.GivenUp = m.To, h.GivenUp || m.To == Lost
	h.save(w)
	return Outcome{}
}

// dependingOn returns the live branches that need a host, themselves or for one of their databases.
func (s *State) dependingOn(id branch.HostID) (live []*node) {
	needs := s.needs(id)
	for _, n := range s.branches.Values() {
		if n.Phase == Live && n.Database == nil && (needs(n) || !s.replaying && n.holder == n && slices.ContainsFunc(n.databases, needs)) {
			live = append(live, n)
		}
	}
	return live
}

func (s *State) needs(id branch.HostID) func(*node) bool {
	depends := s.needing(func(home branch.HostID) bool { return home == id })
	return func(n *node) bool { _, needs := depends[n]; return needs }
}

// checkDatabases names a database that keeps a host although its owner does not.
// A rebase gives the owner a lineage from main, while its databases keep theirs, and its forks inherit those.
// None of them descends from a branch of the host, so a removal has no leave to discard them.
func (s *State) checkDatabases(h *Host) *branch.Error {
	needs := s.needs(h.ID)
	for _, owner := range s.dependingOn(h.ID) {
		if !needs(owner) {
			database := owner.databases[slices.IndexFunc(owner.databases, needs)]
			return branch.ErrInvalid.Withf("the database %q of the live branch %q still needs row host %q; dump and drop that database, or discard the branch",
				database.Database.Name, owner.Name, h.Name)
		}
	}
	return nil
}

// arriving returns an heir among a host's dependants whose branch is not one, or nil. To discard it would discard that branch.
func arriving(dependants []*node) *node {
	for _, n := range dependants {
		if n.holder != n && !slices.Contains(dependants, n.holder) {
			return n
		}
	}
	return nil
}

// movedAway returns those of a host's dependants that its removal must not discard, since a drain may have reported them as safe.
// A later reset or rebase can leave no trace of a relocation, so any move of the handle counts.
func movedAway(dependants []*node, host branch.HostID) []*node {
	return slices.DeleteFunc(slices.Clone(dependants), func(n *node) bool { return n.Host == host || n.holder != n || n.Moved.By == "" })
}

// needing returns the branches that need some hosts: true for those that have from the start, by their home or their parent,
// and false for those that have since borrowed from such a one. Whoever takes a loan takes its lender's earlier loans too.
func (s *State) needing(hosts func(branch.HostID) bool) map[*node]bool {
	born := map[*node]bool{}
	lends := func(id branch.ID) bool { return born[s.node(id)] }
	for grew := true; grew; {
		grew = false
		for _, n := range s.branches.Values() {
			if !born[n] && (hosts(n.Host) && !n.Archived || born[n.parent] || slices.ContainsFunc(n.inherits(), lends)) {
				born[n], grew = true, true
			}
		}
	}
	for _, n := range s.borrowers {
		if !born[n] && slices.ContainsFunc(n.Borrows, lends) {
			born[n] = false
		}
	}
	return born
}

// count adds to the tallies of a branch's home.
func (s *State) count(n *node, live, kept int) {
	if h, ok := s.hosts.Get(n.Host); ok && !n.Archived {
		h.Live, h.Kept = h.Live+live, h.Kept+kept
	}
}
