package index

import (
	"io/fs"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Space is one of a branch's sorted maps.
type Space byte

// The spaces. Uploads holds multipart uploads in progress, the ledgers what is
// at the stores' real paths, and Claims the files that mounts have locked. Forks
// do not inherit those four, and merges and diffs ignore them.
const (
	Files Space = iota + 1
	Objects
	Uploads
	FileLedger
	ObjectLedger
	Claims
	FilePasts
	ObjectPasts
)

// Pasts returns the space in which merges keep the past of each key of Files or of Objects. Forks inherit it.
// Its versions are deletions with a Note, so main's are swept once every cut sees them.
func (s Space) Pasts() Space { return s - Files + FilePasts }

func (s Space) isPasts() bool { return s == FilePasts || s == ObjectPasts }

// Ledger returns the ledger of Files or of Objects.
func (s Space) Ledger() Space { return s - Files + FileLedger }

// store returns Files or Objects: the space whose store holds s's blobs.
func (s Space) store() Space {
	if s == Files || s == FileLedger {
		return Files
	}
	return Objects
}

// Entry is what a version of a file or object holds. Entries are shared between
// views and must not be changed once they have been put or read.
type Entry struct {
	Size     int64         `cbor:"1,keyasint,omitempty"`
	Modified int64         `cbor:"2,keyasint,omitempty"` // Unix nanoseconds
	Extents  []blob.Extent `cbor:"3,keyasint,omitempty"`

	// Files only.
	Mode    fs.FileMode `cbor:"4,keyasint,omitempty"`
	Inode   uint64      `cbor:"5,keyasint,omitempty"`
	Changed int64       `cbor:"6,keyasint,omitempty"` // ctime
	UID     uint32      `cbor:"7,keyasint,omitempty"`
	GID     uint32      `cbor:"8,keyasint,omitempty"`
	Target  string      `cbor:"9,keyasint,omitempty"`  // of a symbolic link
	Links   []string    `cbor:"10,keyasint,omitempty"` // every path of a file that has several
	// Vouched says that a setuid or setgid bit, or a capability, came from the real
	// tree with these contents, this mode and this owner. Only then is it written out.
	Vouched bool `cbor:"13,keyasint,omitempty"`
	// Owned says that the owner is that of a real path, and so must not be lost on the way back.
	Owned bool `cbor:"15,keyasint,omitempty"`
	// Relabeled says that the user's attributes in Meta were changed through Tine, and so replace the real path's.
	Relabeled bool `cbor:"14,keyasint,omitempty"`
	// Discarded is when an SQLite database last lost a log whose commits it had not taken in, in Unix nanoseconds.
	Discarded int64 `cbor:"16,keyasint,omitempty"`

	// Objects only.
	ETag string `cbor:"11,keyasint,omitempty"`

	// Meta holds an object's headers and checksums, or a file's extended attributes.
	Meta map[string]string `cbor:"12,keyasint,omitempty"`
}

// Stamp is the identity of a version: who wrote it, and when.
type Stamp struct {
	Branch branch.ID      `cbor:"1,keyasint"`
	From   branch.Version `cbor:"2,keyasint"`
}

// Record is one version of one key. A key that was never written has a zero Stamp.
type Record struct {
	Key    string
	Entry  *Entry // nil if the key is deleted or was never written
	Stamp  Stamp
	Origin Stamp  // zero unless a merge wrote the version; see branch.Merge
	Note   []byte // only in the spaces of pasts
}
