package branch

// Hold says whether a detach has stopped the forks from changing. The manifest,
// the database and each shard keep the greatest that they have been sent. Holds
// are odd and releases even, so a late message cannot undo a later detach's.
type Hold uint64

// HoldOf returns the hold of the detach that froze main at a version.
func HoldOf(frozen Version) Hold { return Hold(2*frozen + 1) }

// Released returns what ends h, and every earlier hold.
func (h Hold) Released() Hold { return h + 1 }

// Stands reports whether changes are refused.
func (h Hold) Stands() bool { return h%2 == 1 }

// ErrDetaching refuses a change during and after a detach.
var ErrDetaching = ErrReadOnly.Withf("Tine is being detached; if 'tine detach' was interrupted, run it again")
