package mount

import (
	"time"

	filecache "github.com/tinedb/tine/internal/files/cache"
)

// A new epoch makes the kernel forget every name at once, but it does so by dropping each entry as it next meets it.
// Meanwhile getcwd fails, an open file is "(deleted)" for good, and whatever was mounted on a directory is detached.
// So after a recall, when there is time, names are expired one by one. The epoch is for when there is none, or that is held up.
//
// The kernel takes in the lookup of a name that it has no entry for with the directory locked, so no notice can overtake
// the reply. It renews an entry with no lock. That does no harm if the notice drops the entry. Those that it keeps,
// of directories and open files, are renewed only briefly, and a recall waits that out.

const (
	briefLife = 20 * time.Millisecond
	maxNames  = 1 << 18
	// Names must have expired within expiryLimit. If that is held up by a commit, which may itself be waiting for the recall, it gets commitLimit.
	expiryLimit = 3 * time.Second
	commitLimit = 200 * time.Millisecond
)

// names is those that the kernel may be keeping for ever: by directory, the id of each one's node, or zero for an absence.
type names struct {
	in    map[uint64]map[string]uint64
	count int // over maxNames, some are missing
}

// expiry is the expiring of the names of one lease.
type expiry struct {
	by time.Time
	// Guarded by the mount's lock:
	progress time.Time
	dir      uint64 // that it has come to
}

// nameTimeout is for a name, or with no node its absence, as it was at that ticket.
func (m *fileSystem) nameTimeout(dir *node, name string, n *node, asked filecache.Ticket) time.Duration {
	life := nameLife
	switch {
	case !m.cache.Current(asked):
		return 0
	case !m.kernel.epochs:
	case n != nil && n.lookups > 1 && n.inUse():
		life = briefLife
		m.noteName(dir, name, n) // in place of whatever had it before
	default:
		m.noteName(dir, name, n)
		return forever
	}
	m.kernel.namesUntil = time.Now().Add(life + jiffies)
	return min(life, m.cache.Left())
}

func (n *node) inUse() bool { return n.opens > 0 || n.file.Mode.IsDir() }

func (m *fileSystem) noteName(dir *node, name string, n *node) {
	all := &m.kernel.names
	if !m.kernel.epochs || all.count > maxNames {
		return
	}
	if all.in == nil {
		all.in = map[uint64]map[string]uint64{}
	}
	if all.in[dir.id] == nil {
		all.in[dir.id] = map[string]uint64{}
	}
	here := all.in[dir.id]
	all.count -= len(here)
	here[name] = 0
	if n != nil {
		here[name] = n.id
	}
	all.count += len(here)
}

// noteMove follows the kernel, which is about to give an entry another name and leave it its timeout.
func (m *fileSystem) noteMove(dir *node, name string, n *node) {
	if m.kernel.expiry.Load() != nil { // which would look for it under the old one
		m.forgetAllNames()
	}
	m.noteName(dir, name, n)
}

// forgetAllNames begins an epoch.
func (m *fileSystem) forgetAllNames() {
	_ = m.device.forgetNames()
	m.kernel.expiry.Store(nil)
}

// expireNames has the kernel look up again each name that it has been given, before the grace ends.
func (m *fileSystem) expireNames(grace time.Duration) {
	all := m.kernel.names
	m.kernel.names = names{}
	if grace == 0 || all.count > maxNames || m.kernel.expiry.Load() != nil {
		m.forgetAllNames()
		return
	}
	e := &expiry{by: time.Now().Add(min(grace/2, expiryLimit)), progress: time.Now()}
	m.kernel.expiry.Store(e)
	go m.inBackground(func() {
		for dir, here := range all.in {
			m.expireIn(e, dir, here)
		}
		m.kernel.expiry.CompareAndSwap(e, nil)
	})
}

func (m *fileSystem) expireIn(e *expiry, dir uint64, here map[string]uint64) {
	if m.nodes[dir] == nil || m.kernel.expiry.Load() != e {
		return
	}
	keep := map[string]bool{}
	for name, id := range here {
		if n := m.nodes[id]; n != nil && n.inUse() {
			keep[name] = true
		}
	}
	e.dir = dir
	m.Unlocked(func() {
		for name := range here {
			if m.kernel.expiry.Load() == e {
				_ = m.device.forgetName(dir, name, keep[name]) // it fails if the kernel has no such entry
			}
		}
	})
	e.progress = time.Now()
}

// giveWay keeps a caller at a directory's guard for a moment while its names are expired. Otherwise each notice would wait for a lookup.
func (m *fileSystem) giveWay(dir *node) {
	for began := time.Now(); time.Since(began) < briefLife; {
		if e := m.kernel.expiry.Load(); e == nil || e.dir != dir.id {
			return
		}
		m.Unlocked(func() { time.Sleep(time.Millisecond) })
	}
}

// expiring reports whether names are still being expired. It cuts that short if it takes too long.
func (m *fileSystem) expiring() bool {
	e := m.kernel.expiry.Load()
	if e != nil && (time.Now().After(e.by) || m.committing && time.Since(e.progress) > commitLimit) {
		m.forgetAllNames()
		return false
	}
	return e != nil
}

// beforeReply lets no guard be passed on the way to names that have outlived their lease, as after a pause of the process. It takes the lock itself.
func (m *fileSystem) beforeReply() {
	m.cache.CheckTerm()
	if e := m.kernel.expiry.Load(); e != nil && time.Now().After(e.by) {
		m.inBackground(func() { m.expiring() })
	}
}
