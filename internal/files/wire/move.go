package filewire

import (
	"strings"
	"sync/atomic"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// Credentials open a handle, and a call goes to whichever branch has it. A client that keeps anything of the branch pins its calls
// to it instead. They fail with ErrMoved after a reset or rebase, so nothing that it began before can land after.

// PassCall is for a client whose call has failed so. It is pinned to the old branch.
const PassCall rpc.Method[Request[Owner], PassReply] = "file/1/pass"

// PassReply describes the branch that has the handle now.
type PassReply struct {
	Branch OpenReply   `cbor:"1,keyasint"`
	Move   branch.Move `cbor:"2,keyasint"`

	// The rest is for an owner.
	Taken   *TakeReply `cbor:"3,keyasint,omitempty"`
	Changed []string   `cbor:"4,keyasint,omitempty"` // the directories whose listings may differ between the two branches
	All     bool       `cbor:"5,keyasint,omitempty"` // in place of Changed, if that would be long
}

const pinMark = "@"

// Pinned returns the session with its calls pinned to a branch, or to none if that is zero.
func (s Session) Pinned(id branch.ID) Session {
	s.Pin = new(atomic.Uint64)
	s.Pin.Store(uint64(id))
	return s
}

// user returns a request's User, which carries the pin.
func (s Session) user() string {
	if s.Pin == nil || s.Pin.Load() == 0 {
		return s.User
	}
	return s.User + pinMark + branch.ID(s.Pin.Load()).User()
}

// SplitUser returns a request's user, and the branch to which it is pinned, or zero.
func SplitUser(text string) (user string, pin branch.ID) {
	user, rest, _ := strings.Cut(text, pinMark)
	if id, ok := branch.ParseUser(rest); ok {
		return user, id
	}
	return text, 0
}
