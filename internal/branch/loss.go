package branch

import "time"

// Loss marks a branch that may lack some of its writes while it has later ones, and so may be in a state that never was.
// Its forks inherit the mark. It cannot be merged or exported until its user has accepted the loss.
type Loss struct {
	Kind   LossKind  `json:"kind"   cbor:"1,keyasint"`
	Detail string    `json:"detail" cbor:"2,keyasint"`
	At     time.Time `json:"at"     cbor:"3,keyasint"`
}

// LossKind says what was lost.
type LossKind string

// LostLocalMount is the files that a local mount had not sent when its branch was taken from it.
const LostLocalMount LossKind = "local_mount"

// ErrIncomplete refuses to pass on the state of a branch that has a Loss. Nothing was changed.
var ErrIncomplete = &Error{"incomplete", "the branch may have lost writes"}

// CheckWhole returns ErrIncomplete for a branch that has losses.
func CheckWhole(name string, losses []Loss) *Error {
	if len(losses) == 0 {
		return nil
	}
	return ErrIncomplete.Withf("%q may have lost writes: %s; discard it, or check it and run 'tine accept-loss'", name, losses[0].Detail)
}
