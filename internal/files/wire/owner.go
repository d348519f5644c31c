package filewire

import (
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// The calls of a local mount, which owns its branch's files. Package owner has the protocol.
const (
	TakeCall   rpc.Method[Request[TakeRequest], TakeReply] = "file/1/take"
	AttendCall rpc.Method[Request[AttendRequest], Desk]    = "file/1/attend"
	AnswerCall rpc.Method[Request[Answer], None]           = "file/1/answer"
	RoomCall   rpc.Method[Request[None], Room]             = "file/1/room"
	// DisownCall gives up the branch of the owner that it names. With no owner, it takes the branch from whoever has it.
	DisownCall rpc.Method[Request[Owner], DisownReply] = "file/1/disown"
	// EvictCall takes the branch from an owner only if that stays silent for EvictAfter.
	EvictCall rpc.Method[Request[None], DisownReply] = "file/1/evict"
)

// EvictAfter is several times what an owner needs to leave a dead node for another.
const EvictAfter = 20 * time.Second

// AttendWait is the longest that AttendCall waits for news.
const AttendWait = 3 * time.Second

// ErrDisowned refuses a local mount whose branch has been taken from it, and any cache from before a restore.
var ErrDisowned = &branch.Error{Code: "disowned", Message: "the branch was taken from this mount by 'tine release'; mount it again"}

// Owner names one local mount. It is random, and zero for any other client.
type Owner uint64

// TakeRequest makes its sender the owner.
type TakeRequest struct {
	Owner Owner  `cbor:"1,keyasint"`
	Where string `cbor:"2,keyasint"` // its machine and directory, for others' errors
}

// TakeReply describes the tree as its owner finds it.
type TakeReply struct {
	Root     *File `cbor:"1,keyasint"`
	Pristine bool  `cbor:"2,keyasint,omitempty"` // the tree is still its Base
	Room     *Room `cbor:"3,keyasint,omitempty"` // nil if the cluster has no limit on names
	// Rootless says that a move has taken away the directory to which the owner is limited. Root then stands for an empty one.
	Rootless bool     `cbor:"4,keyasint,omitempty"`
	Touched  *Touched `cbor:"5,keyasint,omitempty"` // as in AcquireReply
}

// Room is what a branch has left of its limit on names, in bytes of a node's memory.
type Room struct {
	Left      int64 `cbor:"1,keyasint,omitempty"` // negative past the limit
	Overdraft int64 `cbor:"2,keyasint,omitempty"` // how far past it the owner's commits are still taken
	// Contents says that the branch has a --max-bytes or is near the nodes' limit on bytes, and the others are the less of the two.
	// What is written to files then takes its size in room.
	Contents bool `cbor:"3,keyasint,omitempty"`
}

// FarBytes of contents otherwise take one byte of room. So a mount that is far from the limit seldom asks, yet does before it could get there.
const FarBytes = 32

// DisownReply says what became of a branch's owner.
type DisownReply struct {
	Where  string `cbor:"1,keyasint,omitempty"` // empty if there was none
	Synced bool   `cbor:"2,keyasint,omitempty"` // it stopped taking changes, and sent all that it had
}

// AttendRequest waits for the desk to change from the version that its owner has seen.
type AttendRequest struct {
	Owner Owner          `cbor:"1,keyasint"`
	Seen  branch.Version `cbor:"2,keyasint,omitempty"`
}

// Desk is where others leave their requests for an owner.
type Desk struct {
	Version branch.Version `cbor:"1,keyasint,omitempty"`
	// Asked counts requests for the owner's changes. It has sent all that it had at request number Answered.
	Asked    int64 `cbor:"2,keyasint,omitempty"`
	Answered int64 `cbor:"3,keyasint,omitempty"`
	// Hold is the number of the latest request that came from a cut.
	Hold  int64 `cbor:"4,keyasint,omitempty"`
	Stage Stage `cbor:"5,keyasint,omitempty"`
	Rest  Rest  `cbor:"6,keyasint,omitempty"`
	// Leave says that a user is taking the branch. The owner takes no more changes, from before its next answer on.
	Leave bool `cbor:"7,keyasint,omitempty"`
	// Hailed asks only for a sign of life, which any answer is.
	Hailed bool `cbor:"8,keyasint,omitempty"`
	// Still says that the branch is being rebased. The owner lets nothing change, from before its next answer until this is unset or the handle moves.
	Still bool `cbor:"9,keyasint,omitempty"`
}

// Rest counts the times that an owner has begun or ended a rest. While it rests it has
// sent everything, and will change nothing until it has committed the rest's end.
type Rest uint64

// Stands reports whether the owner is resting.
func (r Rest) Stands() bool { return r%2 == 1 }

// Stage is how far a hold has come. It only rises.
type Stage uint32

// The stages, and who says so.
const (
	HoldWanted Stage = iota + 1 // the cutter
	Holding                     // the owner: it has sent everything, and lets nothing change
	HoldDone                    // the cutter
	HoldKept                    // the owner: nothing changed from Holding to HoldDone
	HoldBroken                  // the owner: it could not wait
)

// Answer is the owner's side of a Desk. It may be repeated, or come late.
type Answer struct {
	Owner    Owner `cbor:"1,keyasint"`
	Answered int64 `cbor:"2,keyasint,omitempty"`
	Hold     int64 `cbor:"3,keyasint,omitempty"`
	Stage    Stage `cbor:"4,keyasint,omitempty"`
	Rest     Rest  `cbor:"5,keyasint,omitempty"`
}
