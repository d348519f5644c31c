package shard

import (
	"encoding/binary"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// Home places a shard among the others. Branches are dealt out in turn, so
// those of one shard take consecutive slots, and its fences join into ranges:
// never more than one for each branch that is still live.
type Home struct {
	Shard  branch.ShardID
	Shards int // besides main's
}

func (h Home) holds(id branch.ID) bool { return branch.Home(id, h.Shards) == h.Shard }

// slot counts from 1, so that every slot has one before it.
func (h Home) slot(id branch.ID) uint64 { return 1 + uint64(id)/uint64(h.Shards) }

// fenceFrom returns the first range that ends at or after slot.
func (s State) fenceFrom(slot uint64) (first, last uint64, ok bool) {
	for key, value := range s.between(fences.key(slot), end(fences.key())) {
		return binary.BigEndian.Uint64(value), number(key, 0), true
	}
	return 0, 0, false
}

func (s State) inFence(id branch.ID) bool {
	first, _, ok := s.fenceFrom(s.Home.slot(id))
	return ok && first <= s.Home.slot(id)
}

func (s *step) fence(ids []branch.ID, leftBy branch.ID) error {
	for _, id := range ids {
		if id == branch.Main || !s.Home.holds(id) {
			return branch.ErrInvalid.Withf("shard %d cannot fence branch %d", s.Home.Shard, id)
		}
	}
	for _, id := range ids {
		b := s.Branch(id)
		if b.Fenced || fault.Planted("skip-fence") {
			continue
		}
		if leftBy != 0 {
			s.settle(id, &b) // its requests must outlast it, and so must the contents of files that are still open
			s.leave(leftBy, id, &b)
		}
		b.Fenced, b.Leases = true, nil
		s.save(id, &b)
		s.joinFence(s.Home.slot(id))
	}
	return nil
}

func (s *step) joinFence(slot uint64) {
	first, last := slot, slot
	if before, ok := s.KV.Get(fences.key(slot - 1)); ok {
		first = binary.BigEndian.Uint64(before)
		s.w.Delete(fences.key(slot - 1))
	}
	if afterFirst, afterLast, ok := s.fenceFrom(slot); ok && afterFirst == slot+1 {
		last = afterLast
	}
	s.w.Set(fences.key(last), binary.BigEndian.AppendUint64(nil, first))
}

// drop makes the branches unreadable at once, and leaves their versions to sweep.
func (s *step) drop(ids []branch.ID) error {
	for _, id := range ids {
		if !s.Home.holds(id) || !s.Branch(id).Fenced && !fault.Planted("skip-fence") {
			return branch.ErrInvalid.Withf("branch %d must be fenced in shard %d before it is dropped", id, s.Home.Shard)
		}
	}
	for _, id := range ids {
		s.deleteUnder(parts.of(id))
		b := s.Branch(id)
		if b.dropped {
			continue
		}
		s.unstage(id, &b)
		s.dropTail(id, &b)
		s.w.Delete(branches.of(id))
		s.recent.forget(id)
		if b.Head != 0 {
			s.w.Set(dropping.of(id), nil)
		}
	}
	return nil
}
