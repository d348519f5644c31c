package manifest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// receipt records that, from version At of its shard on, Target has taken in
// every write that Cut holds. Receipts are what let a merge tell a version that
// the target has already seen from a concurrent one.
type receipt struct {
	Target branch.ID      `cbor:"1,keyasint"`
	At     branch.Version `cbor:"2,keyasint"`
	Cut    *branch.Cut    `cbor:"3,keyasint"`
	// Holds says that the receipt keeps Cut from reclaim, as the base of the next
	// merge between the two. It does so for as long as Cut's branch has a record.
	Holds bool `cbor:"4,keyasint,omitempty"`

	Gaps branch.Gaps `cbor:"5,keyasint,omitempty"`
	// Sure says that Gaps are all that there are. Before format 5 none was recorded.
	Sure bool `cbor:"6,keyasint,omitempty"`
	// Plain says that Cut's branch has itself changed no schema.
	Plain bool `cbor:"7,keyasint,omitempty"`
	// Took is the stretch of the branch that the merge brought or, if it was a revert, has Undone.
	Took   *branch.Gap `cbor:"8,keyasint,omitempty"`
	Undone bool        `cbor:"9,keyasint,omitempty"`
	// Ends are the markers of the other cuts that it holds: reclaim would blur which writes lie between two that are not kept.
	Ends []uint64 `cbor:"10,keyasint,omitempty"`
	// Doubted is the last cut of the branch that came before format 5, if later ones have come since.
	Doubted *branch.Cut `cbor:"11,keyasint,omitempty"`
	// Descendant means that the branch descends from the target, which nothing else says once it is forgotten.
	Descendant bool `cbor:"20,keyasint,omitempty"`
	// Restated means that the merge took nothing of the branch, and only filled some of Gaps.
	Restated bool `cbor:"25,keyasint,omitempty"`
	// Chosen ends with the last cut whose rows without a key met a choice on their way to the target. It holds no cut.
	Chosen *branch.Gap `cbor:"30,keyasint,omitempty"`
	// Mixed is all that a revert's gap leaves out of what it has Undone, if that gap is not whole.
	Mixed *branch.Omission `cbor:"31,keyasint,omitempty"`
	// Ancestors are the branch's, but for main. They tell a later target whether it is one.
	Ancestors []branch.ID `cbor:"32,keyasint,omitempty"`
	// Overruled are the merges that chose against some of what they brought of the branch, on its way to the target.
	Overruled []branch.MergeID `cbor:"34,keyasint,omitempty"`
	// Idle is a stretch that ends with Cut, and in which merges found no version to bring. It holds no cut.
	Idle *branch.Gap `cbor:"43,keyasint,omitempty"`
}

// overruled returns Overruled. The receipt may be nil.
func (r *receipt) overruled() []branch.MergeID {
	if r == nil {
		return nil
	}
	return r.Overruled
}

// doubted returns the cut up to which anything may have been left out unrecorded, or nil. The receipt may be nil.
func (r *receipt) doubted() *branch.Cut {
	if r == nil || r.Sure {
		return nil
	}
	return cmp.Or(r.Doubted, r.Cut)
}

// markers returns those of the cuts that r holds.
func (r receipt) markers() []uint64 {
	if !r.Holds {
		return nil
	}
	return append([]uint64{r.Cut.Rows.Marker}, r.Ends...)
}

func (r receipt) key() []byte {
	return key(receiptRecord, uint64(r.Target), uint64(r.Cut.Branch), uint64(r.At))
}

// receipts holds each target's receipts for each branch, oldest first: the latest,
// and those that were the latest at a cut of the target that is still read. A
// target's receipts go when it does. Main never goes, so it keeps them only while
// a version that the branch wrote could still arrive: while the branch or another
// receipt for it exists.
type receipts struct {
	of      map[branch.ID]map[branch.ID][]receipt
	holders map[branch.ID]map[branch.ID]bool // the targets that have a receipt for each branch
}

func newReceipts() receipts {
	return receipts{of: map[branch.ID]map[branch.ID][]receipt{}, holders: map[branch.ID]map[branch.ID]bool{}}
}

func (s *State) linkReceipt(r receipt) {
	rs, of := s.receipts, r.Cut.Branch
	if rs.of[r.Target] == nil {
		rs.of[r.Target] = map[branch.ID][]receipt{}
	}
	if rs.holders[of] == nil {
		rs.holders[of] = map[branch.ID]bool{}
	}
	rs.of[r.Target][of], rs.holders[of][r.Target] = append(rs.of[r.Target][of], r), true
	for _, marker := range r.markers() {
		s.holdCut(marker)
	}
}

