package branch

// RowWriter names one SQL door's memory of what branches have written. It is
// random, and never used again once that memory is lost.
type RowWriter uint64

// What a branch has in place of a sole writer.
const (
	NoRowWriter       RowWriter = 0
	SeveralRowWriters RowWriter = 1 // a merge into the branch counts as one
)
