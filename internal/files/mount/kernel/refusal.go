package kernel

// A program must not be blamed for an error that a disk would not have given it. So a mount tells the cluster of each, which counts it in the branch's usage.

import (
	"bytes"
	"context"
	"errors"
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// StatusOf is err for the kernel. It logs what an errno alone would not explain, and reports a refusal that only err's cause tells from others.
func StatusOf(err error, session *filewire.Session) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	errno := filewire.Errno(err)
	failed := errno == unix.EIO || errors.Is(err, filewire.ErrDisowned)
	if failed || errno == unix.EDQUOT || errno == unix.EBUSY {
		slog.Error("a file operation failed", "user", session.User, "error", err)
	}
	if failed && !errors.Is(err, context.Canceled) { // or the mount is ending, and no program waits
		session.Complain(errno)
	}
	return fuse.Status(errno)
}

// refuses reports whether a reply gives a program an errno that a disk would not have.
func refuses(op uint32, request []byte, errno unix.Errno) bool {
	switch errno {
	case unix.EIO: // StatusOf has reported it
		return false
	case unix.ESTALE: // for a call with a path, the kernel looks it up again and repeats the call
		return op == opRead || op == opWrite || op == opFsync || op == opFlush || op == opFallocate
	case unix.ENOTSUP: // to read or remove an attribute that cannot be set finds none, as on a disk
		return op != opGetXattr && op != opRemoveXattr && (op != opSetXattr || !restatesMode(request))
	default: // Tine's own commands put their questions as attributes
		_, refusal := filewire.Refusals[errno]
		return refusal && op != opGetXattr
	}
}

// restatesMode reports whether a SETXATTR sets an ACL that says no more than a mode can. cp and tar try one on every file, and then use chmod.
func restatesMode(request []byte) bool {
	const header, entry = 4, 8                     // of posix_acl_xattr.h
	size := int(at[fuse.SetXAttrIn](request).Size) // of the value, which follows the name
	return size <= header+3*entry && bytes.HasSuffix(request[:len(request)-size], []byte("system.posix_acl_access\x00"))
}
