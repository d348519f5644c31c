package shard

import (
	"errors"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// ErrUnsettled means that a cut sees some of its branch's tail, which must be settled before it is read.
var ErrUnsettled = errors.New("unsettled")

// settle leaves the state as it would be if the tail's commits had each been applied at once, and swept since. It saves b.
func (s *step) settle(id branch.ID, b *Branch) {
	if !b.Unsettled() {
		return
	}
	b.Head, b.Newest = b.Tail.Head, b.Tail.Newest
	for at, c := range s.tailAfter(id, 0) {
		for _, y := range c.Young {
			if c.carries(y.Blob) {
				s.w.Set(youngKey(y.Space, y.Blob), nil)
			}
		}
		change := s.applyWrites(b, c, at)
		if fault.Planted("settle-skips-sweep") {
			continue
		}
		// Sweeps go forward through the changes, and may have passed this one's place.
		if at <= s.meta.Swept {
			for _, key := range change.Keys[:change.Closing] {
				s.review(id, key, at)
			}
		}
		if at <= s.meta.Forgotten {
			s.forgetChange(at, change)
		}
	}
	s.endTail(id, b)
	s.save(id, b)
}

func (s *step) settleBranch(id branch.ID) { s.settle(id, new(s.Branch(id))) }

// dropTail lets the tail of a fenced branch go, and leaves b as it was before that.
func (s *step) dropTail(id branch.ID, b *Branch) {
	if !b.Unsettled() {
		return
	}
	t := &b.Tail
	shares := t.Head != 0 // the range of its contents with those of tails that were settled
	if shares || t.Stored {
		for _, c := range s.tailAfter(id, 0) {
			for space, upload := range c.uploads() {
				if !c.carries(upload) {
					s.suspect(space, upload, storeOf(space))
				} else if shares {
					s.w.Delete(tailContentsKey(upload))
				}
			}
		}
	}
	if contents := tailContentsOf(id); t.Young > 0 && (!shares || fault.Planted("drop-settled-contents")) {
		s.w.DeleteRange(contents, end(contents))
	}
	s.meta.Young -= t.Young
	b.Head = t.Head
	s.endTail(id, b)
}

func (s *step) endTail(id branch.ID, b *Branch) {
	s.countTail(&b.Tail, -1)
	s.w.DeleteRange(tails.of(id), end(tails.of(id)))
	s.w.Delete(beganKey(id, &b.Tail))
	b.Tail = Tail{}
}
