package sharedfs

import (
	"strings"
	"time"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// A new epoch makes the kernel forget every name at once, but it does so by dropping each entry as it next meets it.
// Meanwhile getcwd fails, an open file is "(deleted)" for good, and whatever was mounted on a directory is detached.
// So when a lease ends, names are expired one by one (expiry.go), and the epoch is the last resort.
//
// The kernel takes in the lookup of a name that it has no entry for with the directory locked, so no notice can overtake
// the reply. It renews an entry with no lock. That does no harm if the notice drops the entry. Those that it keeps
// are renewed only briefly, and a recall waits that out.
//
// Any file may have another bound over it. So a kernel that can prune keeps every entry, and is then asked to drop those that
// it has no use for, whose next lookup is no renewal. Nothing but speed rests on that. Another keeps those of directories and open files.

const (
	briefLife  = 20 * time.Millisecond
	maxNames   = 1 << 18
	spareNames = 1024
	// pruneAfter gives the caller that has renewed an entry time to let go of it.
	pruneAfter = 5 * time.Millisecond
)

// names is those that the kernel may be keeping for ever: by directory, the id of each one's node, or zero for an absence.
type names struct {
	in    map[uint64]map[string]uint64
	count int // in that; over maxNames, some are missing
	// unsorted are the later ones, in order. Most leases end with their mounts, and then nobody asks for them.
	unsorted []givenName
}

type givenName struct {
	dir, id uint64
	name    string
}

// sorted returns all of them.
func (all *names) sorted() map[uint64]map[string]uint64 {
	if all.in == nil {
		all.in = map[uint64]map[string]uint64{}
	}
	for _, given := range all.unsorted {
		here := all.in[given.dir]
		if here == nil {
			here = map[string]uint64{}
			all.in[given.dir] = here
		}
		all.count -= len(here)
		here[given.name] = given.id
		all.count += len(here)
	}
	all.unsorted = nil
	return all.in
}

// nameTimeout is for a name, or with no node its absence, as it was at that ticket.
func (m *FS) nameTimeout(dir *node, name string, n *node, asked filecache.Ticket) time.Duration {
	life := nameLife
	switch {
	case !m.cache.Current(asked) || m.cache.Resting(): // a lease for pages is soon recalled
		return 0
	case !m.kernel.epochs:
	case n != nil && n.lookups > 1 && m.keeps(n): // or the first lookup of another of its names, which looks the same
		life = briefLife
		m.noteName(dir, name, n) // in place of whatever had it before
		m.pruneSoon(n)
	default:
		m.noteName(dir, name, n)
		return kernel.Forever
	}
	m.kernel.namesUntil = time.Now().Add(life + jiffies)
	return min(life, m.cache.Left())
}

func (n *node) inUse() bool { return n.opens > 0 || n.file.Mode.IsDir() }

// keeps reports whether a node's entry is to outlast its expiry.
func (m *FS) keeps(n *node) bool { return n.inUse() || m.kernel.prunes }

// pruneSoon has the kernel drop a file's entry if nothing holds it.
func (m *FS) pruneSoon(n *node) {
	if n.inUse() {
		return
	}
	m.kernel.idle = append(m.kernel.idle, n.id)
	if len(m.kernel.idle) > 1 {
		return
	}
	time.AfterFunc(pruneAfter, func() {
		m.inBackground(func() {
			ids := m.kernel.idle
			m.kernel.idle = nil
			m.Unlocked(func() { _ = m.device.Prune(ids) })
		})
	})
}

func (m *FS) noteName(dir *node, name string, n *node) {
	all := &m.kernel.names
	if !m.kernel.epochs || all.count > maxNames {
		return
	}
	if n != nil && strings.HasSuffix(n.path, name) { // which takes no memory of its own
		name = n.path[len(n.path)-len(name):]
	}
	all.unsorted = append(all.unsorted, givenName{dir.id, n.idOrZero(), name})
	m.recordName(dir.id, name, n.idOrZero())
	if len(all.unsorted) > min(spareNames+2*m.nodes.count, maxNames) { // many may be repeats
		all.sorted()
	}
}

// noteMove follows the kernel, which is about to give an entry another name and leave it its timeout.
func (m *FS) noteMove(dir *node, name string, n *node) {
	if len(m.kernel.stale) > 0 { // it may be among them, under the old one
		m.expire(map[uint64]map[string]uint64{dir.id: {name: n.idOrZero()}}, 0)
		_ = m.device.ForgetAttributes(dir.id)
	}
	m.noteName(dir, name, n)
}

func (n *node) idOrZero() uint64 {
	if n == nil {
		return 0
	}
	return n.id
}

// forgetAllNames begins an epoch.
func (m *FS) forgetAllNames() {
	_ = m.device.ForgetNames()
	for _, batches := range m.kernel.stale {
		for _, b := range batches {
			b.moot.Store(true)
		}
	}
	clear(m.kernel.stale)
}

// expireNames has the kernel look up again each name that it has been given. They stay true during the grace.
func (m *FS) expireNames(grace time.Duration) {
	all := m.kernel.names
	m.kernel.names = names{}
	if !m.kernel.leaving {
		all.sorted()
	}
	if m.kernel.leaving || all.count > maxNames {
		m.forgetAllNames()
	} else {
		m.expire(all.in, min(grace/2, expiryLimit))
	}
}
