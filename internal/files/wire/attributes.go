package filewire

import (
	"io/fs"
	"time"

	"github.com/tinedb/tine/internal/blob"
)

// Bequeath returns the mode and group of a file that is made in this directory.
func (f *File) Bequeath(mode fs.FileMode, gid uint32) (fs.FileMode, uint32) {
	if f.Mode&fs.ModeSetgid == 0 {
		return mode, gid
	}
	if mode.IsDir() {
		mode |= fs.ModeSetgid
	}
	return mode, f.GID
}

// Unprivileged clears the set-id bits, as a write by an ordinary user does.
func Unprivileged(mode fs.FileMode) fs.FileMode {
	if mode&0o010 != 0 { // without it, the bit is no privilege
		mode &^= fs.ModeSetgid
	}
	return mode &^ fs.ModeSetuid
}

// Stored is about how many of a file's bytes are not holes.
func (f *File) Stored() (stored int64) {
	var patch blob.ID
	for _, e := range f.Extents {
		if e.Blob != "" || e.Original != nil {
			stored += e.Length
		} else if e.Patched() && e.Patch != patch {
			stored, patch = stored+e.Patch.Size(), e.Patch
		}
	}
	return stored
}

// Nanoseconds clamps a time to what can be stored, as a disk's file system does.
func Nanoseconds(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }
