package mount

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// User is an account, by the numbers that it has outside any user namespace.
type User struct{ UID, GID uint32 }

// ParseUser reads UID:GID, or one number for both.
func ParseUser(text string) (*User, error) {
	user, group, both := strings.Cut(text, ":")
	if !both {
		group = user
	}
	uid, badUser := strconv.ParseUint(user, 10, 32)
	gid, badGroup := strconv.ParseUint(group, 10, 32)
	if badUser != nil || badGroup != nil || max(uid, gid) == math.MaxUint32 {
		return nil, fmt.Errorf("%q is not an owner; give numbers, as in 1000:1000", text)
	}
	return &User{uint32(uid), uint32(gid)}, nil
}

// users translates between the owners that a branch stores and those that one mount shows.
//
// A mount for a sandbox's user shows every file as theirs. Their number means nothing elsewhere, so it is never
// stored: a new file takes its directory's owner. That may be root, so they cannot give a file a set-id bit.
type users struct {
	shown  *fuse.Owner // nil shows the stored ones
	mapped bool        // shown is a sandbox's user
}

func usersOf(r *Request) users {
	switch {
	case r.Owner != nil:
		return users{shown: &fuse.Owner{Uid: r.Owner.UID, Gid: r.Owner.GID}, mapped: true}
	case os.Geteuid() != 0:
		return users{shown: fuse.CurrentOwner()}
	}
	return users{}
}

// creation returns the mode and owner with which a caller makes a file in dir.
func (u users) creation(dir *filewire.File, caller *fuse.InHeader, mode fs.FileMode) (_ fs.FileMode, uid, gid uint32) {
	if !u.mapped {
		return mode, caller.Uid, caller.Gid
	}
	if !mode.IsDir() {
		mode &^= fs.ModeSetuid | fs.ModeSetgid
	}
	return mode, dir.UID, dir.GID
}

// restrict takes out of a change of attributes what must not be stored.
func (u users) restrict(in *fuse.SetAttrIn, file *filewire.File) {
	if !u.mapped {
		return
	}
	in.Valid &^= fuse.FATTR_UID | fuse.FATTR_GID
	if !file.Mode.IsDir() {
		in.Mode &^= syscall.S_ISUID | syscall.S_ISGID
	}
}
