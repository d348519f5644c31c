package mount

import (
	"time"

	"github.com/tinedb/tine/internal/files/local"
)

// A fresh mount's kernel knows nothing, and a program would wait for one request at a time while it learns. Scouts
// teach it ahead of the program, many requests at once. They make ordinary system calls, so nothing they do can be stale.

const (
	// eagerEntries is how much of a tree is listed as soon as it is mounted, and scannedEntries how much once a program scans it.
	eagerEntries   = 32_000
	scannedEntries = 1_000_000
	errandsAtOnce  = 16
	listingSize    = 32 << 10
	worthScouting  = 3 // entries
	errandPause    = 5 * time.Millisecond
)

// guide is a local mount's dealings with scouts.
type guide struct {
	at      *handed // nil if they cannot reach the mount
	errands int     // under way
	paused  bool    // until other mounts' errands leave room

	unlisted []*local.Node
	listed   int // entries
	budget   int // of entries
	lookups  int
	awaited  map[*local.Node]bool          // files whose LOOKUP is waiting for a scout, and would hold it up in turn
	arrived  map[*local.Node]chan struct{} // by directory: closed once a scout has listed it

	sweep localSweep
}

// walk has directories listed, from the top down, until there have been so many entries.
func (m *localFS) walk(budget int) {
	g := &m.guide
	if g.budget == 0 {
		g.unlisted, g.awaited, g.arrived = []*local.Node{m.tree.Node(local.RootID)}, map[*local.Node]bool{}, map[*local.Node]chan struct{}{}
	}
	g.budget = budget
	m.dispatch()
}

// awaitScout has the kernel learn a directory's other files at once, if a scan has come to one of them before a scout.
func (m *localFS) awaitScout(dir, n *local.Node) {
	g := &m.guide
	g.lookups++
	if g.lookups == longScan {
		m.walk(scannedEntries)
	}
	_, entries := dir.Listed()
	if g.lookups < scanLength || g.at == nil || n.File.Mode.IsDir() || entries < worthScouting || dir.Marked && g.arrived[dir] == nil {
		return
	}
	if !dir.Marked && !m.list(dir) {
		return
	}
	arrived := g.arrived[dir]
	g.awaited[n] = true
	m.unlocked(func() {
		select {
		case <-arrived:
		case <-time.After(scoutWait):
		}
	})
	delete(g.awaited, n)
}

// list sends a scout to a directory, which is then marked.
func (m *localFS) list(dir *local.Node) bool {
	g := &m.guide
	path, _ := dir.Listed()
	dir.Marked = m.send(listErrand, path, listingSize, func() {
		_, entries := dir.Listed()
		g.listed += entries
		g.unlisted = append(g.unlisted, dir.Subdirs()...)
		close(g.arrived[dir])
		delete(g.arrived, dir)
	})
	if dir.Marked {
		g.arrived[dir] = make(chan struct{})
	}
	return dir.Marked
}

// dispatch starts what errands it can.
func (m *localFS) dispatch() {
	g := &m.guide
	for g.at != nil && !g.paused && g.errands < errandsAtOnce {
		switch {
		case len(g.sweep.errands) > 0:
			if m.send(readErrand, g.sweep.errands[0].names, g.sweep.errands[0].relist, func() {}) {
				g.sweep.errands = g.sweep.errands[1:]
			}
		case len(g.unlisted) > 0 && g.listed < g.budget:
			if g.unlisted[0].Marked || m.list(g.unlisted[0]) {
				g.unlisted = g.unlisted[1:]
			}
		default:
			return
		}
	}
}

// send starts an errand, or else pauses the mount's errands.
func (m *localFS) send(kind errandKind, path string, size int, done func()) bool {
	g := &m.guide
	sent := m.host.scouts.send(kind, g.at, path, size, func(found bool) {
		m.resume(func() {
			g.errands--
			if !found {
				g.at = nil
			}
			done()
		})
	})
	if sent {
		g.errands++
		return true
	}
	// A lookup asks even during a pause. Each timer arms another for as long as the scouts are busy, so there must be only one.
	if g.paused {
		return false
	}
	g.paused = true
	time.AfterFunc(errandPause, func() { m.resume(func() { g.paused = m.host.scouts.failed() }) })
	return false
}

// resume takes note of some news, and starts more errands. It takes the lock itself.
func (m *localFS) resume(note func()) {
	m.device.guarded(func() {
		m.tree.Lock()
		defer m.tree.Unlock()
		note()
		m.dispatch()
	})
}

// scoutSyncs reports whether a scout has called syncfs.
func (m *localFS) scoutSyncs() (synced bool) {
	if at := m.guide.at; at != nil {
		m.unlocked(func() { synced = m.host.scouts.run(syncErrand, at, "") })
	}
	return synced
}
