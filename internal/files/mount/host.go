package mount

import (
	"context"
	"errors"
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/localfs"
	"github.com/tinedb/tine/internal/files/mount/scout"
	"github.com/tinedb/tine/internal/files/mount/setup"
	"github.com/tinedb/tine/internal/files/mount/sharedfs"
)

// Host serves one process's mounts of one cluster.
type Host struct {
	shared setup.Host
	heir   heir
}

// NewHost returns a Host with empty caches. It starts this program again with scout.Command and HeirCommand.
func NewHost() *Host {
	// TINE_MOUNT_NO_EPOCHS gains only a test of what kernels before 6.16 get. It is off because a warm git status then takes 14 times a disk's
	// time, against 0.9 to 1.2. Turn it on to test that path on a new kernel. See journal/mount-caching.md.
	return &Host{shared: setup.Host{NoEpochs: os.Getenv("TINE_MOUNT_NO_EPOCHS") != "", Caches: filecache.NewHost(cacheBytes())}}
}

// cacheBytes is a share of the memory of the machine, or of the container. A larger one runs
// more rollouts, and a file that any of them has read costs the cluster nothing for the next.
func cacheBytes() uint64 {
	const share, most = 64, 4 << 30
	memory, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // zero if neither is known
	return min(max(memory/share, filecache.LeastBytes), most)
}

// served is a mount of either kind.
type served interface {
	// Serve returns once the branch has been unmounted. The end of ctx limits its patience with the cluster after that.
	Serve(ctx context.Context) error
	// Abandon stops serving a branch that is still mounted. Every call then fails.
	Abandon()
}

// open readies a branch to be served on a FUSE device, which it then owns.
func (h *Host) open(ctx context.Context, r *handed, fd int) (served, error) {
	m := &setup.Mount{
		Host: &h.shared, Place: scout.Place{Dir: r.Dir, Device: r.Device}, FD: fd, Heir: &h.heir,
		Session: r.session(), Users: usersOf(&r.Request), Scratch: r.Scratch, Temporary: r.Temporary,
	}
	if r.Local {
		if owner, err := localfs.Open(ctx, m); err == nil {
			return owner, nil
		} else if !errors.Is(err, local.ErrSnapshot) {
			return nil, err
		}
	}
	sharer, err := sharedfs.Open(ctx, m)
	if err != nil {
		return nil, err
	}
	return sharer, nil
}
