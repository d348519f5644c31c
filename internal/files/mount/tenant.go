package mount

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/localfs"
)

const tenantPoll = 250 * time.Millisecond

// lodging is one mount of the shared process, and the processes that it is kept for: its tenants.
// A temporary mount ends with its last tenant, who unmounts it. If that one dies first, the mount process does.
type lodging struct {
	handed
	mount   served // nil while it is being opened
	tenants map[int]bool
	ending  bool // it takes no more tenants
}

// lodgings polls the tenants' processes, since waiting for one would take a descriptor.
type lodgings struct {
	mu    sync.Mutex
	all   map[*lodging]bool            // that have or had tenants
	local map[api.Credentials]*lodging // the latest local mount of each branch
}

// add makes a mount that has been opened known. Its caller's pid is zero in a namespace that this process cannot see.
func (ls *lodgings) add(l *lodging, m served, pid int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l.mount, l.tenants = m, map[int]bool{}
	if l.Temporary && pid != 0 {
		l.tenants[pid], ls.all[l] = true, true
	}
	if _, owns := m.(*localfs.FS); owns {
		ls.local[l.Credentials] = l
	} else if ls.local[l.Credentials] == l { // a snapshot's
		delete(ls.local, l.Credentials)
	}
}

func (ls *lodgings) remove(l *lodging) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	delete(ls.all, l)
	if ls.local[l.Credentials] == l {
		delete(ls.local, l.Credentials)
	}
}

// join makes a process a tenant of the mount that owns its branch, and returns that. It waits for one that is starting or ending.
// If there is none, and the caller has brought a device, others wait for the caller's until it is added or removed.
func (ls *lodgings) join(ctx context.Context, own *lodging, pid int, brought bool) *lodging {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	for pause := time.Millisecond; ; pause = min(pause+pause/4, maxPause) {
		if l, settled := ls.tryJoin(own, pid, brought); settled || !retry.Sleep(ctx, pause) {
			return l
		}
	}
}

func (ls *lodgings) tryJoin(own *lodging, pid int, brought bool) (joined *lodging, settled bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l := ls.local[own.Credentials]
	switch {
	case l == nil || l.mount != nil && !l.mount.(*localfs.FS).Owns():
		if brought {
			ls.local[own.Credentials] = own
		}
		return nil, true
	case l.mount == nil || l.ending:
		return nil, false
	case !l.serves(&own.Request): // so the caller's own mount is refused, with the place of this one
		return nil, true
	}
	l.tenants[pid], ls.all[l] = true, true
	return l, true
}

// serves reports whether the mount shows its files as a request wants them.
func (l *lodging) serves(r *Request) bool {
	if l.Owner != nil || r.Owner != nil {
		return l.Owner != nil && r.Owner != nil && *l.Owner == *r.Owner
	}
	return l.AllowOther || !r.AllowOther
}

// part reports whether a tenant's mount stays when it leaves. If not, it stays a tenant, in case it dies before it has unmounted.
func (ls *lodgings) part(r *handed, pid int) (stays bool) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for l := range ls.all {
		if l.Device != r.Device || !l.tenants[pid] {
			continue
		}
		l.dropDead() // or the last run would leave the branch owned until the next poll
		l.ending = l.Temporary && len(l.tenants) == 1
		if !l.ending {
			delete(l.tenants, pid)
		}
		return !l.ending
	}
	return false
}

func (ls *lodgings) watch(ctx context.Context) {
	for retry.Sleep(ctx, tenantPoll) {
		ls.mu.Lock()
		for l := range ls.all {
			l.dropDead()
			if len(l.tenants) > 0 {
				continue
			}
			delete(ls.all, l)
			if l.Temporary {
				l.ending = true
				go func() { _ = mishap.Run(l.evict) }()
			}
		}
		ls.mu.Unlock()
	}
}

func (l *lodging) dropDead() {
	maps.DeleteFunc(l.tenants, func(pid int, _ bool) bool { return hasEnded(pid) })
}

// hasEnded is also true of a process whose parent has yet to wait for it, which a signal would still find.
func hasEnded(pid int) bool {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil { // as when there is no descriptor to spare
		return errors.Is(unix.Kill(pid, 0), unix.ESRCH)
	}
	defer unix.Close(fd)
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

// evict leaves the directory alone if the tenant unmounted it, and something else is there now.
func (l *lodging) evict() {
	if m, ok := l.mount.(*localfs.FS); ok {
		m.Leave() // what its command left running may keep the mount for ever
	}
	if kernel.DeviceAt(unix.AT_FDCWD, l.Dir) == l.Device && detach(l.Dir) == nil {
		_ = unix.Rmdir(l.Dir)
	}
}
