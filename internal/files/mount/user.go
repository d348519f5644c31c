package mount

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/files/mount/kernel"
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

func usersOf(r *Request) kernel.Users {
	switch {
	case r.Owner != nil:
		return kernel.Users{Shown: &fuse.Owner{Uid: r.Owner.UID, Gid: r.Owner.GID}, Mapped: true}
	case os.Geteuid() != 0:
		return kernel.Users{Shown: fuse.CurrentOwner()}
	}
	return kernel.Users{}
}
