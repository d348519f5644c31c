package ancestry

import (
	"cmp"

	"github.com/tinedb/tine/internal/branch"
)

// Position places a write among those that one branch has made of one key. The zero value precedes them all.
//
// Transaction ids are not in the order of their commits, so a stamp only says whether two writes are the same.
// Two that differ were current at different times, and are in the order of those.
type Position struct {
	Stamp uint64 `cbor:"1,keyasint,omitempty"` // the store's name for the write
	// Seen is any time at which it was the branch's current version, by a clock of the branch's store.
	// Writes may share one only if their stamps are in order.
	Seen uint64 `cbor:"2,keyasint,omitempty"`
}

// Compare makes a Position a branch.Point.
func (p Position) Compare(other Position) int {
	if p.Stamp == other.Stamp {
		return 0
	}
	return cmp.Or(cmp.Compare(p.Seen, other.Seen), cmp.Compare(p.Stamp, other.Stamp))
}

// Range is some of a branch's writes of one key. Both ends are real writes.
type Range = branch.Span[Position]

// Past is a set of writes of one key.
type Past = branch.Spans[Position]
