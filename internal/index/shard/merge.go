package shard

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// MergeStep names a merge and its target.
type MergeStep struct {
	Target branch.ID      `cbor:"1,keyasint"`
	ID     branch.MergeID `cbor:"2,keyasint"`
	// Earlier are the merges into Target with lower ids that the manifest had not finished when it had decided this one.
	Earlier []branch.MergeID `cbor:"3,keyasint,omitempty"`
}

// lock keeps a staged merge valid until it is revealed: nobody changes what it
// read or will write. Once it is closed nobody reads what it will write either,
// since its rows may be showing already.
type lock struct {
	Reads  Spans    `cbor:"1,keyasint,omitempty"`
	Writes []string `cbor:"2,keyasint,omitempty"` // sorted
}

// largeLock is the last one that was long to decode, since every write to its branch needs it. It goes by its stored form, so it is never stale.
var largeLock atomic.Pointer[decodedLock]

const largeLockBytes = 64 << 10

type decodedLock struct {
	lock
	stored []byte
}

func keepDecoded(l lock, stored []byte) {
	if len(stored) >= largeLockBytes {
		largeLock.Store(&decodedLock{l, bytes.Clone(stored)})
	}
}

func (s State) lock(id branch.ID) lock {
	stored, ok := s.KV.Get(locks.of(id))
	if !ok {
		return lock{}
	}
	if large := largeLock.Load(); large != nil && bytes.Equal(large.stored, stored) {
		return large.lock
	}
	l := decode[lock](stored)
	keepDecoded(l, stored)
	return l
}

func (s *step) unlock(id branch.ID) {
	if large := largeLock.Load(); large != nil {
		if stored, _ := s.KV.Get(locks.of(id)); bytes.Equal(large.stored, stored) {
			largeLock.CompareAndSwap(large, nil)
		}
	}
	s.w.Delete(locks.of(id))
}

func (l lock) bars(c *Commit, closed bool) bool {
	return closed && c.Reads.ContainsAny(l.Writes) || slices.ContainsFunc(c.Writes, func(v Version) bool {
		_, written := slices.BinarySearch(l.Writes, v.Key)
		return written || l.Reads.Contains(v.Key)
	})
}

// admitsMerge says whether merge id may go on.
func (b *Branch) admitsMerge(id branch.MergeID) error {
	switch {
	case b.Fenced:
		return branch.ErrDiscarded
	case b.Frozen != 0:
		return branch.ErrDetaching
	case b.over(id):
		return branch.ErrBusy.Withf("merge %d is over", id)
	case b.Merge != 0 && b.Merge != id:
		return ErrLocked
	}
	return nil
}

func (s *step) stage(b *Branch, c *Commit) error {
	if err := b.admitsMerge(c.Merge); err != nil {
		return err
	}
	if b.Closed {
		return branch.ErrBusy.Withf("merge %d is closed", c.Merge)
	}
	ahead, steps := s.partsOf(c), s.stepsOf(c)
	stepsApart := c.Steps > 0 && s.format >= 7                        // before that, they were the first of the Parts
	if len(ahead) != c.Parts || stepsApart && len(steps) != c.Steps { // a delivery of this commit has taken them already
		return ErrConflict
	}
	whole := *c
	whole.Writes = slices.Concat(c.Writes, decodeWrites(ahead))
	if err := s.admit(b, &whole); err != nil {
		return err
	}
	s.refer(b, whole.Writes, c.Uploads, false)
	s.unstage(c.Branch, b)
	l := lock{c.Reads, append(keysOf(decodeWrites(steps)), keysOf(whole.Writes)...)}
	slices.Sort(l.Writes)
	stored := codec.Marshal(l)
	keepDecoded(l, stored)
	s.w.Set(locks.of(c.Branch), stored)
	s.w.Set(staged.of(c.Branch), codec.Marshal(c.Writes))
	for i, writes := range ahead {
		s.w.Set(staged.key(uint64(c.Branch), uint64(i)), writes)
	}
	s.forgetParts(c.Branch, c.Merge)
	b.Merge, b.Steps, b.StepsOf = c.Merge, c.Steps, 0
	if stepsApart {
		b.StepsOf = c.Attempt
	}
	s.save(c.Branch, b)
	return nil
}

func (s *step) closeMerge(m *MergeStep) (branch.Version, error) {
	b := s.Branch(m.Target)
	if err := b.admitsMerge(m.ID); err != nil {
		return 0, err
	}
	if b.Closed {
		return b.ClosedAt, nil
	}
	b.Merge, b.Closed, b.ClosedAt = m.ID, true, s.now
	b.RowWriter = branch.SeveralRowWriters
	s.save(m.Target, &b)
	return s.now, nil
}

// reveal applies the next of a large merge's Steps, so that writes of other keys get in between, or else all that is left.
func (s *step) reveal(m *MergeStep) Result {
	b := s.Branch(m.Target)
	atOnce := s.format < 7 && !b.Closed
	if b.Merge != m.ID || atOnce || len(b.Stepped) >= b.Steps {
		return s.finishMerge(m, true)
	}
	s.revealStep(m.Target, &b)
	return Result{Version: s.now, More: true}
}

// finishMerge returns the versions that stamp what the merge revealed.
func (s *step) finishMerge(m *MergeStep, reveal bool) Result {
	b := s.Branch(m.Target)
	if b.dropped {
		return Result{}
	}
	s.forgetParts(m.Target, m.ID)
	ended := Unfinished{ID: m.ID, Ended: true}
	if b.Merge == m.ID {
		writes := s.stagedWrites(m.Target)
		if reveal && len(writes) > 0 {
			s.change(&b, Change{Branch: m.Target}, writes, nil)
			ended.Revealed, ended.Stepped = s.now, b.Stepped
		}
		s.forgetStaged(m.Target, &b, writes)
	}
	ended = b.end(m, ended)
	s.save(m.Target, &b)
	return Result{Version: ended.Revealed, Stepped: ended.Stepped}
}

func (s State) stagedWrites(id branch.ID) []Version {
	return decodeWrites(s.valuesUnder(staged.of(id)))
}

func (s *step) unstage(id branch.ID, b *Branch) {
	if b.Merge != 0 {
		s.forgetStaged(id, b, s.stagedWrites(id))
	}
}

func (s *step) forgetStaged(id branch.ID, b *Branch, writes []Version) {
	s.unreferAll(writes)
	s.unlock(id)
	s.deleteUnder(staged.of(id))
	b.Merge, b.Closed, b.Steps, b.StepsOf, b.Stepped = 0, false, 0, 0, nil
}

func (s *step) unreferAll(writes []Version) {
	for _, v := range writes {
		for _, id := range v.Blobs {
			s.unrefer(v.Key[0], id)
		}
	}
}
