package manifest

import (
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// receipt records what Target has of one other branch, from version At of its shard on. Mostly that is
// every write that Cut holds. No merge offers those again, which is all that a receipt says of rows, files and objects.
type receipt struct {
	Target branch.ID      `cbor:"1,keyasint"`
	At     branch.Version `cbor:"2,keyasint"`
	Cut    *branch.Cut    `cbor:"3,keyasint"`
	// Partial is set if some of that is yet to be offered, or is not in the past of every branch.Part.
	Partial *partial `cbor:"50,keyasint,omitempty"`
	// Declined are the writes that were offered by merges which left anything out, or were given back.
	Declined branch.Stretches `cbor:"51,keyasint,omitempty"`
	// Decliner is the branch whose receipt has passed all of those on, if there is one. The target then lacks no more of them than that does.
	Decliner branch.ID `cbor:"63,keyasint,omitempty"`

	// GivenBack are the writes that a revert took out of the target's past, or out of that of a branch which it then took.
	GivenBack branch.Stretches `cbor:"55,keyasint,omitempty"`
	// Holds says that the receipt keeps Cut from reclaim, as the base of the next
	// merge between the two. It does so for as long as Cut's branch has a record.
	Holds bool `cbor:"4,keyasint,omitempty"`
	// Ends are the markers of the other cuts that it holds: reclaim would blur which writes lie between two that are not kept.
	Ends []uint64 `cbor:"10,keyasint,omitempty"`

	// Plain says that Cut's branch has itself changed no schema.
	Plain bool `cbor:"7,keyasint,omitempty"`
	// Descendant means that the branch descends from the target, which nothing else says once it is forgotten.
	Descendant bool `cbor:"20,keyasint,omitempty"`
	// Ancestors are the branch's, but for main. They tell a later target whether it is one.
	Ancestors []branch.ID `cbor:"32,keyasint,omitempty"`
	kinship

	// These describe the merge that gave the receipt, for its revert.
	Gained   *branch.Pasts `cbor:"52,keyasint,omitempty"` // what it added to the pasts or, if Undone, took from them
	Undone   bool          `cbor:"9,keyasint,omitempty"`
	Picked   bool          `cbor:"53,keyasint,omitempty"` // it had a Since, or was a rebase that dropped something
	Restated bool          `cbor:"25,keyasint,omitempty"` // it took nothing of the branch

	// These are for earlier formats: see earlier.go.
	Recorded bool        `cbor:"54,keyasint,omitempty"` // all of it came by merges of format 6, which store the past of each key
	Sure     bool        `cbor:"6,keyasint,omitempty"`  // or at least of format 5
	Doubted  *branch.Cut `cbor:"11,keyasint,omitempty"` // if not, the last cut that came before, if later ones have come since
	Gaps     []gap       `cbor:"5,keyasint,omitempty"`
	Chosen   *gap        `cbor:"30,keyasint,omitempty"`
	Took     *gap        `cbor:"8,keyasint,omitempty"`
}

type partial struct {
	Floor *branch.Cut  `cbor:"1,keyasint,omitempty"`
	Pasts branch.Pasts `cbor:"2,keyasint"`
}

func (r *receipt) set(floor *branch.Cut, pasts branch.Pasts) {
	r.Partial = &partial{floor, pasts}
	if floor.Compare(r.Cut) == 0 && pasts.Own == nil && pasts.Any.Equal(branch.Through(r.Cut)) {
		r.Partial = nil
	}
}

// pasts returns the branch's share in that of each part.
func (r *receipt) pasts() branch.Pasts {
	if r.Partial != nil {
		return r.Partial.Pasts
	}
	return branch.Pasts{Any: branch.Through(r.Cut)}
}

// A reading gives one of a receipt's cuts, or nil.
type reading func(*receipt) *branch.Cut

// last is the latest that any merge has dealt with.
func (r *receipt) last() *branch.Cut { return r.Cut }

// floor is the one up to which all has been offered.
func (r *receipt) floor() *branch.Cut {
	if r.Partial != nil {
		return r.Partial.Floor
	}
	return r.Cut
}

// reached is the floor, or a later one that a merge with Since has brought.
func (r *receipt) reached() *branch.Cut {
	if p := r.Partial; p != nil && len(p.Pasts.Any) > 0 {
		return later(p.Floor, p.Pasts.Any[len(p.Pasts.Any)-1].Through)
	}
	return r.floor()
}

// offered returns the writes that no merge brings to a part unasked.
func (r *receipt) offered() branch.Stretches { return r.Declined.Union(branch.Through(r.floor())) }

func (r *receipt) stillGivenBack() branch.Stretches { return r.GivenBack.Without(r.pasts().Any) }

// passedOn returns the receipt as another branch takes it over. What its target has tried and given back is yet to be offered to that one,
// unless the taker's own receipt says that it has been.
func (r *receipt) passedOn(taker *receipt) *receipt {
	lacked := r.stillGivenBack().Without(taker.offered())
	if len(lacked) == 0 {
		return r
	}
	passed, floor := *r, r.floor()
	if floor.Compare(lacked[0].After) > 0 {
		floor = lacked[0].After
	}
	passed.Declined = r.Declined.Without(lacked)
	passed.set(floor, r.pasts())
	return &passed
}

// declinedBeyondGap returns those of Declined that the floor would hold, but for passedOn.
func (r *receipt) declinedBeyondGap() branch.Stretches {
	gap := r.GivenBack.Without(r.offered()) // even what a merge with Since has brought, as that raises no floor
	if len(gap) == 0 || gap[0].After.Compare(r.floor()) != 0 {
		return nil
	}
	return r.Declined.Without(branch.Through(r.floor()))
}

// plain returns those that are known to have changed no schema.
func (r *receipt) plain() branch.Stretches {
	if !r.Plain {
		return nil
	}
	return branch.Through(r.Cut)
}

// markers returns those of the cuts that r holds.
func (r *receipt) markers() []uint64 {
	if !r.Holds {
		return nil
	}
	return append([]uint64{r.Cut.Rows.Marker}, r.Ends...)
}

func (r *receipt) key() []byte {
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
	held := []branch.Pasts{r.pasts(), {Any: r.offered()}, {Any: branch.Through(r.floor())}, {Any: branch.Through(r.Doubted)}}
	if revertible && r.Gained != nil {
		held = append(held, *r.Gained)
	}
	for _, cut := range s.forkCuts(s.node(r.Target), r.Cut.Branch) {
		held = append(held, branch.Pasts{Any: branch.Through(cut)})
	}
	for _, pasts := range held {
		for _, end := range endsOf(slices.Concat(append(slices.Collect(maps.Values(pasts.Own)), pasts.Any)...)) {
			if marker := end.Rows.Marker; s.cuts[marker] != nil && marker != r.Cut.Rows.Marker {
				r.Ends = append(r.Ends, marker)
			}
		}
	}
	slices.Sort(r.Ends)
	r.Ends = slices.Compact(r.Ends)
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

// standing returns a lineage's last receipt for a branch. Without one, it makes one up with no Target: for the cut that the lineage
// inherits, or else for none.
func (rs receipts) standing(layers []*branch.Cut, of branch.ID) *receipt {
	for _, layer := range layers {
		if layer.Branch == of {
			return &receipt{Cut: layer, Sure: true, Recorded: true}
		}
		list := rs.of[layer.Branch][of]
		for i := len(list) - 1; i >= 0; i-- {
			if list[i].At <= layer.Index {
				return &list[i]
			}
		}
	}
	return noReceipt
}

var noReceipt = &receipt{Sure: true, Recorded: true}

// knowledge returns what the given cuts hold, and a reading of what their branches had received by then.
func (rs receipts) knowledge(layers []*branch.Cut, read reading) branch.Knowledge {
	known := knowledgeOf(layers)
	for i, layer := range layers {
		for of := range rs.of[layer.Branch] {
			if cut := read(rs.standing(layers[:i+1], of)); cut != nil {
				known.Learn(cut)
			}
		}
	}
	return known
}

// among is knowledge, for only the branches that other has.
func (rs receipts) among(layers []*branch.Cut, other branch.Knowledge, read reading) branch.Knowledge {
	known := branch.Knowledge{}
	for of := range other {
		if cut := read(rs.standing(layers, of)); cut != nil {
			known.Learn(cut)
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
