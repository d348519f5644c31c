package manifest

import (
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
}

func (r receipt) key() []byte {
	return key(receiptRecord, uint64(r.Target), uint64(r.Cut.Branch), uint64(r.At))
}

// receipts holds each target's receipts for each branch, oldest first. A target's
// receipts go when it does. Main never goes, and never merges onward, so it keeps
// only the latest for each branch, and only while a version that the branch
// wrote could still arrive: while the branch or another receipt for it exists.
type receipts struct {
	of       map[branch.ID]map[branch.ID][]receipt
	mentions map[branch.ID]int // targets besides main that hold a receipt for the branch
}

func newReceipts() receipts {
	return receipts{of: map[branch.ID]map[branch.ID][]receipt{}, mentions: map[branch.ID]int{}}
}

func (rs receipts) link(r receipt) {
	if rs.of[r.Target] == nil {
		rs.of[r.Target] = map[branch.ID][]receipt{}
	}
	earlier := rs.of[r.Target][r.Cut.Branch]
	if len(earlier) == 0 && r.Target != branch.Main {
		rs.mentions[r.Cut.Branch]++
	}
	rs.of[r.Target][r.Cut.Branch] = append(earlier, r)
}

func (rs receipts) latest(target, of branch.ID) *branch.Cut {
	if list := rs.of[target][of]; len(list) > 0 {
		return list[len(list)-1].Cut
	}
	return nil
}

func (rs receipts) add(w consensus.Writer, r receipt) {
	if known := rs.latest(r.Target, r.Cut.Branch); known != nil && known.Covers(r.Cut) {
		return
	}
	if r.Target == branch.Main {
		rs.remove(w, r.Target, r.Cut.Branch)
	}
	rs.link(r)
	put(w, r.key(), r)
}

func (rs receipts) remove(w consensus.Writer, target, of branch.ID) {
	for _, r := range rs.of[target][of] {
		w.Delete(r.key())
	}
	delete(rs.of[target], of)
	if len(rs.of[target]) == 0 {
		delete(rs.of, target)
	}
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

func (s *State) forgetReceipts(w consensus.Writer, gone branch.ID) {
	rs := s.receipts
	candidates := []branch.ID{gone}
	for of := range rs.of[gone] {
		rs.remove(w, gone, of)
		if rs.mentions[of]--; rs.mentions[of] == 0 {
			delete(rs.mentions, of)
		}
		candidates = append(candidates, of)
	}
	for _, of := range candidates {
		if s.node(of) == nil && rs.mentions[of] == 0 {
			rs.remove(w, branch.Main, of)
		}
	}
}
