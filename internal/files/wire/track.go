package filewire

import (
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// FollowCall grants a lease that is recalled by another client's AnnounceCall, which waits for the UnfollowCall that ends it.
const (
	FollowCall   rpc.Method[Request[LeaseRequest], uint64] = "file/1/follow"
	UnfollowCall rpc.Method[Request[LeaseRequest], None]   = "file/1/unfollow"
	AnnounceCall rpc.Method[Request[LeaseRequest], None]   = "file/1/announce"
)

// KeepTerm is how long a TrackCall keeps contents from being reclaimed.
const KeepTerm = 10 * time.Second

// TrackRequest names files that a client has open. Their contents are kept for
// KeepTerm, whatever other clients do to their names.
type TrackRequest struct {
	Files  []Tracked `cbor:"1,keyasint"`
	Locate bool      `cbor:"2,keyasint,omitempty"` // reply with each one as it is now
	// Search, with Locate, looks through the whole tree for a file that is not found otherwise.
	Search bool `cbor:"3,keyasint,omitempty"`
}

// Tracked says that File was at Path at some time after the branch's version Since,
// which is zero if none is known. In a reply, File is nil if no name of it was found.
type Tracked struct {
	_     struct{} `cbor:",toarray"`
	Path  string
	File  *File
	Since branch.Version
}
