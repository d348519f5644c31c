package manifest

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// Users know an ancestor by its name, and a move takes that away from the lineage in one of two ways. If the ancestor moves, the name
// is another branch's. If the descendant is rebased, it has copies of the ancestor's work, and no such layer. Either way the name is
// still the ancestor, for diffs, for Since and for Carries. Receipts remember what the lineage no longer says.

// kinship is the part of a receipt that says what its branch is to the target.
type kinship struct {
	// Above is the branch's handle, if the target's was forked from that, and the target has taken the branch without descending from it.
	Above branch.ID `cbor:"60,keyasint,omitempty"`
	// Via names the ancestor from which the target had this work before a rebase.
	Via string `cbor:"61,keyasint,omitempty"`
	// Mixed says that the target may have some of that work in versions which do not name it as their origin: joins, choices or definitions.
	Mixed bool `cbor:"62,keyasint,omitempty"`
	// Beside is the branch's handle, if the target has merged that very branch, and is not under it.
	Beside branch.ID `cbor:"64,keyasint,omitempty"`
}

// kinshipFor returns that of a receipt which a merge gives.
func (s *State) kinshipFor(plan *branch.Merge, report Report, id branch.ID, earlier, passed *receipt) kinship {
	target, k := s.node(plan.Target.Branch), earlier.kinship
	if target.Moved.Pending != nil {
		k.Via = s.via(plan, id)
		mixes := report.Settled || report.Counts[branch.Schema] > 0
		k.Mixed = passed.Mixed || mixes && slices.Contains(report.Carries, k.Via)
	} else if handle := s.handleIn(passed); handle > branch.Main && handle != target.Handle() && s.isUnder(target, handle) && !plan.Target.DescendsFrom(id) {
		k.Above = handle
	} else if source := s.worker(plan); source.ID == id && source.Phase == Live && id != branch.Main && target.ID != branch.Main {
		k.Beside = source.Handle()
	}
	return k
}

// handleIn returns that of a receipt's branch, or zero if that is not known.
func (s *State) handleIn(r *receipt) branch.ID {
	if n := s.node(r.Cut.Branch); n != nil {
		return n.Handle()
	}
	return r.Above
}

// worker returns the branch of which a plan's source is a snapshot, or else the source.
func (s *State) worker(plan *branch.Merge) *node {
	n := s.node(plan.Source.Branch)
	for n.ReadOnly {
		n = n.parent
	}
	return n
}

// via names the ancestor from which a plan's source has a branch's work, or returns "" if it is not an ancestor's.
func (s *State) via(plan *branch.Merge, id branch.ID) string {
	source := s.worker(plan)
	for _, layer := range slices.Backward(plan.Layers) {
		n, r := s.node(layer.Branch), s.receipts.standing([]*branch.Cut{layer}, id)
		if r.Via != "" {
			return r.Via
		} else if r.Cut != nil && n.handle != source.handle {
			return n.Name
		}
	}
	if n := s.node(id); n != nil && id != branch.Main && n.handle != source.handle && s.isUnder(source, n.Handle()) {
		return n.Name
	}
	return ""
}

// hasCopies reports whether any of a plan's layers began as an heir.
func (s *State) hasCopies(plan *branch.Merge) bool {
	return slices.ContainsFunc(plan.Layers, func(layer *branch.Cut) bool { return s.node(layer.Branch).Moved.By == branch.Rebase })
}

// Carries names the ancestors whose work a merge brings, nearest first. It is given the branches that hold what it brings, and those that first wrote that.
func (s *State) Carries(plan *branch.Merge, writers []branch.ID) (names []string) {
	if s.node(plan.Source.Branch) == nil { // the merge has been ended by another node
		return nil
	}
	add := func(name string) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, layer := range plan.Layers {
		if n := s.node(layer.Branch); n.handle != s.worker(plan).handle && slices.Contains(writers, n.ID) {
			add(n.Name)
		}
	}
	for _, id := range slices.Backward(branchesOf(plan.Brings(branch.AnyPart))) {
		if plan.Rebased && id != branch.Main && (slices.Contains(writers, id) || s.receipts.standing(plan.Layers, id).Mixed) {
			add(s.via(plan, id))
		}
	}
	return names
}

// forkedAt returns the Moved.Forked of a branch's heir.
func (s *State) forkedAt(old *node) map[branch.ID]uint64 {
	forked, n := map[branch.ID]uint64{}, old
	note := func(handle branch.ID, marker uint64) {
		if _, nearer := forked[handle]; !nearer && handle != old.Handle() && s.handleOf(handle).holder != nil {
			forked[handle] = marker
		}
	}
	for ; n.Parent != branch.Main; n = n.parent {
		note(n.parent.Handle(), n.Marker)
	}
	for handle, marker := range n.Moved.Forked {
		note(handle, marker)
	}
	if len(forked) == 0 || s.replaying {
		return nil
	}
	return forked
}

