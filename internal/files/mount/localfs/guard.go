package localfs

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Nobody gets into a directory while the kernel has false names in it. But the notice that drops a name needs the directory's lock, which
// one who is waiting at this guard may hold, and its request does not say so. If a notice is stuck, those who wait are therefore refused as stale.
// The kernel makes such a call again, once. It then begins with no lock, and can wait.

const (
	// stuckAfter is how long a notice may take before those at its own directory are refused. Those at others get twice as long: a rename locks several.
	stuckAfter = 200 * time.Millisecond
	// lastResort is that for a call which would fail if it were refused, and is unlikely to hold a lock.
	lastResort = 5 * time.Second
)

// dropNames sends a directory's notices, and opens its guard. It takes the lock itself.
func (m *FS) dropNames(dir *local.Node, names []string) {
	var sent atomic.Pointer[time.Time]
	sent.Store(new(time.Now()))
	m.locked(func() { m.noticed[dir] = &sent })
	for _, name := range names {
		_ = m.device.ForgetName(dir.ID, name, false)
		sent.Store(new(time.Now()))
	}
	_ = m.device.ForgetListing(dir.ID) // again, since a reply from before the move may have been on its way
	m.locked(func() {
		delete(m.noticed, dir)
		m.tree.Settle(dir)
	})
}

// passGuard waits for a node's notices, unless the thread is refused first.
func (m *FS) passGuard(n *local.Node, thread uint32) error {
	if n.Unsettled == 0 {
		return nil
	}
	patient := m.retrying[thread] || !n.File.Mode.IsDir()
	if !patient {
		m.unlocked(func() { patient = onlyLooks(thread) })
	}
	m.await(func() bool { return n.Unsettled == 0 || m.mayHoldUp(n, patient) })
	if n.Unsettled > 0 {
		return filewire.ErrStale
	}
	return nil
}

// mayHoldUp reports whether a notice has been stuck for so long that a caller who waits at a node must give way.
func (m *FS) mayHoldUp(n *local.Node, patient bool) bool {
	for dir, sent := range m.noticed {
		stuck := time.Since(*sent.Load())
		if stuck > lastResort || !patient && (stuck > 2*stuckAfter || dir == n && stuck > stuckAfter) {
			return true
		}
	}
	return false
}

// onlyLooks reports whether a thread is in a call that takes no lock. Those that go by a descriptor would not be made again.
func onlyLooks(thread uint32) bool {
	call, _ := kernel.CallOf(thread)
	return slices.Contains([]int{unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FCHDIR}, call)
}

// changeStatus is status for a call that the kernel makes again if it is refused as stale.
func (m *FS) changeStatus(in *fuse.InHeader, err error) fuse.Status {
	if m.retrying != nil && in.Pid != 0 && errors.Is(err, filewire.ErrStale) { // zero is any thread that this process cannot see
		m.retrying[in.Pid] = true
	}
	return m.status(err)
}

// awaitOnTheWay follows a lookup, and reports whether it has waited. The second attempt of a thread that cannot be seen is not known as one.
// But it looks up each directory on its path, and so can be kept from the guard that would refuse it again.
func (m *FS) awaitOnTheWay(found *local.Node, thread uint32) bool {
	return thread == 0 && found != nil && found.Unsettled > 0 && m.await(func() bool { return found.Unsettled == 0 || m.mayHoldUp(found, true) })
}

func attrLife(n *local.Node) time.Duration {
	if n.Unsettled > 0 {
		return 0
	}
	return kernel.Forever
}
