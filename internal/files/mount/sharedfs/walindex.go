package sharedfs

import (
	"slices"
	"strings"
	"syscall"
	"time"
)

// A snapshot has what was acknowledged, as a disk has after a crash. SQLite never syncs the index of its log, which it maps: the first
// process to open the database empties that, and it is rebuilt. But the processes outlive a reset, and would trust whatever the snapshot
// has of it. So the mount empties it for them. See journal/bugs/sqlite-forgot-commits-that-the-snapshot-had.md.

const indexSuffix = "-shm"

// indexState is how far a reset has got with such a file.
type indexState struct {
	due       bool // it is to be emptied, once a commit that is under way has ended
	straddled bool // a program was changing it at the reset, and still has it locked for that
}

func (l *locks) writing() bool {
	return l != nil && slices.ContainsFunc(l.held, func(held lock) bool { return held.Typ == syscall.F_WRLCK })
}

// resetIndex is for an open file whose twins a reset has dropped.
func (m *FS) resetIndex(n *node) {
	if strings.HasSuffix(n.path, indexSuffix) && n.locks != nil && len(n.locks.held) > 0 {
		n.index = indexState{due: true, straddled: n.locks.writing()}
		m.emptyIndex(n)
	}
}

// straddles reports whether a file is a database, or its log, in which a transaction or checkpoint from before a reset is still going on.
func (m *FS) straddles(n *node) bool {
	if n.mapping == nil || m.resetAt == 0 {
		return false
	}
	index := m.paths[strings.TrimSuffix(n.path, "-wal")+indexSuffix]
	return index != nil && index.index.straddled
}

// emptyIndex keeps the file's size, since a program dies if it touches a mapping past that.
func (m *FS) emptyIndex(n *node) {
	if !n.index.due || n.busy {
		return
	}
	n.index.due, n.barred = false, nil
	m.note(n)
	if n.mapping == nil {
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

// settleIndex follows an unlock, and empties the file again once the program that straddled a reset has finished. What that
// has stored since describes the old branch's log. Nobody else gets a lock meanwhile.
func (m *FS) settleIndex(n *node) {
	l := n.locks
	for n.index.straddled && l.busy && m.await(l.changed, nil, nil) {
		continue
	}
	if !n.index.straddled || l.writing() {
		return
	}
	defer l.occupy()()
	m.dropPages(n)
	for n.busy {
		m.wait()
	}
	n.index = indexState{due: true}
	m.emptyIndex(n)
	m.dropPages(n)
}
