package branch

import "cmp"

// Move is a way in which a name passes to another branch.
type Move string

// The moves.
const (
	Reset  Move = "reset"  // to a fork of a snapshot
	Rebase Move = "rebase" // to a fork of main, into which the old branch has been merged
	// Relocation is to a fork of the branch itself, on another row host. Its View says Rebase, since its clients are owed the same: to lose nothing.
	Relocation Move = "relocation"
)

// ErrMoved refuses a call that was meant for a branch whose handle has since moved. Nothing was changed.
var ErrMoved = &Error{"moved", "the branch has been reset or rebased"}

// Handle returns the id by which the branch's clients know it, which stays the same when it is reset or rebased.
// Only what belongs to their sessions may be keyed on that. Data, and caches of it, go by Branch.
func (v *View) Handle() ID { return cmp.Or(v.Succeeds, v.Branch) }
