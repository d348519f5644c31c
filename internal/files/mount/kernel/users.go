package kernel

import (
	"io/fs"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Users translates between the owners that a branch stores and those that one mount shows.
//
// A mount for a sandbox's user shows every file as theirs. Their number means nothing elsewhere, so it is never
// stored: a new file takes its directory's owner. That may be root, so they cannot give a file a set-id bit.
type Users struct {
	Shown  *fuse.Owner // nil shows the stored ones
	Mapped bool        // shown is a sandbox's user
}

// Creation returns the mode and owner with which a caller makes a file in dir.
func (u Users) Creation(dir *filewire.File, caller *fuse.InHeader, mode fs.FileMode) (_ fs.FileMode, uid, gid uint32) {
	if !u.Mapped {
		return mode, caller.Uid, caller.Gid
	}
	if !mode.IsDir() {
		mode &^= fs.ModeSetuid | fs.ModeSetgid
	}
	return mode, dir.UID, dir.GID
}

// Restrict takes out of a change of attributes what must not be stored.
func (u Users) Restrict(in *fuse.SetAttrIn, file *filewire.File) {
	if !u.Mapped {
		return
	}
	in.Valid &^= fuse.FATTR_UID | fuse.FATTR_GID
	if !file.Mode.IsDir() {
		in.Mode &^= syscall.S_ISUID | syscall.S_ISGID
	}
}
