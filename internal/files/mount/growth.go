package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Sendfile, splice and mappings stop at the size that the kernel has, and ask nothing. So a mount with open files and no lease
// follows the branch: another client's edit is not acknowledged until the mount has given the kernel those files' sizes.

func (m *fileSystem) follow() {
	if len(m.opened) > 0 {
		m.cache.Follow()
	}
}

// announce is the writer's side.
func (m *fileSystem) announce() {
	m.announcing++
	m.cache.Announce(m.Unlocked)
	m.announcing--
}

// catchUp is the cache's Edited. The kernel may make it wait for a request that is itself announcing an edit, to the very mount
// that is waiting here. So it stops waiting if it is held up for long at such a time.
func (m *fileSystem) catchUp() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		m.inBackground(func() {
			m.follow()
			m.resize(m.openNodes())
		})
	}()
	for heldUp := false; !heldUp; {
		select {
		case <-done:
			return
		case <-time.After(pagesLimit):
		}
		m.Lock()
		heldUp = m.announcing > 0
		m.Unlock()
	}
}

// resize brings open files up to date, and passes on the sizes of those that have changed.
func (m *fileSystem) resize(nodes []*node) {
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.removed || !n.readable || m.unborn[n] })
	if m.locate(nodes...) != nil {
		return // the mount is cut off, and lookAtPages goes on trying
	}
	for _, n := range nodes {
		if n.sized != n.version {
			m.lengthen(n)
		}
	}
}

// lengthen makes sure that the kernel takes an open file to be no shorter than it is.
func (m *fileSystem) lengthen(n *node) {
	if n.removed || !n.readable {
		return
	}
	version := n.version
	if n.uncovered { // its last page would show zeros past the old end
		m.vacatePages([]*node{n})
	}
	if m.probeSize(n) {
		n.sized = max(n.sized, version)
	}
}

// afterAppends follows a close or an fsync. If another client's append came just before the mount's own, the kernel has counted only one of them.
func (m *fileSystem) afterAppends(n *node) {
	if n.sized != n.version && n.failed == nil {
		m.lengthen(n)
	}
}

// probeSize has a scout make the kernel ask. The only notice that raises a size stores a byte, which a reader could see among those of another version.
func (m *fileSystem) probeSize(n *node) (found bool) {
	if n.nameless {
		return false
	}
	at, path := m.scan.at, n.path
	m.Unlocked(func() { found = m.reach(at, func(at *handed) bool { return m.host.probes.run(sizeErrand, at, path) }) })
	return found
}

// learnSize is a scout's part. The kernel ignores an answer that a notice or a write has overtaken, so it checks what that has kept.
func learnSize(file int) {
	const tries = 8
	for range tries {
		var told, kept unix.Statx_t
		if unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &told) != nil ||
			unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &kept) != nil || kept.Size >= told.Size {
			return
		}
	}
}
