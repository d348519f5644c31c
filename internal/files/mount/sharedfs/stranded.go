package sharedfs

import (
	"strings"
	"syscall"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A merge may remove the log and index of a database that stays. Its open connections are then stranded, with files that nobody else has.
// They must fail: the index is blank, so they turn to the log, and that refuses everything.

// isLost reports whether another client has taken an open file's name.
func (m *FS) isLost(n *node) bool { return m.orphaned(n) && !n.removed && n.retired == nil }

func (m *FS) isLostLog(n *node) bool {
	return m.isLost(n) && filewire.IsDatabaseLog(n.path) && m.isClaimedDatabase(m.paths[sqlite.Database(n.path)])
}

func (m *FS) isLostIndex(n *node) bool {
	return m.isLost(n) && n.locks != nil && strings.HasSuffix(n.path, sqlite.Index)
}

// strand is for an open file that has just been found lost. What its connections have written to the rest of its family must not be
// committed: it follows from files that nobody else has.
func (m *FS) strand(n *node) {
	if n.path != sqlite.Database(n.path) && m.replaceIfUnseen(n) {
		return
	}
	m.resetIndex(n)
	m.rebuildIndex(n)
	database := sqlite.Database(n.path)
	lostFile := n.path == database && (n.locks.inDatabase() || m.isUsedUnseen(n))
	lostLog := n.path == database+sqlite.Log && m.isClaimedDatabase(m.paths[database])
	if !lostFile && !lostLog {
		return
	}
	for _, path := range []string{database, database + sqlite.Journal, database + sqlite.Log} {
		if file := m.paths[path]; file.isEdited() {
			file.draft.begun, file.draft.writers = 0, nil
			m.note(file)
		}
	}
	m.dropSteppedOver()
}

// hasStrandedWriter reports whether a connection whose database or index is lost is writing, perhaps to files that have names.
// A new connection would not see its locks. One that is idle keeps nobody out.
func (m *FS) hasStrandedWriter(database string) bool {
	for l := range m.claims {
		n := l.node
		switch {
		case !m.isLost(n), n.path != database+sqlite.Index && (n.path != database || !l.inDatabase()):
		case l.writing():
			return true
		case n.path == database && m.writesIndex(l, database):
			return true
		}
	}
	return false
}

// writesIndex reports whether the owner of any of some locks is writing under the index that has a database's name.
func (m *FS) writesIndex(l *locks, database string) bool {
	index := m.paths[database+sqlite.Index]
	return index != nil && index.locks.any(func(writer lock) bool {
		return writer.Typ == syscall.F_WRLCK && l.any(func(held lock) bool { return held.owner == writer.owner })
	})
}

// isStranded reports whether a lost index could come to be used with a new log. All of a process's connections share one index, even those that it opens later.
func (m *FS) isStranded(index *node) bool {
	if !m.isLostIndex(index) {
		return false
	}
	log := m.paths[sqlite.Database(index.path)+sqlite.Log]
	return log != nil && log.opens > 0
}

// blankIndex stands in for the commit of a lost index's draft. It keeps only the size, since a program dies if it touches a mapping past that.
func (n *node) blankIndex(d *draft) {
	blank := d.over(n.file)
	blank.Extents, blank.Seals = nil, nil
	n.file = &blank
}
