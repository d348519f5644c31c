package manifest

import (
	"cmp"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// A relocation gives a handle to a fork of its own branch, on another row host. It is a Rebase in all but what it carries: the same holds keep
// writers out, and the same transaction decides. Its users did not ask for it, so it leaves no entry in the log, and overtakes no merge.
//
// The cut that counts can be taken only once the writers are held, and the heir must exist before that. So this heir only stands for the
// relocation and names the new home. The handle goes to a second fork, of the cuts that Carry has recorded.

// Relocate makes a Rebase a relocation. Its Fork is of the branch itself.
type Relocate struct {
	EndReverts bool `cbor:"1,keyasint,omitempty"` // the merges into the branch can no longer be reverted afterwards
	// InTurn is always set. Releases before 0.7.0 chose the host with the fewest branches, and without EndReverts left a branch that had such merges.
	InTurn bool          `cbor:"2,keyasint,omitempty"`
	Near   branch.HostID `cbor:"3,keyasint,omitempty"` // is preferred, until it is too far ahead
}

// Carry gives a relocation its cuts: the branch's, and then those of its databases.
type Carry struct {
	Heir branch.ID     `cbor:"1,keyasint"`
	Cuts []*branch.Cut `cbor:"2,keyasint"`
}

// Residents returns the names of the live branches on a row host.
func (s *State) Residents(host branch.HostID) (names []string) {
	for name, n := range s.names {
		if n.Host == host {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Expects reports whether a branch may yet arrive on a row host, even if that is draining.
func (s *State) Expects(host branch.HostID) bool {
	for _, heir := range s.heirs {
		if heir.Host == host && heir.Moved.Pending.Cuts != nil {
			return true
		}
	}
	return false
}

// destination returns the row host to which a branch is to be relocated, or why it must stay.
func (s *State) destination(id branch.ID, how Relocate) (branch.HostID, *branch.Error) {
	n := s.node(id)
	others := slices.DeleteFunc(s.hosts.Values(), func(h *Host) bool { return h.State != Active || h.Unwell || h.ID == n.Host })
	switch {
	case len(others) == 0:
		return 0, branch.ErrInvalid.Withf("no other row host is active and well")
	case s.before9 && countReal(s.Databases(id)) > 0:
		return 0, branch.ErrUnsupported.Withf("it has real databases, which cannot leave their server; drop them")
	case !how.InTurn && !how.EndReverts && slices.ContainsFunc(s.kept.Values(), func(k *Kept) bool { return k.Undo.Before.Branch == id }):
		return 0, branch.ErrInvalid.Withf("a merge into it can still be reverted, and could not after a move; wait, or allow that with --end-reverts")
	case slices.ContainsFunc(n.databases, func(database *node) bool { return database.Depth >= MaxDepth }):
		return 0, branch.ErrLimit.Withf("one of its databases is %d forks deep, which is the limit; drop it", MaxDepth)
	}
	if !how.InTurn {
		return slices.MinFunc(others, func(a, b *Host) int { return cmp.Compare(a.Live, b.Live) }).ID, nil
	}
	homes := &placement{State: s, eligible: s.fittest(others), preferred: cmp.Or(how.Near, s.siblingsBoundFor(n)), inherits: true}
	return homes.next().ID, nil
}

// siblingsBoundFor returns the destination of the latest of a branch's siblings that are on their way, if any is.
// They share their parent's mirror there, and all that the door keeps of their cut of main.
func (s *State) siblingsBoundFor(n *node) (host branch.HostID) {
	if s.before9 {
		return 0
	}
	var latest branch.ID
	for id, heir := range s.heirs {
		if id > latest && heir.Moved.By == branch.Relocation && heir.parent.Parent == n.Parent && n.Parent != branch.Main {
			latest, host = id, heir.Host
		}
	}
	return host
}

func (s *State) beginRelocation(w consensus.Writer, f *Fork, old *node) Outcome {
	if old.ID != f.Cut.Branch || len(s.queue(old.ID)) > 0 {
		return Outcome{Err: branch.ErrBusy.Withf("a merge into %q is under way; try again", old.Name)}
	}
	var err *branch.Error
	if f.home, err = s.destination(old.ID, *f.Rebase.Relocate); err != nil {
		return Outcome{Err: err}
	}
	b := s.successor(w, f, old, branch.Relocation)
	b.Moved.Pending = f.Rebase
	s.link(b).save(w)
	return Outcome{Branches: []Branch{b}}
}

// relocating reports whether a handle's databases must stay as they are.
func (h *handle) relocating() bool { return h.heir != nil && h.heir.Moved.By == branch.Relocation }

// mayMove reports whether a handle's branch may be fenced for a move that the manifest has yet to make.
func (s *State) mayMove(id branch.ID) bool {
	h := s.handleOf(id)
	return h.heir != nil || h.holder != nil && h.holder.Database != nil && s.handleOf(h.holder.Database.Owner).relocating()
}

func (s *State) carry(w consensus.Writer, c *Carry) Outcome {
	heir := s.heirs[c.Heir]
	if heir == nil || heir.Moved.Pending.Stopped {
		return Outcome{Err: branch.ErrDiscarded}
	} else if heir.Moved.Pending.Cuts != nil { // a repeat
		return Outcome{}
	}
	if _, err := s.admit(c.Cuts[0]); err != nil {
		return Outcome{Err: err}
	}
	if s.Unshipped(c.Cuts[0].Branch, heir.Host) != nil {
		return Outcome{Err: errMoving(heir.Name)}
	}
	if to := s.Host(heir.Host); to.State != Active && !s.before9 { // its drain may have reported it empty
		return Outcome{Err: branch.ErrBusy.Withf("row host %q no longer takes branches; try again", to.Name)}
	}
	cuts := c.Cuts[:1:1]
	for _, database := range heir.databases {
		at := slices.IndexFunc(c.Cuts, func(cut *branch.Cut) bool { return cut.Branch == database.ID })
		if at < 0 {
			return Outcome{Err: errMoving(heir.Name)}
		}
		c.Cuts[at].Index = s.Horizon.Index[database.Shard] // it has no files or objects, so any version will do
		cuts = append(cuts, c.Cuts[at])
	}
	for _, cut := range cuts {
		s.addCut(w, cut)
		s.holdCut(cut.Rows.Marker)
	}
	s.amendRebase(w, c.Heir, func(r *Rebase) { r.Cuts = cuts })
	return Outcome{}
}

// Carried returns what a relocation has been given by Carry, or nil once it has ended.
func (s *State) Carried(id branch.ID) (carried []branch.Instant) {
	if heir := s.heirs[id]; heir != nil {
		for _, cut := range heir.Moved.Pending.Cuts {
			carried = append(carried, branch.Instant{View: s.View(cut.Branch), Cut: cut})
		}
	}
	return carried
}

// relocate is succeed for a relocation.
func (s *State) relocate(w consensus.Writer, heir *node) {
	old, cuts, databases := heir.holder, heir.Moved.Pending.Cuts, slices.Clone(heir.databases)
	how := heir.Moved.Pending.Relocate
	s.abandon(w, &Abandon{Heir: heir.ID})
	b := s.successor(w, &Fork{Cut: cuts[0], home: heir.Host}, old, branch.Relocation)
	b.ReadOnly, b.Labels, b.Expires, b.Deadline = old.ReadOnly, old.Labels, old.Expires, old.Deadline
	b.LastMerge, b.Moved.Entry = old.LastMerge, old.LastMerge
	for _, m := range s.merges.Values() {
		if m.Verdict == Undecided && !m.Diffing && m.Cut.Branch == old.ID {
			m.Overtaken = true // and with no outcome, so that its coordinator tries again
			m.save(w)
		}
	}
	if how.InTurn && !how.EndReverts {
		b.Moved.Entry = old.Moved.Entry // the merges since then are still kept
	} else {
		s.dropKeptOf(w, old)
	}
	old.LastMerge = max(old.LastMerge, 1) // as in move
	s.discard(w, old)
	s.link(b).save(w)
	for _, database := range databases {
		at := slices.IndexFunc(cuts, func(cut *branch.Cut) bool { return cut.Branch == database.ID })
		moved := branch.Database{Owner: b.ID, Name: database.Database.Name, Real: database.realAt(b.Host), Shared: database.view.IsReal()}
		s.addDatabase(w, moved, cuts[at], database.Handle())
	}
}

// relocated returns the branch that relocations have made of one, which may be itself.
func (n *node) relocated() *node {
	for at := n.holder; at != nil && at.handle == n.handle; at = at.parent { // after a reset, a snapshot lies between
		if at == n {
			return n.holder
		}
	}
	return n
}

// origin returns the branch of which relocations have made this one, which may be itself.
func (n *node) origin() *node {
	for n.Moved.By == branch.Relocation {
		n = n.parent
	}
	return n
}

// selves returns a branch and those of which relocations have made it, as far back as one of them.
func (n *node) selves(since branch.ID) (ids []branch.ID) {
	for ids = append(ids, n.ID); n.ID != since && n.Moved.By == branch.Relocation; n = n.parent {
		ids = append(ids, n.Parent)
	}
	return ids
}

// stemsFrom is descendsFrom, as it would be if no branch had been relocated: a parent that moves leaves its children with its former self.
func (n *node) stemsFrom(above *node) bool {
	return above != nil && (n.descendsFrom(above) || n.handle != above.handle && n.descendsFrom(above.origin()))
}

// StemsFrom reports whether a branch descends from another, or from one that has since been relocated to become that.
func (s *State) StemsFrom(id, above branch.ID) bool {
	n := s.node(id)
	return n != nil && n.stemsFrom(s.node(above))
}

// relocations yields the branches in a handle's lineage that got it by a relocation, latest first.
func (h *handle) relocations(yield func(*node) bool) {
	for at := h.holder; at != nil && at.ID > h.holder.Handle(); at = at.parent {
		if at.handle == h && at.Moved.By == branch.Relocation && !yield(at) {
			return
		}
	}
}

// A branch that has left a row host still reads what its ancestors wrote there. So before the host is removed, those are archived: mirrored on
// main's server, which other servers then copy them from. Only a retired branch is, since it gains no later cut.

// Unarchived returns the retired branches of a row host that others depend on, each with its kept cuts.
func (s *State) Unarchived(host branch.HostID) map[*branch.View][]*branch.Cut {
	found := map[*branch.View][]*branch.Cut{}
	for _, n := range s.retired {
		if n.Host == host && !n.Archived {
			found[&n.view] = nil
		}
	}
	for _, view := range s.Unneeded() {
		delete(found, view)
	}
	for _, held := range s.cuts {
		if cuts, wanted := found[s.View(held.Branch)]; wanted {
			found[s.View(held.Branch)] = append(cuts, held.Cut)
		}
	}
	return found
}

func (s *State) archive(w consensus.Writer, ids []branch.ID) {
	for _, id := range ids {
		if n := s.retired[id]; n != nil && !n.Archived {
			s.count(n, 0, -1)
			s.Format, n.Archived = format, true
			n.save(w)
		}
	}
}
