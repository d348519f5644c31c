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
		s.w.Delete(tailKey(id, at))
		for _, y := range c.Young {
			if c.carries(y.Blob) {
				s.w.Set(youngKey(y.Space, y.Blob), nil)
			}
		}
		change := s.applyWrites(b, c, at)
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

// leastRange is the fewest commits that go as a range. Pebble sorts all the ranges in its memory again after each new one.
const leastRange = 32

// dropTail lets the tail of a fenced branch go, and leaves b as it was before that.
func (s *step) dropTail(id branch.ID, b *Branch) {
	if !b.Unsettled() {
		return
	}
	t := &b.Tail
	alone := t.Head == 0 // or else the contents of settled tails lie among its own, and other branches may need those
	if alone && !t.Stored && t.Commits >= leastRange || fault.Planted("drop-settled-contents") {
		s.w.DeleteRange(tails.of(id), end(tails.of(id)))
		s.w.DeleteRange(tailContentsOf(id), end(tailContentsOf(id)))
	} else {
		for at, c := range s.tailAfter(id, 0) {
			s.w.Delete(tailKey(id, at))
			s.dropUploads(c)
		}
	}
	s.meta.Young -= t.Young
	b.Head = t.Head
	s.endTail(id, b)
}

func (s *step) dropUploads(c *Commit) {
	for space, upload := range c.uploads() {
		if c.carries(upload) {
			s.w.Delete(tailContentsKey(upload))
		} else {
			s.suspect(space, upload, storeOf(space))
		}
	}
}

// endTail comes once its records have been deleted.
func (s *step) endTail(id branch.ID, b *Branch) {
	s.countTail(&b.Tail, -1)
	s.w.Delete(beganKey(id, &b.Tail))
	b.Tail = Tail{}
}
