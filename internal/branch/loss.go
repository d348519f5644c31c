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

const (
	// LostLocalMount is the files that a local mount had not sent when its branch was taken from it.
	LostLocalMount LossKind = "local_mount"
	// SilentLocalMount is those that one has not sent, and still could. It lasts until the mount answers or is released,
	// and nothing inherits it, since no fork or merge of the branch can be made meanwhile.
	SilentLocalMount LossKind = "silent_local_mount"
)

// NewLoss returns one that has just been found.
func NewLoss(kind LossKind, detail string) *Loss {
	return &Loss{Kind: kind, Detail: detail, At: time.Now().UTC().Truncate(time.Second)}
}

// LostDatabase is a real database that its server no longer has.
const LostDatabase LossKind = "database"

// ErrIncomplete refuses to pass on the state of a branch that has a Loss. Nothing was changed.
var ErrIncomplete = &Error{"incomplete", "the branch may have lost writes"}

// CheckWhole returns ErrIncomplete for a branch that has losses.
func CheckWhole(name string, losses []Loss) *Error {
	if len(losses) == 0 {
		return nil
	}
	return ErrIncomplete.Withf("%q may have lost writes: %s; discard it, or check it and run 'tine accept-loss'", name, losses[0].Detail)
}
