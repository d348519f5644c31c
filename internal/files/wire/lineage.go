package filewire

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tinedb/tine/internal/branch"
)

// Base names the tree that a branch inherits. Forks of a branch other than main
// have the same for as long as it writes no file.
type Base struct {
	Parent  branch.ID      `cbor:"1,keyasint"`
	Version branch.Version `cbor:"2,keyasint"`
	Cluster uint64         `cbor:"3,keyasint"` // another may come to have the same addresses
}

// DirID stands for a directory without giving its name away. If two have the same,
// a change to either is taken for a change to both.
type DirID uint64

// IDOfDir returns the DirID of a path.
func IDOfDir(dir string) DirID { return DirID(xxhash.Sum64String(dir)) }

// LineageRequest asks how a fork's Base relates to main as it was at Since.
type LineageRequest struct {
	Since branch.Version `cbor:"1,keyasint,omitempty"`
}

// LineageReply says that the Base is main as it was at Main, but for the listings
// of Diverged. If Main is zero it says nothing.
type LineageReply struct {
	Main     branch.Version `cbor:"1,keyasint,omitempty"`
	Diverged []DirID        `cbor:"2,keyasint,omitempty"`
	// If Complete, Changed has the last change to each of main's listings in (Since, Main].
	Complete bool                     `cbor:"3,keyasint,omitempty"`
	Changed  map[DirID]branch.Version `cbor:"4,keyasint,omitempty"`
}

// Touched is the directories whose listings may differ from those in a branch's Base.
type Touched struct {
	Dirs []DirID `cbor:"1,keyasint,omitempty"` // sorted
}

// Spares reports whether a directory's listing is known to be the Base's. Of a nil Touched, none is.
func (t *Touched) Spares(dir string) bool {
	if t == nil || len(t.Dirs) == 0 {
		return t != nil
	}
	_, found := slices.BinarySearch(t.Dirs, IDOfDir(dir))
	return !found
}
