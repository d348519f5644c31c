package sharedfs

import (
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// An SQLite transaction whose database is changed beneath it has pages of the old one, and must get none of the new: its locks are blind.
// The kernel's pages are everybody's. But it asks for attributes that have expired before each read(2), and says whose that is.

// blind marks the transactions that have some locks on a database or its index.
func (m *FS) blind(n *node, bytes sqlite.Bytes) {
	for i, held := range n.locks.held {
		n.locks.held[i].blind = held.in(bytes)
	}
	n.locks.sighted = m.newHandle(readHandle)
	m.note(n)
	for _, suffix := range []string{"", sqlite.Log} {
		if file := m.paths[sqlite.Database(n.path)+suffix]; file != nil {
			_ = m.device.ForgetAttributes(file.id) // it fails if the kernel has none
		}
	}
}

// blindCut is blind for a file that is found changed, if a transaction in it has been cut.
func (m *FS) blindCut(n *node) {
	if n.locks.any(func(held lock) bool { return held.cut }) {
		m.blind(n, sqlite.DatabaseLocks)
	}
}

// anyBlind reports whether a file is a database or its log, and has a blind lock of some kind.
func (m *FS) anyBlind(n *node, is func(*locks, lock) bool) bool {
	if len(m.claims) == 0 || n.opens == 0 || n.nameless {
		return false
	}
	path := sqlite.Database(n.path)
	if n.path != path && n.path != path+sqlite.Log {
		return false
	}
	has := func(locked *node) bool {
		return locked != nil && locked.locks.any(func(held lock) bool { return held.blind && is(locked.locks, held) })
	}
	return has(m.paths[path]) || has(m.paths[path+sqlite.Index])
}

func (m *FS) hasBlindReader(n *node) bool {
	return m.anyBlind(n, func(*locks, lock) bool { return true })
}

// isBlind reports whether a thread's read may be such a transaction's. All of a process's connections share its locks.
func (m *FS) isBlind(n *node, handle uint64, thread uint32) bool {
	return m.anyBlind(n, func(l *locks, held lock) bool {
		return held.handle == handle || (handle < l.sighted || l.sighted == 0) && kernel.HasThread(held.Pid, thread)
	})
}

// canRefuse reports whether a thread that waits for a page would get an error. If it has touched a mapping, it would die.
func canRefuse(thread uint32) bool {
	call, _ := kernel.CallOf(thread)
	return call == unix.SYS_READ || call == unix.SYS_PREAD64
}
