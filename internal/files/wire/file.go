// Package filewire is the protocol of the file door, and a connection that
// speaks it to whichever node answers.
package filewire

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/blob"
)

// SealSize is the length of the proof that comes with each extent.
const SealSize = 16

// File is a file, directory, symbolic link, pipe or socket. Files are shared
// between caches, so one that has been received must not be changed.
type File struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Mode     fs.FileMode
	Inode    uint64
	Size     int64
	Modified int64 // Unix nanoseconds
	Changed  int64
	UID, GID uint32
	Target   string
	Links    []string          // every path of a file that has several
	Vouched  bool              // see index.Entry
	Xattrs   map[string]string // a mount shows only the user's
	Extents  []blob.Extent
	// Seals holds SealSize bytes for each extent: the door's word that it showed
	// the extent to a branch. Contents are read by extent and seal, not by path,
	// so an open file stays readable when its name is taken away.
	Seals []byte
}

// Equal reports whether two are alike in every field.
func (f *File) Equal(g *File) bool {
	sameExtent := func(a, b blob.Extent) bool {
		if a.Original != nil && b.Original != nil && *a.Original == *b.Original {
			b.Original = a.Original
		}
		return a == b
	}
	return f == g || f.Name == g.Name && f.Mode == g.Mode && f.Inode == g.Inode && f.Size == g.Size &&
		f.Modified == g.Modified && f.Changed == g.Changed && f.UID == g.UID && f.GID == g.GID &&
		f.Target == g.Target && f.Vouched == g.Vouched && slices.Equal(f.Links, g.Links) && maps.Equal(f.Xattrs, g.Xattrs) &&
		bytes.Equal(f.Seals, g.Seals) && slices.EqualFunc(f.Extents, g.Extents, sameExtent)
}

// Seal returns the seal of the i'th extent.
func (f *File) Seal(i int) []byte { return f.Seals[i*SealSize : (i+1)*SealSize] }
