// Package mount makes mounts of branches' trees, and is the process that serves them.
//
// Package sharedfs is the default mount's file system, and localfs the local mount's. Both speak FUSE through package kernel.
package mount

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Request says what to mount where.
type Request struct {
	Branch      string
	Credentials api.Credentials
	Doors       api.Doors
	Dir         string // made if it is missing; or /dev/fd/N, a FUSE device that someone else has mounted
	AllowOther  bool   // let other users in, as far as the files' modes do
	// Owner, if set, is let in, and appears to own every file.
	Owner *User
	// Local makes the mount own the branch, and send its changes late. A snapshot's mount is the same with or without it.
	Local bool
	// Temporary has the mount process unmount and remove Dir if the caller dies.
	Temporary bool
	// Scratch is where files that have no name are kept. Mounting sets it to the caller's temporary directory.
	Scratch string
}

func (r *Request) session() filewire.Session {
	return filewire.Open(r.Doors.File, r.Doors.TLS, r.Credentials.User, r.Credentials.Secret)
}

func (r *Request) attach() (fd int, err error) {
	if given, ok := givenDevice(r.Dir); ok {
		r.chooseScratch()
		return adopt(given)
	}
	if r.Dir, err = filepath.Abs(r.Dir); err != nil {
		return 0, err
	}
	if err := checkPlace(r.Dir); err != nil {
		return 0, err
	}
	r.chooseScratch()
	// If this fails, attach has the better explanation.
	_ = os.MkdirAll(r.Dir, 0o777) //nolint:gosec // as mkdir does, less the umask
	source := r.Branch
	if r.Local {
		source += localMark
	}
	return attach(source, r.Dir, r.AllowOther || r.Owner != nil && int(r.Owner.UID) != os.Geteuid())
}

// chooseScratch keeps the mount process from using a mount of its own.
func (r *Request) chooseScratch() {
	if scratch, err := filepath.Abs(os.TempDir()); err == nil && kindAt(scratch) == otherKind && !filewire.Within(scratch, r.Dir) {
		r.Scratch = scratch
	}
}

// lastUse is how long a process that has been told to stop goes on serving a mount that is still in use. A mount
// namespace that was made meanwhile, as a container's is, may hold a copy of it for ever.
const lastUse = 5 * time.Second

// Serve mounts a branch, calls ready, and serves it from this process until it is
// unmounted. The end of ctx unmounts it. The process must not use the mount itself.
func (h *Host) Serve(ctx context.Context, r Request, ready func()) error {
	fd, err := r.attach()
	if err != nil {
		return err
	}
	share := h.unjournalled(fd)
	defer share.close()
	m, err := h.open(ctx, &handed{r, kernel.DeviceAt(unix.AT_FDCWD, r.Dir), filewire.NewSecret()}, share, new(journal.Log))
	if err != nil {
		return errors.Join(err, detach(r.Dir))
	}
	served, done := context.WithCancel(context.Background())
	defer done()
	defer context.AfterFunc(ctx, func() {
		_ = detach(r.Dir)
		if retry.Sleep(served, lastUse) {
			m.Abandon()
		}
	})()
	ready()
	return m.Serve(ctx)
}
