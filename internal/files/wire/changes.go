package filewire

import (
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// ChangesCall asks which paths have been written since a version of the branch or of an ancestor. It does not wait for a local mount.
const ChangesCall rpc.Method[Request[ChangesRequest], ChangesReply] = "file/1/changes"

// MaxChanges is the most paths that are listed.
const MaxChanges = 200_000

// ChangesRequest asks only for Head if Branch is zero.
type ChangesRequest struct {
	Branch branch.ID      `cbor:"1,keyasint,omitempty"`
	Since  branch.Version `cbor:"2,keyasint,omitempty"`
	// Witness is the inode of a file that Branch itself must have written since then, and nobody else after it.
	Witness uint64 `cbor:"3,keyasint,omitempty"`
}

// ChangesReply has every such path, removed ones included, unless Witness is empty.
type ChangesReply struct {
	Head    branch.Version `cbor:"1,keyasint"`           // every later write to the branch is after this
	Witness string         `cbor:"2,keyasint,omitempty"` // its path
	Paths   []string       `cbor:"3,keyasint,omitempty"`
}
