package mount

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/heir"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/localfs"
)

const tenantPoll = 250 * time.Millisecond

// lodging is one mount of the shared process, and the processes that it is kept for: its tenants.
// A temporary mount ends with its last tenant, who unmounts it. If that one dies first, the mount process does.
type lodging struct {
	terms
	mount   served // nil while it is being opened
	share   *share
	journal *journal.Log
}

// terms is what the process's heir knows of a lodging.
type terms struct {
	handed
	Since   int64 // when it was added, in Unix nanoseconds
	Tenants map[int]bool
	Ending  bool // it takes no more tenants
}

// publish follows each change of the terms.
func (l *lodging) publish() {
	note := codec.Marshal(l.terms)
	l.share.bequeath(note)
	l.share.estate.Annotate(heir.Key{Slot: l.share.slot}, note)
}

// lodgings polls the tenants' processes, since waiting for one would take a descriptor.
type lodgings struct {
	mu       sync.Mutex
	all      map[*lodging]bool            // that have or had tenants
	expected map[uint64]*expectation      // by key
	byKey    map[uint64]*lodging          // that are being served
	local    map[api.Credentials]*lodging // the latest local mount of each branch
}

// add makes a mount that has been opened known. Its caller's pid is zero in a namespace that this process cannot see.
func (ls *lodgings) add(l *lodging, m served, pid int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l.mount, l.Since, l.Tenants = m, time.Now().UnixNano(), map[int]bool{}
	ls.byKey[l.Key] = l
	defer l.publish()
	if l.Temporary && pid != 0 {
		l.Tenants[pid], ls.all[l] = true, true
	}
	if _, owns := m.(*localfs.FS); owns {
		ls.local[l.Credentials] = l
	} else if ls.local[l.Credentials] == l { // a snapshot's
		delete(ls.local, l.Credentials)
	}
}

// restore is add for a mount that is being taken over, and resumed follows once that has been opened.
func (ls *lodgings) restore(l *lodging) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.byKey[l.Key], ls.all[l] = l, true
	if other := ls.local[l.Credentials]; l.Local && (other == nil || other.Since < l.Since) {
		ls.local[l.Credentials] = l
	}
}

func (ls *lodgings) resumed(l *lodging, m served) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l.mount = m
}

func (ls *lodgings) has(key uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.byKey[key] != nil
}

// remove follows the end of a mount, or of an attempt to open one.
func (ls *lodgings) remove(l *lodging) {
	if l.share != nil {
		l.share.close()
		l.journal.Close()
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	delete(ls.all, l)
	if l.share != nil || ls.byKey[l.Key] == nil { // or it was only a message about a mount
		ls.vacate(l.Key)
	}
	if ls.byKey[l.Key] == l {
		delete(ls.byKey, l.Key)
	}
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
	case l.mount == nil || l.Ending:
		return nil, false
	case !l.serves(&own.Request): // so the caller's own mount is refused, with the place of this one
		return nil, true
	}
	l.Tenants[pid], ls.all[l] = true, true
	l.publish()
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
	l := ls.byKey[r.Key]
	if l == nil || !l.Tenants[pid] { // it may have parted from a process that died before it could answer
		return l != nil
	}
	l.dropDead(census{}) // or the last run would leave the branch owned until the next poll
	l.Ending = l.Temporary && len(l.Tenants) == 1
	if !l.Ending {
		delete(l.Tenants, pid)
	}
	l.publish()
	return !l.Ending
}

func (ls *lodgings) watch(ctx context.Context) {
	for retry.Sleep(ctx, tenantPoll) {
		ls.mu.Lock()
		seen := census{}
		ls.sweep(seen)
		for l := range ls.all {
			l.dropDead(seen)
			if len(l.Tenants) > 0 || l.mount == nil {
				continue
			}
			delete(ls.all, l)
			if l.Temporary {
				l.Ending = true
				ls.vacate(l.Key) // another mount namespace may keep the mount itself for long
				go func() { _ = mishap.Run(l.evict) }()
			}
		}
		ls.mu.Unlock()
	}
}

func (l *lodging) dropDead(seen census) {
	maps.DeleteFunc(l.Tenants, func(pid int, _ bool) bool { return seen.hasEnded(pid) })
}

// census is one look at some processes. It asks once about each, though a trainer's may have thousands of mounts.
type census map[int]bool

func (c census) hasEnded(pid int) bool {
	ended, asked := c[pid]
	if !asked {
		ended = hasEnded(pid)
		c[pid] = ended
	}
	return ended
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
