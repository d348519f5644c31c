package filewire

import (
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// The calls. Each may be repeated on another node.
const (
	OpenCall    rpc.Method[Request[None], OpenReply]              = "file/1/open"
	WatchCall   rpc.Method[Request[None], None]                   = "file/1/watch" // fails with ErrDiscarded, in time
	ProbeCall   rpc.Method[Request[None], None]                   = "file/1/probe" // fails unless the door can reach the branch's shard
	LineageCall rpc.Method[Request[LineageRequest], LineageReply] = "file/1/lineage"
	StatCall    rpc.Method[Request[StatRequest], StatReply]       = "file/1/stat"
	ListCall    rpc.Method[Request[ListRequest], ListReply]       = "file/1/list"
	ReadCall    rpc.Method[Request[ReadRequest], []byte]          = "file/1/read"
	RunsCall    rpc.Method[Request[ReadRequest], []Range]         = "file/1/runs" // the parts of the whole extent that are not holes
	ApplyCall   rpc.Method[Request[ApplyRequest], ApplyReply]     = "file/1/apply"
	StoreCall   rpc.Method[Request[[]byte], File]                 = "file/1/store" // for Write.Stored
	PackCall    rpc.Method[Request[[][]byte], []*File]            = "file/1/pack"  // StoreCall for many pieces
	TrackCall   rpc.Method[Request[TrackRequest], []Tracked]      = "file/1/track"
	AcquireCall rpc.Method[Request[LeaseRequest], AcquireReply]   = "file/1/acquire"
	ReleaseCall rpc.Method[Request[LeaseRequest], None]           = "file/1/release"
	RenewCall   rpc.Method[Request[RenewRequest], RenewReply]     = "file/1/renew"
	ClaimCall   rpc.Method[Request[ClaimRequest], ClaimOutcome]   = "file/1/claim"
)

// Request carries the credentials of one branch, so that many can share a connection.
type Request[Body any] struct {
	_      struct{} `cbor:",toarray"`
	User   string
	Secret string
	Life   uint64 // as in Session
	Body   Body
}

// None is an empty body.
type None struct{}

// OpenReply describes a branch.
type OpenReply struct {
	Branch   branch.ID      `cbor:"1,keyasint"`
	Shard    branch.ShardID `cbor:"2,keyasint"`
	ReadOnly bool           `cbor:"3,keyasint,omitempty"`
	Base     Base           `cbor:"4,keyasint"`
}

// StatRequest asks for one file, and its contents if they are at most Inline bytes.
type StatRequest struct {
	Path   string `cbor:"1,keyasint"`
	Inline int64  `cbor:"2,keyasint,omitempty"`
	// AsSent reads what the branch has now, without asking a local mount for its changes. It is for that mount.
	AsSent bool `cbor:"20,keyasint,omitempty"`
	// Owner is AsSent for a mount that must also learn if it has lost the branch.
	Owner Owner `cbor:"21,keyasint,omitempty"`
}

// StatReply has no File if nothing is at the path.
type StatReply struct {
	File *File  `cbor:"1,keyasint,omitempty"`
	Data []byte `cbor:"2,keyasint,omitempty"`
}

// ListRequest asks for a directory's next entries after a name, in byte order.
type ListRequest struct {
	Dir   string `cbor:"1,keyasint"`
	After string `cbor:"2,keyasint,omitempty"`
	Owner Owner  `cbor:"20,keyasint,omitempty"`
}

// ListReply is one page of a directory.
type ListReply struct {
	Files []*File `cbor:"1,keyasint,omitempty"`
	More  bool    `cbor:"2,keyasint,omitempty"`
	// Inherited means that the page is exactly as in the branch's Base.
	Inherited bool  `cbor:"3,keyasint,omitempty"`
	Marks     Marks `cbor:"4,keyasint,omitzero"` // of a directory that takes several pages
	// Mixed, from ListAll, means that a merge came between two pages. It changed no name, but may have edited files.
	Mixed bool `cbor:"-"`
}

// ReadRequest asks for at most MaxWrite bytes of one extent of a File.
type ReadRequest struct {
	Extent blob.Extent `cbor:"1,keyasint"`
	Seal   []byte      `cbor:"2,keyasint"`
	Offset int64       `cbor:"3,keyasint,omitempty"` // into the extent
	Length int64       `cbor:"4,keyasint"`
}

// ApplyRequest commits all of Ops or none, at most once for an ID. With no Ops
// it only uses up the ID.
type ApplyRequest struct {
	ID        [16]byte   `cbor:"1,keyasint"`
	Holder    uint64     `cbor:"2,keyasint,omitempty"` // a mount, which needs no recall and wants Changes
	Ops       []Op       `cbor:"3,keyasint,omitempty"`
	Claims    []Claim    `cbor:"4,keyasint,omitempty"`  // that must all still stand
	Absent    []string   `cbor:"5,keyasint,omitempty"`  // paths that must all be free beforehand
	Expect    []Expected `cbor:"30,keyasint,omitempty"` // fails with ErrStale unless all of it holds beforehand
	Postmark  bool       `cbor:"31,keyasint,omitempty"` // SettleCall may ask after it
	Owner     Owner      `cbor:"20,keyasint,omitempty"`
	Number    int64      `cbor:"21,keyasint,omitempty"` // of the commit, among its Owner's
	Announces bool       `cbor:"6,keyasint,omitempty"`  // the client will make the AnnounceCall, if one is needed
	Unpinned  bool       `cbor:"81,keyasint,omitempty"` // an attempt may have gone to an earlier branch of the handle
}

// ApplyReply tells a mount how to bring its cache up to date.
type ApplyReply struct {
	Changes []Change `cbor:"1,keyasint,omitempty"`
	// Moved lists directories below which anything may have changed.
	Moved []string `cbor:"2,keyasint,omitempty"`
	// Repeated means that an earlier attempt committed, and its changes are not known.
	Repeated bool `cbor:"3,keyasint,omitempty"`
	// Unannounced means that the client must make an AnnounceCall before it acknowledges the commit.
	Unannounced bool `cbor:"4,keyasint,omitempty"`
}

// At returns what the commit left at a path, or nil if the reply does not say.
func (r *ApplyReply) At(path string) *File {
	for _, c := range r.Changes {
		if c.Path == path {
			return c.File
		}
	}
	return nil
}

// Change is what is now at a path: nothing if File is nil.
type Change struct {
	_    struct{} `cbor:",toarray"`
	Path string
	File *File
}

// LeaseRequest acquires a lease on the branch's files, or releases Lease. To release zero is to release all of the holder's.
type LeaseRequest struct {
	Holder uint64 `cbor:"1,keyasint"`
	Lease  uint64 `cbor:"2,keyasint,omitempty"`
}

// AcquireReply grants a lease.
type AcquireReply struct {
	Lease uint64 `cbor:"1,keyasint"`
	// Touched is as of the lease's beginning, or later. It is nil if the door does not say.
	Touched *Touched `cbor:"4,keyasint,omitempty"`
	// Sole means that the branch has no older lease. One holder at most is told so at a time.
	Sole bool `cbor:"3,keyasint,omitempty"`
}

// RenewRequest prolongs all of a holder's leases in the branch's shard. The
// reply waits a while for a recall later than After, unless that is zero.
type RenewRequest struct {
	Holder uint64 `cbor:"1,keyasint"`
	After  uint64 `cbor:"2,keyasint,omitempty"`
	// Check lists leases that the holder relies on. It cannot know by its own clock that they stand, if that may have stopped.
	// One with Follows has been recalled, and asks that its writer go on waiting.
	Check []Recall `cbor:"3,keyasint,omitempty"`
}

// MaxCheck is the most leases that one RenewRequest checks.
const MaxCheck = 1024

// RenewReply makes leases good until Term after the request was sent.
type RenewReply struct {
	Term    time.Duration `cbor:"1,keyasint"`
	Seq     uint64        `cbor:"2,keyasint"`
	Recalls []Recall      `cbor:"3,keyasint,omitempty"`
	Lost    []Recall      `cbor:"4,keyasint,omitempty"` // those of Check that have ended
}

// Recall ends a lease, and any lower one of its branch.
type Recall struct {
	Branch  branch.ID `cbor:"1,keyasint"`
	Lease   uint64    `cbor:"2,keyasint"`
	Follows bool      `cbor:"3,keyasint,omitempty"` // it came from FollowCall, and no other is meant
}

// carries returns the bytes of contents that a call is known to move.
func carries(body any) (n int64) {
	switch body := body.(type) {
	case *ApplyRequest:
		for i := range body.Ops {
			n += int64(body.Ops[i].Edit.Bytes())
		}
	case *ReadRequest:
		n = body.Length
	case *[]ReadRequest:
		for _, read := range *body {
			n += read.Length
		}
	case *[][]byte:
		for _, piece := range *body {
			n += int64(len(piece))
		}
	case *[]byte:
		n = int64(len(*body))
	}
	return n
}
