package filewire

import (
	"errors"
	"syscall"

	"github.com/tinedb/tine/internal/branch"
)

// The errors that only a file system has.
var (
	ErrNotDir       = &branch.Error{Code: "not_dir", Message: "not a directory"}
	ErrIsDir        = &branch.Error{Code: "is_dir", Message: "is a directory"}
	ErrNotEmpty     = &branch.Error{Code: "not_empty", Message: "directory not empty"}
	ErrNameTooLong  = &branch.Error{Code: "name_too_long", Message: "file name too long"}
	ErrTooManyLinks = &branch.Error{Code: "too_many_links", Message: "too many links"}
	ErrTooLarge     = &branch.Error{Code: "too_large", Message: "a file may hold at most 1 TiB"}
	ErrTooManyMoves = &branch.Error{Code: "too_many_moves", Message: "the directory is too large to rename at once; move it in parts"}
	ErrNotPermitted = &branch.Error{Code: "not_permitted", Message: "operation not permitted"}
	ErrLockLost     = &branch.Error{Code: "lock_lost", Message: "the mount stalled, and another took over a file that it had locked; writes fail until that file is unlocked"}
	ErrNoXattr      = &branch.Error{Code: "no_xattr", Message: "no such extended attribute"}
	ErrXattrsFull   = &branch.Error{Code: "xattrs_full", Message: "a file's extended attributes may take at most 4,000 bytes"}
	ErrStale        = &branch.Error{Code: "stale", Message: "another client removed, renamed or replaced the file; open it again"}
)

var errnos = map[branch.Code]syscall.Errno{
	branch.ErrInvalid.Code:     syscall.EINVAL,
	branch.ErrDenied.Code:      syscall.EACCES,
	branch.ErrNotFound.Code:    syscall.ENOENT,
	branch.ErrExists.Code:      syscall.EEXIST,
	branch.ErrDiscarded.Code:   syscall.ESTALE,
	branch.ErrMoved.Code:       syscall.ESTALE,
	branch.ErrReadOnly.Code:    syscall.EROFS,
	branch.ErrLimit.Code:       syscall.EDQUOT,
	branch.ErrUnsupported.Code: syscall.ENOTSUP,
	branch.ErrOwned.Code:       syscall.EBUSY,
	ErrDisowned.Code:           syscall.ESTALE,
	ErrNotDir.Code:             syscall.ENOTDIR,
	ErrIsDir.Code:              syscall.EISDIR,
	ErrNotEmpty.Code:           syscall.ENOTEMPTY,
	ErrNameTooLong.Code:        syscall.ENAMETOOLONG,
	ErrTooManyLinks.Code:       syscall.EMLINK,
	ErrTooLarge.Code:           syscall.EFBIG,
	ErrTooManyMoves.Code:       syscall.EXDEV, // mv then copies
	ErrNotPermitted.Code:       syscall.EPERM,
	ErrNoXattr.Code:            syscall.ENODATA,
	ErrXattrsFull.Code:         syscall.ENOSPC,
	ErrStale.Code:              syscall.ESTALE,
}

// Errno is what a system call reports for err.
func Errno(err error) syscall.Errno {
	if known, ok := errors.AsType[*branch.Error](err); ok && errnos[known.Code] != 0 {
		return errnos[known.Code]
	}
	return syscall.EIO
}