func (s *State) addReceipt(w consensus.Writer, r receipt, revertible bool) {
	r.Holds, r.Ends = s.cuts[r.Cut.Rows.Marker] != nil, nil
	ends := []*branch.Cut{r.Doubted}
	if revertible && r.Target != branch.Main && r.Took != nil { // a revert would leave a gap from there
		ends = append(ends, r.Took.From, r.Took.To)
	}
	for _, gap := range r.Gaps {
		ends = append(ends, gap.From, gap.To)
	}
	for _, end := range ends {
		if end != nil && s.cuts[end.Rows.Marker] != nil {
			r.Ends = append(r.Ends, end.Rows.Marker)
		}
	}
	s.linkReceipt(r)
	put(w, r.key(), r)
	s.thinReceipts(w, r.Target, r.Cut.Branch)
}

// thinReceipts drops the superseded receipts that no cut of the target, kept or yet to come, falls under.
func (s *State) thinReceipts(w consensus.Writer, target, of branch.ID) {
	list, horizon := s.receipts.of[target][of], s.Horizon.Index[s.node(target).Shard]
	if len(list) < 2 || list[1].At > horizon {
		return
	}
	var cuts []branch.Version
	for _, held := range s.cuts {
		if held.Branch == target {
			cuts = append(cuts, held.Index)
		}
	}
	slices.Sort(cuts)
	var kept []receipt
	for i, r := range list {
		first, _ := slices.BinarySearch(cuts, r.At)
		if i == len(list)-1 || list[i+1].At > horizon || first < len(cuts) && cuts[first] < list[i+1].At {
			kept = append(kept, r)
		} else {
			s.dropReceipt(w, r)
		}
	}
	s.receipts.of[target][of] = kept
}

func (s *State) dropReceipt(w consensus.Writer, r receipt) {
	w.Delete(r.key())
	s.releaseReceipt(w, r)
}

func (s *State) releaseReceipt(w consensus.Writer, r receipt) {
	for _, marker := range r.markers() {
		s.releaseCut(w, marker)
	}
}

func (s *State) removeReceipts(w consensus.Writer, target, of branch.ID) {
	rs := s.receipts
	for _, r := range rs.of[target][of] {
		s.dropReceipt(w, r)
	}
	delete(rs.of[target], of)
	delete(rs.holders[of], target)
	if len(rs.of[target]) == 0 {
		delete(rs.of, target)
	}
	if len(rs.holders[of]) == 0 {
		delete(rs.holders, of)
	}
}

// latest returns a lineage's last receipt for a branch, or nil.
func (rs receipts) latest(layers []*branch.Cut, of branch.ID) *receipt {
	for _, layer := range layers {
		list := rs.of[layer.Branch][of]
		for i := len(list) - 1; i >= 0; i-- {
			if list[i].At <= layer.Index {
				return &list[i]
			}
		}
	}
	return nil
}

// knowledge returns what the given cuts hold, and what their branches had received by then.
func (rs receipts) knowledge(layers []*branch.Cut) branch.Knowledge {
	known := branch.Knowledge{}
	for _, layer := range layers {
		known.Learn(layer)
		for _, list := range rs.of[layer.Branch] {
			for _, r := range list {
				if r.At <= layer.Index {
					known.Learn(r.Cut)
				}
			}
		}
	}
	return known
}

// among is knowledge, for only the branches that other has.
func (rs receipts) among(layers []*branch.Cut, other branch.Knowledge) branch.Knowledge {
	known := branch.Knowledge{}
	for _, layer := range layers {
		if other[layer.Branch] != nil {
			known.Learn(layer)
		}
		if rs.of[layer.Branch] == nil {
			continue
		}
		for of := range other {
			for _, r := range rs.of[layer.Branch][of] {
				if r.At <= layer.Index {
					known.Learn(r.Cut)
				}
			}
		}
	}
	return known
}

// forgetReceipts drops those of a branch that has no record any more, and lets go of its cuts in the others'.
func (s *State) forgetReceipts(w consensus.Writer, gone branch.ID) {
	rs := s.receipts
	for _, of := range slices.Sorted(maps.Keys(rs.of[gone])) {
		s.removeReceipts(w, gone, of)
	}
	for _, target := range slices.Sorted(maps.Keys(rs.holders[gone])) {
		for i := range rs.of[target][gone] {
			if r := &rs.of[target][gone][i]; r.Holds {
				s.releaseReceipt(w, *r)
				r.Holds, r.Ends = false, nil
				put(w, r.key(), *r)
			}
		}
	}
}

// forgetMainsReceipts drops those that no version can still meet. A merge that
// is under way into another branch may be about to pass any of them on.
func (s *State) forgetMainsReceipts(w consensus.Writer) {
	if slices.ContainsFunc(s.merges.Values(), func(m *Merge) bool { return m.Target != branch.Main && !m.DryRun }) {
		return
	}
	for _, of := range slices.Sorted(maps.Keys(s.receipts.of[branch.Main])) {
		if s.node(of) == nil && len(s.receipts.holders[of]) == 1 {
			s.removeReceipts(w, branch.Main, of)
		}
	}
}
