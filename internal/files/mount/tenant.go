package mount

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
)

const tenantPoll = 250 * time.Millisecond

// tenant is a temporary mount, and the process whose death ends it.
type tenant struct {
	handed
	pid   int // zero if it is in a namespace that this process cannot see
	mount served
}

// tenants polls their processes, since waiting for one would take a descriptor.
type tenants struct{ all sync.Map }

func (ts *tenants) add(t *tenant) (remove func()) {
	if t.pid != 0 {
		ts.all.Store(t, nil)
	}
	return func() { ts.all.Delete(t) }
}

func (ts *tenants) watch(ctx context.Context) {
	for retry.Sleep(ctx, tenantPoll) {
		for key := range ts.all.Range {
			if t := key.(*tenant); errors.Is(unix.Kill(t.pid, 0), unix.ESRCH) {
				ts.all.Delete(t)
				go func() { _ = mishap.Run(t.evict) }()
			}
		}
	}
}

// evict leaves the directory alone if the tenant unmounted it, and something else is there now.
func (t *tenant) evict() {
	if m, ok := t.mount.(*localFS); ok {
		m.leave() // what its command left running may keep the mount for ever
	}
	if deviceAt(unix.AT_FDCWD, t.Dir) == t.Device && detach(t.Dir) == nil {
		_ = unix.Rmdir(t.Dir)
	}
}

// deviceAt returns the number of the file system that holds dir, without asking it, or zero.
func deviceAt(from int, dir string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(from, dir, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, 0, &stat) != nil {
		return 0
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}
