package mount

import (
	"os"

	"github.com/KimMachineGun/automemlimit/memlimit"

	filecache "github.com/tinedb/tine/internal/files/cache"
)

// Host is what one process's mounts of one cluster share.
type Host struct {
	noEpochs bool // for tests of what must be done before Linux 6.16
	scouts   scouts
	probes   scouts // for errands that may wait long
	heir     heir
	caches   *filecache.Host
}

// NewHost returns a Host with empty caches. It starts this program again with ScoutCommand and HeirCommand.
func NewHost() *Host {
	// TINE_MOUNT_NO_EPOCHS gains only a test of what kernels before 6.16 get. It is off because a warm git status then takes 14 times a disk's
	// time, against 0.9 to 1.2. Turn it on to test that path on a new kernel. See journal/mount-caching.md.
	return &Host{noEpochs: os.Getenv("TINE_MOUNT_NO_EPOCHS") != "", caches: filecache.NewHost(cacheBytes())}
}

// cacheBytes is a share of the memory of the machine, or of the container. A larger one runs
// more rollouts, and a file that any of them has read costs the cluster nothing for the next.
func cacheBytes() uint64 {
	const share, most = 64, 4 << 30
	memory, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // zero if neither is known
	return min(max(memory/share, filecache.LeastBytes), most)
}
