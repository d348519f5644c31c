package localfs

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/scout"
)

// A program that asks about every file, as git status does without its hook, waits for a LOOKUP at each. So once it has looked up many
// and read none, a scout lists each directory that it comes to. Scouts make ordinary system calls, so nothing that they do can be stale.
//
// They go nowhere ahead of the program: journal/fresh-forks.md has what that cost.

const (
	listingSize   = 32 << 10
	worthScouting = 3 // entries
)

// guide is a local mount's dealings with scouts.
type guide struct {
	at      *scout.Place                  // nil if they cannot reach the mount
	unread  int                           // files that have been looked up since one was read
	awaited map[*local.Node]bool          // files whose LOOKUP is waiting for a scout, and would hold it up in turn
	arrived map[*local.Node]chan struct{} // by directory: closed once a scout has listed it
}

// awaitScout has the kernel learn a directory's other files at once, if a scan has come to one of them. It reports whether it has waited.
func (m *FS) awaitScout(dir, n *local.Node) bool {
	g := &m.guide
	if n.File.Mode.IsDir() {
		return false
	}
	g.unread++
	if path, entries := dir.Listed(); g.unread >= scout.LongScan && g.at != nil && entries >= worthScouting && !dir.Marked {
		m.sendScout(dir, path)
	}
	arrived := g.arrived[dir]
	if arrived == nil {
		return false
	}
	g.awaited[n] = true
	m.unlocked(func() {
		select {
		case <-arrived:
		case <-time.After(scout.Wait):
		}
	})
	delete(g.awaited, n)
	return true
}

// sendScout marks a directory, unless all scouts are busy. The next lookup in it then tries again.
func (m *FS) sendScout(dir *local.Node, path string) {
	g, arrived := &m.guide, make(chan struct{})
	dir.Marked = m.host.Scouts.Send(scout.List, g.at, path, listingSize, func(found bool) {
		m.tree.Lock()
		defer m.tree.Unlock()
		if !found {
			g.at = nil
		}
		close(arrived)
		delete(g.arrived, dir)
	})
	if g.arrived == nil {
		g.awaited, g.arrived = map[*local.Node]bool{}, map[*local.Node]chan struct{}{}
	}
	if dir.Marked {
		g.arrived[dir] = arrived
	}
}

// scoutSyncs reports whether a scout has called syncfs.
func (m *FS) scoutSyncs() (synced bool) {
	if at := m.guide.at; at != nil {
		ctx, cancel := context.WithTimeout(context.Background(), scout.Late)
		defer cancel()
		m.unlocked(func() { synced = m.host.Scouts.Run(ctx, scout.Sync, at, "") })
	}
	return synced
}
