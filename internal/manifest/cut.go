package manifest

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// heldCut is a cut and the number of branches and merges that read through it.
type heldCut struct {
	*branch.Cut
	holders int
}

// admit checks that a new fork or merge may read through cut, and returns its branch.
func (s *State) admit(cut *branch.Cut) (*node, *branch.Error) {
	n, err := s.current(cut.Branch)
	if err != nil {
		return nil, err
	}
	if s.Overtook(cut, &n.view) {
		return nil, branch.ErrBusy.Withf("reclaim overtook the cut of %q; try again", n.Name)
	}
	return n, s.checkSettled(n)
}

// Overtook reports whether the horizon has passed a cut of a branch, so that nothing new may read through it.
func (s *State) Overtook(cut *branch.Cut, of *branch.View) bool {
	horizon := s.Horizon.Rows
	if h, ok := s.hosts.Get(of.Host); ok {
		horizon = h.Horizon
	}
	return cut.Index < s.Horizon.Index[of.Shard] || !cut.Rows.Snapshot.Covers(horizon.Snapshot)
}

func (s *State) addCut(w consensus.Writer, cut *branch.Cut) {
	if s.cuts[cut.Rows.Marker] == nil {
		s.cuts[cut.Rows.Marker] = &heldCut{Cut: cut}
		put(w, key(cutRecord, cut.Rows.Marker), cut)
	}
	s.noteMarker(w, cut.Rows)
}

func (s *State) noteMarker(w consensus.Writer, rows branch.RowCut) {
	if h, ok := s.hosts.Get(rows.Host()); ok && rows.Snapshot.Covers(h.Latest.Snapshot) {
		h.Latest = rows
		h.save(w)
	} else if rows.Host() == branch.MainHost && rows.Snapshot.Covers(s.Latest.Snapshot) {
		s.Latest = rows
	}
}

func (s *State) holdCut(marker uint64) *branch.Cut {
	held := s.cuts[marker]
	held.holders++
	return held.Cut
}

func (s *State) releaseCut(w consensus.Writer, marker uint64) {
	held := s.cuts[marker]
	held.holders--
	if held.holders == 0 {
		delete(s.cuts, marker)
		w.Delete(key(cutRecord, marker))
	}
}

// advance moves the horizon forward in each store; a deposed reclaimer cannot move it back.
func (s *State) advance(w consensus.Writer, to *branch.Horizon) {
	if to.Index == nil {
		to.Index = map[branch.ShardID]branch.Version{}
	}
	for _, m := range s.merges.Values() {
		if shard := s.node(m.Target).Shard; m.Undo != nil { // whose reveal is not yet a kept cut
			to.Index[shard] = min(to.Index[shard], m.Undo.Before.Index)
		}
	}
	for shard, version := range s.Horizon.Index {
		to.Index[shard] = max(to.Index[shard], version)
	}
	if !to.Rows.Snapshot.Covers(s.Horizon.Rows.Snapshot) {
		to.Rows = s.Horizon.Rows
	}
	s.noteMarker(w, to.Rows)
	for id, cut := range to.Hosts { // kept out of the root, which every command writes
		if h, ok := s.hosts.Get(id); ok && cut.Host() == id && cut.Snapshot.Covers(h.Horizon.Snapshot) {
			h.Horizon = cut
			h.save(w)
			s.noteMarker(w, cut)
		}
	}
	to.Hosts = nil
	s.Horizon = *to
}

// Retention returns what the stores must keep.
func (s *State) Retention() *branch.Retention {
	r := &branch.Retention{Horizon: s.Horizon, Cuts: map[branch.ID][]*branch.Cut{}, Retired: map[branch.ID]bool{}}
	r.Horizon.Hosts = map[branch.HostID]branch.RowCut{}
	for _, h := range s.hosts.Values() {
		r.Horizon.Hosts[h.ID] = h.Horizon
	}
	reverts := map[uint64]int{} // among the holders of each of main's cuts
	for _, undo := range s.undos() {
		marker := undo.Before.Rows.Marker
		if undo.Before.Branch != branch.Main {
			after := undo.After()
			after.Rows.Marker = marker
			r.Cuts[after.Branch] = append(r.Cuts[after.Branch], after)
			continue
		}
		reverts[marker]++
		if reverts[marker] == 1 {
			r.Reverts = append(r.Reverts, branch.Revertible{Undo: undo})
		}
	}
	for marker, held := range s.cuts {
		if held.holders > reverts[marker] {
			r.Cuts[held.Branch] = append(r.Cuts[held.Branch], held.Cut)
		}
	}
	for id := range s.retired {
		r.Retired[id] = true
	}
	// A merge still reads and writes the current versions of a target that is discarded under it.
	for _, m := range s.merges.Values() {
		delete(r.Retired, m.Target)
	}
	return r
}
