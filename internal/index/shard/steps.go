package shard

import (
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// The whole shard waits for each entry of its log. So no entry stages, reveals or gives up more than a few thousand of a merge's objects.
// They come ahead in steps: Parts that count their blobs' references as they arrive, and stay where they are until each is revealed.
// Those of an attempt that has failed, or of a merge that has been given up, are left to Sweep.

func (s *step) keepStep(p *Part) {
	key := steps.key(uint64(p.Branch), uint64(p.Merge), p.Attempt, uint64(p.Number))
	if !s.has(key) { // it may be delivered twice
		s.refer(new(Branch), p.Writes, nil, false)
		s.w.Set(key, codec.Marshal(p.Writes))
	}
}

func (s State) stepsOf(c *Commit) [][]byte {
	if c.Steps == 0 {
		return nil
	}
	return s.valuesUnder(steps.key(uint64(c.Branch), uint64(c.Merge), c.Attempt))
}

// revealStep applies the next step of the merge that has a branch closed.
// Nobody sees a part of it: until it is over there are no cuts, and its keys can be neither read nor written.
func (s *step) revealStep(id branch.ID, b *Branch) {
	key := steps.key(uint64(id), uint64(b.Merge), b.StepsOf, uint64(len(b.Stepped)))
	if b.StepsOf == 0 { // format 6 staged it
		key = staged.key(uint64(id), uint64(len(b.Stepped)))
	}
	writes := decodeWrites(s.valuesUnder(key))
	s.change(b, Change{Branch: id}, writes, nil)
	s.unreferAll(writes)
	s.w.Delete(key)
	b.Stepped = append(b.Stepped[:len(b.Stepped):len(b.Stepped)], s.now)
	s.save(id, b)
}

// abandonedStep returns the key of one whose merge is over, or nil.
func (s State) abandonedStep() []byte {
	cursor := s.KV.Cursor(steps.key(), end(steps.key()))
	defer cursor.Close()
	for more := cursor.First(); more; {
		id, merge := number(cursor.Key(), 0), number(cursor.Key(), 1)
		if b := s.Branch(branch.ID(id)); b.dropped || b.over(branch.MergeID(merge)) && b.Merge != branch.MergeID(merge) {
			return steps.key(id, merge, number(cursor.Key(), 2), number(cursor.Key(), 3))
		}
		more = cursor.SeekGE(steps.key(id, merge+1))
	}
	return nil
}

func (s *step) sweepSteps(left *budget) (done bool) {
	for key := s.abandonedStep(); key != nil; key = s.abandonedStep() {
		if *left <= 0 {
			return false
		}
		writes := decodeWrites(s.valuesUnder(key))
		left.spend(len(writes))
		s.unreferAll(writes)
		s.w.Delete(key)
	}
	return true
}
