package shard

import (
	"slices"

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

func (s State) lock(id branch.ID) lock {
	l, _ := load[lock](s, locks.of(id))
	return l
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
	ahead := s.partsOf(c)
	if len(ahead) != c.Parts { // a delivery of this commit has taken them already
		return ErrConflict
	}
	whole := *c
	whole.Writes = slices.Concat(c.Writes, slices.Concat(ahead...))
	if err := s.admit(b, &whole); err != nil {
		return err
	}
	s.refer(b, whole.Writes, c.Uploads, false)
	s.unstage(c.Branch, b)
	keys := keysOf(whole.Writes)
	slices.Sort(keys)
	s.w.Set(locks.of(c.Branch), codec.Marshal(lock{c.Reads, keys}))
	s.w.Set(staged.of(c.Branch), codec.Marshal(c.Writes))
	for i, writes := range ahead {
		s.w.Set(staged.key(uint64(c.Branch), uint64(i)), codec.Marshal(writes))
	}
	s.forgetParts(c.Branch, c.Merge)
	b.Merge = c.Merge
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

// finishMerge returns the version that stamps what the merge revealed.
func (s *step) finishMerge(m *MergeStep, reveal bool) branch.Version {
	b := s.Branch(m.Target)
	if b.dropped {
		return 0
	}
	s.forgetParts(m.Target, m.ID)
	var revealed branch.Version
	if b.Merge == m.ID {
		if writes := s.stagedWrites(m.Target); reveal && len(writes) > 0 {
			s.change(&b, Change{Branch: m.Target}, writes, nil)
			revealed = s.now
		}
		s.unstage(m.Target, &b)
	}
	revealed = b.end(m, revealed)
	s.save(m.Target, &b)
	return revealed
}

func (s State) stagedWrites(id branch.ID) []Version {
	return slices.Concat(s.writesUnder(staged.of(id))...)
}

func (s *step) unstage(id branch.ID, b *Branch) {
	if b.Merge == 0 {
		return
	}
	for _, v := range s.stagedWrites(id) {
		for _, id := range v.Blobs {
			s.unrefer(v.Key[0], id)
		}
	}
	s.w.Delete(locks.of(id))
	s.deleteUnder(staged.of(id))
	b.Merge, b.Closed = 0, false
}
