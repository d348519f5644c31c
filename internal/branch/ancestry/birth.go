package ancestry

import "slices"

// Birth tells a row from the others that its key has had. It is named where it is inserted, and each merge's Record passes that name on.
// So two versions with the same birth are one row, by whatever routes they came. Two with different births may still be: a store that
// has lost a name makes up a new one.
//
// Main forgets the names of its ancient rows. But every kept cut of main has the same ancient row at a key, so that needs none.
type Birth struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// OnMain has the writes by which main got the row, if the lineage's own cut of main has it. It is also empty if there is no Name.
	OnMain []uint64 `cbor:"2,keyasint,omitempty"`
}

// SameRow reports whether two births are certainly one row's.
func (h Horizon) SameRow(a, b *Birth) bool {
	return a != nil && b != nil && (a.Name == b.Name || h.isAncientRow(a) && h.isAncientRow(b))
}

func (h Horizon) isAncientRow(b *Birth) bool {
	recent := func(stamp uint64) bool { return !h.Ancient(Position{Stamp: stamp}) }
	return b.Name == "" || b.OnMain != nil && !slices.ContainsFunc(b.OnMain, recent)
}

// Arriving returns the birth that a lineage records for a row that it takes, given that of the row at its cut of main, if any.
// It is nil if the row needs a new name.
func (h Horizon) Arriving(b, onMain *Birth) *Birth {
	switch {
	case h.SameRow(b, onMain):
		return onMain
	case b == nil || b.Name == "":
		return nil
	}
	return &Birth{Name: b.Name}
}
