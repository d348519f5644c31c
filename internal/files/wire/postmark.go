package filewire

import (
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// SettleCall asks which of some commits the branch shows, however long ago they were sent. Each was an ApplyRequest with Postmark.
const SettleCall rpc.Method[Request[SettleRequest], SettleReply] = "file/1/settle"

// MaxSettled is the most commits that one SettleRequest names.
const MaxSettled = 4096

// SettleRequest names commits by their IDs.
type SettleRequest struct {
	IDs [][16]byte `cbor:"1,keyasint,omitempty"`
	// Bar keeps the last of them from landing in this branch, if it has not.
	Bar bool `cbor:"2,keyasint,omitempty"`
}

// SettleReply is true of one branch in one life of the cluster. A client that builds on it pins its calls to those.
type SettleReply struct {
	Shown  []bool      `cbor:"1,keyasint,omitempty"`
	Branch branch.ID   `cbor:"2,keyasint"`
	Life   uint64      `cbor:"3,keyasint"`
	Move   branch.Move `cbor:"4,keyasint,omitempty"` // the reset or rebase that began the Spell, if any
	Spell  Spell       `cbor:"5,keyasint"`
}

// Spell is the time from one reset or rebase of a handle, or restore of the cluster, to the next. A relocation does not end it.
type Spell struct {
	Began branch.ID `cbor:"1,keyasint,omitempty"` // the branch that the last reset or rebase made, or zero
	Life  uint64    `cbor:"2,keyasint,omitempty"`
}

// Has reports whether one of the handle's branches, in one life of the cluster, is of the present spell. Later branches have higher ids.
func (s Spell) Has(id branch.ID, life uint64) bool { return id >= s.Began && life == s.Life }
