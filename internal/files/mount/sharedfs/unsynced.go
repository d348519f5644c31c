package sharedfs

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"syscall"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Below synchronous = FULL, SQLite need not sync a commit. A merge would not see that in a draft, and would land over it.
// So the call that ends a commit sends it, and fails if a merge has come first. See journal/an-sqlite-database-is-one-thing.md.

// logWatch follows the writes to a log. An heir begins afresh.
type logWatch struct {
	pageSize int64
	mended   int64 // where the last commit's last header ends
}

// sendUnsynced follows a write that has succeeded.
func (m *FS) sendUnsynced(n *node, write filewire.Write) error {
	if !strings.HasSuffix(n.path, sqlite.Log) {
		if sqlite.SpendsJournal(write.Offset, write.Data) {
			return m.sendSpentJournal(n)
		}
		return nil
	}
	if n.removed || m.databaseAt(n.path) == nil {
		return nil
	}
	// A transaction that has outgrown its cache ends by mending its frames' checksums. Until the last is sent, the log has no commit.
	if write.End() != n.log.mended {
		if !m.endsCommit(n, write) {
			return nil
		}
		n.own().log.mended = write.End() - n.log.pageSize
	}
	return m.flush(n)
}

// sendSpentJournal is for a file that has been emptied, or has had its header cleared. In a journal that ends a commit.
func (m *FS) sendSpentJournal(n *node) error {
	if !strings.HasSuffix(n.path, sqlite.Journal) || n.removed {
		return nil
	}
	database := m.databaseAt(n.path)
	if database == nil {
		return nil
	}
	return cmp.Or(m.flush(n), m.flush(database))
}

// sendUnjournaled precedes a lock. With no journal on disk, a commit ends where its write lock becomes a read lock.
func (m *FS) sendUnjournaled(l *locks, want lock) error {
	held := slices.IndexFunc(l.held, func(held lock) bool {
		return held.owner == want.owner && held.overlaps(want) && held.Typ == syscall.F_WRLCK
	})
	switch {
	case held < 0 || want.Typ != syscall.F_RDLCK || !want.in(sqlite.DatabaseLocks):
		return nil
	case l.held[held].cut:
		return l.node.voided
	case l.node.isEdited():
		return m.flush(l.node)
	}
	return nil
}

// endsCommit goes by where a write to a log ends, since the kernel may have split it.
func (m *FS) endsCommit(n *node, write filewire.Write) bool {
	if write.Offset == 0 {
		n.own().log.pageSize, n.own().log.mended = sqlite.PageSizeIn(write.Data), 0
	} else if n.log.pageSize == 0 {
		header, _ := m.read(n, make([]byte, sqlite.LogHeaderSize), 0) // the next write tries again
		n.own().log.pageSize = sqlite.PageSizeIn(header)
	}
	at, endsFrame := sqlite.CommitMarkBefore(write.End(), n.log.pageSize)
	if !endsFrame || n.draft == nil || n.draft.edit.Append {
		return false
	}
	mark := []byte("sent") // if it has been, it may be set
	for _, drafted := range n.draft.edit.Writes {
		drafted.CopyTo(mark, at)
	}
	return !bytes.Equal(mark, make([]byte, len(mark)))
}
