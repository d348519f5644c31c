package filewire

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// ComplainCall says that a mount has given a program an errno, which then shows in the branch's usage. A node cannot tell by itself: a mount
// refuses some things without asking, and may give up on a call that no node ever heard.
const ComplainCall rpc.Method[Request[uint32], None] = "file/1/complain"

// Refusals has the errnos that a mount gives where a disk would have served the call.
var Refusals = map[syscall.Errno]api.RefusalKind{
	syscall.ENOTSUP: api.RefusalUnsupported,
	syscall.EBUSY:   api.RefusalUnsupported, // a local mount owns the branch
	syscall.EPERM:   api.RefusalUnsupported, // a device, or the reserved name
	syscall.EROFS:   api.RefusalUnsupported, // a snapshot, or credentials that only read
	syscall.EACCES:  api.RefusalUnsupported, // limited credentials; the kernel checks modes by itself
	syscall.EDQUOT:  api.RefusalLimit,
	syscall.EFBIG:   api.RefusalLimit,
	syscall.ENOSPC:  api.RefusalLimit,
	syscall.EMLINK:  api.RefusalLimit,
	syscall.EXDEV:   api.RefusalLimit,
	syscall.EIO:     api.RefusalFailure,
	syscall.ESTALE:  api.RefusalFailure,
}

// complaints has those on their way, so that a program which fails in a loop starts few.
var complaints sync.Map

// Complain makes a ComplainCall in the background. It outwaits an outage of an hour, since that may be what it tells of.
func (s Session) Complain(errno syscall.Errno) {
	key := [...]any{s.User, s.Secret, errno}
	if _, pending := complaints.LoadOrStore(key, nil); pending {
		return
	}
	go func() {
		defer complaints.Delete(key)
		for range 60 { // each with its patience
			_, err := Call(context.Background(), s.Pinned(0), ComplainCall, uint32(errno))
			if !errors.Is(err, branch.ErrUnavailable) && !errors.Is(err, branch.ErrBusy) {
				return
			}
		}
	}()
}
