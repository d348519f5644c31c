package sharedfs

import (
	"strings"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A move or merge may remove the log and index of a database that stays. Its open connections are then stranded, with files that nobody else has.
// They must fail: the index is blank, so they turn to the log, and that refuses everything.

// isLost reports whether a move has taken the file's name, or a merge has while its database is locked.
func (m *FS) isLost(n *node) bool {
	return n.nameless && !n.removed && (n.moved || m.orphaned(n) && m.isClaimedDatabase(m.paths[sqlite.Database(n.path)]))
}

func (m *FS) isLostLog(n *node) bool { return m.isLost(n) && filewire.IsDatabaseLog(n.path) }

func (m *FS) isLostIndex(n *node) bool {
	return n.nameless && !n.removed && (n.moved || m.orphaned(n)) && n.locks != nil && strings.HasSuffix(n.path, sqlite.Index)
}

// strand is for an open file that has just been sought in vain.
func (m *FS) strand(n *node) {
	m.resetIndex(n)
	if !n.moved {
		m.rebuildIndex(n)
	}
}

// seekAfterMove finds out whether a database's journal, log or index is lost.
func (m *FS) seekAfterMove(n *node) error {
	if !n.moved || m.unborn[n] || sqlite.Database(n.path) == n.path {
		return nil
	}
	return m.refresh(n)
}

// isStranded reports whether a lost index could come to be used with a new log. All of a process's connections share one index, even those that it opens later.
func (m *FS) isStranded(index *node) bool {
	if !m.isLostIndex(index) {
		return false
	}
	log := m.paths[sqlite.Database(index.path)+sqlite.Log]
	return log != nil && log.opens > 0 && !log.moved
}

// blankIndex stands in for the commit of a lost index's draft. It keeps only the size, since a program dies if it touches a mapping past that.
func (n *node) blankIndex(d *draft) {
	blank := d.over(n.file)
	blank.Extents, blank.Seals = nil, nil
	n.file = &blank
}
