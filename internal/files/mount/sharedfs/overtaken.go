package sharedfs

import (
	"slices"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A merge edits a database whatever its locks. A transaction that has read it must then fail, or it would write old pages over the new.
// The mount may hear of that only later, so each commit to a locked database's files names the version that it knows.

var errOvertaken = filewire.ErrStale.Withf("a merge or rebase changed the database before the write was committed")

func (l *locks) inDatabase() bool {
	return l.any(func(held lock) bool { return held.in(sqlite.DatabaseLocks) })
}

func (m *FS) isClaimedDatabase(n *node) bool {
	return n != nil && n.locks != nil && n.locks.database && m.claims[n.locks].Owner != 0
}

// databaseOf returns the database to which a file belongs, if SQLite has locked that in this mount. It may be the file itself.
func (m *FS) databaseOf(n *node) *node {
	if database := m.paths[sqlite.Database(n.path)]; !n.nameless && m.isClaimedDatabase(database) {
		return database
	}
	return nil
}

// expectations returns the versions of the databases to whose files a batch writes.
func (m *FS) expectations(batch []*change) (all []filewire.Expected) {
	for _, c := range batch {
		if c.kind != flushing || len(c.ops) == 0 {
			continue
		}
		if database := m.databaseOf(*c.subject); database != nil {
			all = append(all, filewire.Expected{Path: database.path, Version: database.file.Version()})
		}
	}
	return all
}

// noteOvertaking is for what a door says of a file, before the mount takes that in.
func (m *FS) noteOvertaking(n *node, file *filewire.File) {
	if file.Modified == n.file.Modified || file.Modified == n.lastSent || slices.Equal(n.file.Seals, file.Seals) {
		return
	}
	m.changeCounters(n, (*sqlite.Counters).Replace)
	// A log is opened before its index, so an edit that is found earlier has overtaken nothing.
	database := m.databaseOf(n)
	if database == n || database != nil && n.path == database.path+sqlite.Log && m.paths[database.path+sqlite.Index].isLockedIndex() {
		m.overtake(database)
	}
}

func (m *FS) overtake(n *node) {
	if n.draft != nil && !n.locks.writing() { // its transaction has ended with no sync, and will not hear
		m.losses.note(n.path, errOvertaken)
	}
	if journal := m.paths[n.path+sqlite.Journal]; journal != nil && n.locks.writing() { // or the next transaction would roll it back over the edit
		journal.index.due = true
		m.emptyIndex(journal)
	}
	m.cutDatabase(n.locks, "")
	m.blindCut(n)
	if log := m.paths[n.path+sqlite.Log]; log != nil && log.draft != nil && log.draft.bytes > 0 {
		m.cutDatabase(n.locks, sqlite.Log)
	}
	m.dropSteppedOver()
	m.resetIndex(m.paths[n.path+sqlite.Index])
}