// stillForked returns an heir's Moved.Forked once its merge has given it some receipts.
func (s *State) stillForked(heir *node, given []receipt) map[branch.ID]uint64 {
	forked := map[branch.ID]uint64{}
	for handle, marker := range heir.Moved.Forked {
		forked[handle] = marker
		if held := s.cuts[marker]; held != nil && s.instant(held.Cut) != nil {
			cuts := s.instant(held.Cut).Cuts()
			theirs := s.receipts.knowledge(cuts[:len(cuts)-1], (*receipt).last)
			if !slices.ContainsFunc(given, func(r receipt) bool { return theirs[r.Cut.Branch] != nil && !r.Restated }) {
				forked[handle] = 0
			}
		}
	}
	return forked
}

// forkCuts returns the kept cuts of a branch that another's Moved.Forked names.
func (s *State) forkCuts(n *node, of branch.ID) (cuts []*branch.Cut) {
	for _, marker := range n.Moved.Forked {
		if held := s.cuts[marker]; held != nil && held.Branch == of {
			cuts = append(cuts, held.Cut)
		}
	}
	return cuts
}

// Since returns the cut at which a named base stands in the history of a branch, wherever either has moved, or nil.
func (s *State) Since(base Branch, view *branch.View) *branch.Cut {
	n, lineage := s.node(view.Branch), now(view).Cuts()
	if base.Handle() == n.Handle() {
		return s.Precedes(base.ID, view)
	}
	for _, cut := range lineage[1:] {
		if s.node(cut.Branch).Handle() == base.Handle() {
			return cut
		}
	}
	if cut := s.Precedes(base.ID, view); cut != nil || n.ID == branch.Main {
		return cut
	}
	top := s.node(lineage[len(lineage)-2].Branch)
	if marker, forked := top.Moved.Forked[base.Handle()]; forked && marker == 0 {
		return top.view.Cut
	} else if held := s.cuts[marker]; forked && held != nil && s.instant(held.Cut) != nil {
		return held.Cut
	}
	if !base.ReadOnly || top.Moved.By != branch.Rebase {
		return nil
	}
	taken := s.node(base.ID)
	for taken.parent.ReadOnly {
		taken = taken.parent
	}
	if s.isUnder(n, taken.parent.Handle()) && s.receipts.standing(lineage, taken.Parent).last().Compare(taken.view.Cut) >= 0 {
		return taken.view.Cut
	}
	return nil
}

// TakenSinceMove returns the latest cut that a lineage has taken of a handle above it, if the handle had moved by then. The cut may not be kept.
func (s *State) TakenSinceMove(source, handle branch.ID) (latest *branch.Cut) {
	n := s.node(source)
	if n == nil {
		return nil
	}
	lineage, left := now(&n.view).Cuts(), s.AncestorUnder(&n.view, handle)
	for _, layer := range lineage[:len(lineage)-1] {
		for id := range s.receipts.of[layer.Branch] {
			r := s.receipts.standing(lineage, id)
			if id <= left || r.reached() == nil || latest != nil && id < latest.Branch {
				continue
			}
			if r.Above == handle || left != 0 && s.handleIn(r) == handle {
				latest = r.reached()
			}
		}
	}
	return latest
}

// Keeps reports whether a cut can still be read.
func (s *State) Keeps(cut *branch.Cut) bool { return s.instant(cut) != nil }

// lastTook reports whether a branch has merged another, and no later holder of its name.
// Until then, the other may be all that it has in common with main. Once this is false, it stays so.
func (s *State) lastTook(n, other *node) bool {
	beside := func(id branch.ID) bool {
		return slices.ContainsFunc(s.receipts.of[n.ID][id], func(r receipt) bool { return r.Beside == other.Handle() })
	}
	if !beside(other.ID) {
		return false
	}
	for id := range s.receipts.of[n.ID] {
		if id > other.ID && beside(id) {
			return false
		}
	}
	return true
}

// isSparedFor reports whether spareAncestors keeps a branch that has moved, because a side of a plan last took it.
func (s *State) isSparedFor(plan *branch.Merge, moved *node) bool {
	took := func(layer *branch.Cut) bool { return s.lastTook(s.node(layer.Branch), moved) }
	if moved.holder == nil || !slices.ContainsFunc(slices.Concat(sourceCuts(plan), now(plan.Target).Cuts()), took) {
		return false
	}
	_, leaves := s.departing()[moved]
	return !leaves
}

// spareAncestors takes out of unneeded each branch whose name lives on, and that a needed one still has for its base. It reports whether there was any.
func (s *State) spareAncestors(unneeded, departing map[*node]bool) (spared bool) {
	for base, goes := range unneeded {
		if _, leaves := departing[base]; !goes || leaves || base.holder == nil {
			continue
		}
		for id := range s.receipts.holders[base.ID] {
			taken := slices.ContainsFunc(s.receipts.of[id][base.ID], func(r receipt) bool { return r.Above != 0 })
			if n := s.node(id); unneeded[n] || !taken && s.forkCuts(n, base.ID) == nil && !s.lastTook(n, base) {
				continue
			}
			for n := base; unneeded[n]; n = n.parent {
				unneeded[n], spared = false, true
			}
		}
	}
	return spared
}
