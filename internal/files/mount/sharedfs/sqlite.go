package sharedfs

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A merge edits a database in place, under its connections (overtaken.go). So:
//
//	A transaction that has its lock at such an edit is cut: it changes none of its database's files until it has unlocked.
//
// And the index of the log no longer describes that. The first process to open a database empties its index, but none is the first,
// so the mount empties it for them. It does the same if a draft of either has been lost.

// indexState is how far that has got.
type indexState struct {
	due       bool // it is to be emptied, once a commit that is under way has ended
	unsettled bool // any write lock is from before the edit, or overlaps one that was
	unstamped bool // it may be rebuilt with a header that a connection knows from before
}

func (l *locks) any(is func(lock) bool) bool { return l != nil && slices.ContainsFunc(l.held, is) }

func (l *locks) writing() bool {
	return l.any(func(held lock) bool { return !held.flock && held.Typ == syscall.F_WRLCK })
}

func (a lock) in(b sqlite.Bytes) bool { return !a.flock && b.Has(a.Start) }

func (n *node) isLockedIndex() bool {
	return n != nil && strings.HasSuffix(n.path, sqlite.Index) && n.locks != nil && len(n.locks.held) > 0
}

// cutDatabase marks the locks of a database's transactions, and voids the draft of its file with some suffix.
// Their descriptors need no bar, since the locks tell when an edit has ended.
func (m *FS) cutDatabase(l *locks, suffix string) {
	cut := l.writing() || !m.paths[l.node.path+sqlite.Index].isLockedIndex()
	for i, held := range l.held {
		l.held[i].cut = cut && held.in(sqlite.DatabaseLocks)
	}
	m.note(l.node)
	if n := m.paths[l.node.path+suffix]; n != nil && n.draft != nil {
		n.draft.begun, n.draft.writers = 0, nil
		m.note(n)
	}
}

// resetIndex has a file emptied, if it is an index that is in use.
func (m *FS) resetIndex(n *node) {
	if n.isLockedIndex() {
		n.index = indexState{due: true, unsettled: true, unstamped: true}
		m.blind(n, sqlite.IndexLocks)
		m.emptyIndex(n)
	}
}

// rebuildIndex is for a file that has lost a draft. If it is a log or its index, the two no longer agree.
func (m *FS) rebuildIndex(n *node) {
	database := sqlite.Database(n.path)
	if index := m.paths[database+sqlite.Index]; n == index || n.path == database+sqlite.Log {
		m.resetIndex(index)
	}
}

// straddles reports whether a path is that of a database, or its journal or log, in which a transaction or checkpoint from before a merge is still going on.
func (m *FS) straddles(path string) bool {
	if strings.HasSuffix(path, sqlite.Index) {
		return false
	}
	if m.hasStrandedWriter(sqlite.Database(path)) {
		return true
	}
	database := m.paths[sqlite.Database(path)]
	if database == nil || database.locks == nil {
		return false
	}
	index := m.paths[database.path+sqlite.Index]
	return database.locks.any(func(held lock) bool { return held.cut }) || index != nil && index.index.unsettled && index.locks.writing()
}

// grant gives a lock. It is cut, or blind, if its owner has one that is.
func (m *FS) grant(l *locks, want lock) {
	if want.in(sqlite.DatabaseLocks) {
		l.database, l.node.evidence.locked = true, true
		want.cut = l.any(func(held lock) bool { return held.cut && held.owner == want.owner })
		want.blind = l.any(func(held lock) bool { return held.blind && held.owner == want.owner })
	}
	l.set(want)
	m.note(l.node)
	// A connection that was about to open its index at the merge keeps its shared lock for good, and had begun nothing.
	if n := m.paths[sqlite.Database(l.node.path)]; l.node.isLockedIndex() && n != nil && n.locks != nil && !n.locks.writing() {
		for i, held := range n.locks.held {
			if held.cut {
				n.locks.held[i].cut, n.locks.held[i].blind = false, false
				m.note(n)
			}
		}
	}
}

// unreadyIndex returns the index that must be seen to before a lock is granted, if any. SQLite checks the header again
// after it has taken a lock, so that is early enough. The last connection to close locks only the database for its checkpoint.
func (m *FS) unreadyIndex(n *node, want lock) *node {
	if want.in(sqlite.DatabaseLocks) {
		n = m.paths[n.path+sqlite.Index]
	}
	reads := want.Typ == syscall.F_RDLCK && want.in(sqlite.IndexLocks)
	if n != nil && !n.nameless && (n.index.unsettled && !n.locks.writing() || n.index.unstamped && reads) {
		return n
	}
	return nil
}

// readyIndex takes that one a step further. A reader cannot wait for whoever is rebuilding it, who may need a mutex that the reader has.
func (m *FS) readyIndex(n *node) fuse.Status {
	switch l := n.locks; {
	case l.writing():
		return fuse.EAGAIN
	case l.busy:
		if !m.await(l.changed, nil, nil) {
			return fuse.EINTR
		}
	case n.index.unsettled:
		m.settleIndex(n)
	default:
		return m.stampIndex(n)
	}
	return fuse.OK
}

// emptyIndex keeps the file's size, since a program dies if it touches a mapping past that.
func (m *FS) emptyIndex(n *node) {
	if !n.index.due || n.busy {
		return
	}
	n.index.due, n.own().barred = false, nil
	m.note(n)
	if n.mapping == nil || n.retired != nil {
		return
	}
	size := slices.Max(n.mapping.sizes)
	if n.draft == nil {
		m.beginDraft(n)
	}
	n.draft.changed = time.Now().UnixNano()
	m.truncate(n, 0)
	m.truncate(n, size)
	m.outdatePages(n)
}

// settleIndex empties the file again once no program straddles the edit, since what one has stored describes the old log.
// The kernel then has none of its old pages. Nobody gets a lock meanwhile.
func (m *FS) settleIndex(n *node) {
	defer n.locks.occupy()()
	m.dropPages(n)
	for n.busy {
		m.wait()
	}
	n.index.due = true
	m.emptyIndex(n)
	m.dropPages(n)
	n.index.unsettled = false
	m.note(n)
}

// stampIndex has every connection drop its cache, once the index has been rebuilt. All empty logs give the same header.
func (m *FS) stampIndex(n *node) fuse.Status {
	defer n.locks.occupy()()
	headers := make([]byte, sqlite.HeadersSize)
	m.dropPages(n)
	if _, status := m.Read(nil, &fuse.ReadIn{InHeader: fuse.InHeader{NodeId: n.id}, ReadFlags: fuse.READ_LOCKOWNER}, headers); !status.Ok() {
		return status
	}
	headers = sqlite.Stamp(headers)
	if headers == nil { // the reader has seen an old page, and will look again
		return fuse.EAGAIN
	}
	if _, err := m.edit(n, func(d *draft) bool { return d.takes(false) }); err != nil {
		return m.status(err)
	}
	m.addWrite(n, filewire.Write{Data: headers}, false)
	m.dropPages(n)
	n.index.unstamped = false
	m.note(n)
	return fuse.OK
}
