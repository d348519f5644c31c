package kernel

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// GetXattr replies with one of a file's extended attributes.
func GetXattr(file *filewire.File, name string, buf []byte) (uint32, fuse.Status) {
	value, ok := file.Xattrs[name]
	switch {
	case name == AskProcess:
		return fit(strconv.Itoa(os.Getpid()), buf)
	case name == "security.capability": // the kernel asks before a write
		return 0, fuse.ENOATTR
	case !blob.UserAttribute(name):
		return 0, fuse.ENOTSUP // on which ls asks no more
	case !ok:
		return 0, fuse.ENOATTR
	}
	return fit(value, buf)
}

// ListXattrs replies with their names.
func ListXattrs(file *filewire.File, buf []byte) (uint32, fuse.Status) {
	var names string
	for _, name := range slices.Sorted(maps.Keys(blob.UserAttributes(file.Xattrs))) {
		names += name + "\x00"
	}
	return fit(names, buf)
}

func fit(value string, buf []byte) (uint32, fuse.Status) {
	if len(value) > len(buf) {
		return uint32(len(value)), fuse.Status(syscall.ERANGE)
	}
	return uint32(copy(buf, value)), fuse.OK
}

// XattrToSet is the change that a request asks for.
func XattrToSet(in *fuse.SetXAttrIn, name string, value []byte) *filewire.Xattr {
	return &filewire.Xattr{Name: name, Value: string(value), Create: in.Flags&unix.XATTR_CREATE != 0, Replace: in.Flags&unix.XATTR_REPLACE != 0}
}
