package branch

// RowCut is one instant of the database: a durably committed marker and the
// snapshot that it holds. The snapshot also decides which schema the cut sees.
type RowCut struct {
	Marker   uint64   `cbor:"1,keyasint"` // unique, so it also identifies the whole cut
	Snapshot Snapshot `cbor:"2,keyasint"`
}

// Cut is one instant of one branch, in all three stores. Files and objects
// share a shard, so one version covers both. Cuts are immutable and shared.
type Cut struct {
	Branch ID      `cbor:"1,keyasint"`
	Rows   RowCut  `cbor:"2,keyasint"`
	Index  Version `cbor:"3,keyasint"` // a version is in the cut if from <= Index < to
	// Revert says that a revert is reading it, which needs only a part of main to be intact.
	Revert bool `cbor:"-"`
}

// ForRevert returns a copy with Revert set.
func (c Cut) ForRevert() *Cut {
	c.Revert = true
	return &c
}

// Covers reports whether c is a cut of the same branch as other, and no earlier.
func (c *Cut) Covers(other *Cut) bool {
	return c.Branch == other.Branch && c.Index >= other.Index && c.Rows.Snapshot.Covers(other.Rows.Snapshot)
}

// Compare orders two cuts of one branch, which makes them Points. Nil precedes any other.
func (c *Cut) Compare(other *Cut) int {
	order := 0
	if other == nil || c != nil && c.Covers(other) {
		order++
	}
	if c == nil || other != nil && other.Covers(c) {
		order--
	}
	return order
}
