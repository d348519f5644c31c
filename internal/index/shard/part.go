package shard

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// Part is some of the writes of a merge that is too large for one entry of the log. It goes ahead of
// the Commit with the same Attempt, and means nothing until that is applied.
type Part struct {
	Branch  branch.ID      `cbor:"1,keyasint"`
	Merge   branch.MergeID `cbor:"2,keyasint"`
	Attempt uint64         `cbor:"3,keyasint"`
	Number  int            `cbor:"4,keyasint,omitempty"`
	Writes  []Version      `cbor:"5,keyasint"`
	Step    bool           `cbor:"6,keyasint,omitempty"` // see steps.go
}

// keepPart refuses a part that nothing would delete any more.
func (s *step) keepPart(p *Part) error {
	b := s.Branch(p.Branch)
	if err := b.admitsMerge(p.Merge); err != nil && err != ErrLocked {
		return err
	}
	if p.Step {
		s.keepStep(p)
		return nil
	}
	s.w.Set(parts.key(uint64(p.Branch), uint64(p.Merge), p.Attempt, uint64(p.Number)), codec.Marshal(p.Writes))
	return nil
}

func (s State) partsOf(c *Commit) [][]byte {
	if c.Parts == 0 {
		return nil
	}
	return s.valuesUnder(parts.key(uint64(c.Branch), uint64(c.Merge), c.Attempt))
}

func (s *step) forgetParts(id branch.ID, merge branch.MergeID) {
	s.deleteUnder(parts.key(uint64(id), uint64(merge)))
}

func (s State) valuesUnder(prefix []byte) (values [][]byte) {
	for _, value := range s.under(prefix) {
		values = append(values, bytes.Clone(value))
	}
	return values
}

// decodeWrites joins some parts. It decodes them side by side, since the whole shard waits.
func decodeWrites(stored [][]byte) []Version {
	if len(stored) == 1 {
		return decode[[]Version](stored[0])
	}
	runs := make([][]Version, len(stored))
	var decoding sync.WaitGroup
	for i := range stored {
		decoding.Go(func() { runs[i] = decode[[]Version](stored[i]) })
	}
	decoding.Wait()
	return slices.Concat(runs...)
}
