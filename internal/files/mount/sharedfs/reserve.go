package sharedfs

import (
	"time"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// An exclusive creation is a commit of its own, since others may be racing for the
// name or waiting to see it. That doubles the cost of unpacking an archive. So a
// thread that has just made, written and closed many files in a row has its next
// name reserved instead, and the file is committed once, with its contents.
//
// Only the oldest of a branch's leases can reserve, and it commits what it has
// reserved before it lets anyone else write. In case it runs out first, each commit
// is conditional on the reserved names being free.

const (
	streakLength = 8
	streakPause  = time.Second
	maxStreaks   = 256
	reservedLife = 100 * time.Millisecond
)

type streak struct {
	length int
	last   time.Time
	open   *node // the last file, until it is closed with contents
}

// reserves reports whether a thread's exclusive creation can wait for its close.
func (m *FS) reserves(thread uint32, dir *node, name string) bool {
	s := m.streaks[thread]
	if s == nil || s.open != nil || time.Since(s.last) > streakPause {
		if len(m.streaks) == maxStreaks {
			clear(m.streaks)
		}
		s = &streak{}
		m.streaks[thread] = s
	}
	s.length, s.last = s.length+1, time.Now()
	if s.length <= streakLength || thread == 0 || dir.nameless {
		return false
	}
	l := m.cache.Cached(dir.path)
	return l != nil && l.Get(name) == nil && m.cache.Sole()
}

// noteClose lets a streak go on.
func (m *FS) noteClose(thread uint32, n *node) {
	if s := m.streaks[thread]; s != nil && s.open == n && n.file.Size > 0 {
		s.open = nil
	}
}

func (m *FS) reservations() (nodes []*node) {
	for n := range m.unborn {
		if n.reserved {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (m *FS) reservedPaths() (paths []string) {
	for _, n := range m.reservations() {
		paths = append(paths, n.path)
	}
	return paths
}

// errBeaten stands for good, since the program that was told it had the name may not check its close.
var errBeaten = filewire.ErrLockLost.Withf("the mount stalled, and another client made a file that this one had just made with O_EXCL; mount again")
