package sharedfs

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A merge edits a database whatever its locks. A transaction that has read it must then fail, or it would write old pages over the new.
// The mount may hear of that only later, so each commit to a locked database's files names the versions that it knows, of the database and its log.
//
// Where the mount sees no locks, as from gVisor, nothing tells a transaction from an idle connection. So the database is replaced, as by a move.

var errOvertaken = filewire.ErrStale.Withf("a merge or rebase changed the database before the write was committed")

func (l *locks) inDatabase() bool {
	return l.any(func(held lock) bool { return held.in(sqlite.DatabaseLocks) })
}

func (m *FS) isClaimedDatabase(n *node) bool {
	return n != nil && n.locks != nil && n.locks.database && m.claims[n.locks].Owner != 0
}

// isUsedUnseen reports whether a file, which may be nil, is a database that SQLite has open to write with no lock in sight.
func (m *FS) isUsedUnseen(n *node) bool {
	return n != nil && n.evidence.unseen && n.writers > 0 && n.retired == nil && m.isDatabase(n)
}

// replaceIfUnseen is for a file that another client has edited or removed. It reports whether that has cost its database's connections.
func (m *FS) replaceIfUnseen(n *node) bool {
	database := n
	if strings.HasSuffix(n.path, sqlite.Log) {
		database = m.paths[sqlite.Database(n.path)]
	}
	if n.opens == 0 || !m.isUsedUnseen(database) {
		return false
	}
	m.replaceDatabase(database, false)
	return true
}

// databaseOf returns the database to which a file belongs, if SQLite has locked that in this mount. It may be the file itself.
func (m *FS) databaseOf(n *node) *node {
	if database := m.paths[sqlite.Database(n.path)]; !n.nameless && m.isClaimedDatabase(database) {
		return database
	}
	return nil
}

// reliedOn returns the open files of a database in use from which the writes to a file of its family follow: the database and its log.
// They may have lost their names, in which case no commit succeeds until the mount has found out why.
func (m *FS) reliedOn(n *node) (files []*node) {
	if n.nameless {
		return nil
	}
	path := sqlite.Database(n.path)
	for l := range m.claims {
		if database := l.node; l.database && database.path == path && (!database.nameless || m.astray(database)) {
			files = append(files, database)
		}
	}
	if database := m.paths[path]; files == nil && m.isUsedUnseen(database) && !m.unborn[database] {
		files = append(files, database)
	}
	if files == nil {
		return nil
	}
	if log := m.paths[path+sqlite.Log]; log != nil && log.opens > 0 && !m.unborn[log] {
		files = append(files, log)
	}
	return files
}

// expectations returns the versions of those, for the files to which a batch writes.
func (m *FS) expectations(batch []*change) (all []filewire.Expected) {
	for _, c := range batch {
		if c.kind != flushing || len(c.ops) == 0 {
			continue
		}
		for _, n := range m.reliedOn(*c.subject) {
			all = append(all, filewire.Expected{Path: n.path, Version: n.file.Version()})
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
	if m.replaceIfUnseen(n) {
		return
	}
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
	if m.paths[n.path+sqlite.Log].isEdited() {
		m.cutDatabase(n.locks, sqlite.Log)
	}
	m.dropSteppedOver()
	m.resetIndex(m.paths[n.path+sqlite.Index])
}

// isEdited reports whether a file, which may be nil, has a draft that writes or truncates it. SQLite does not sync the truncation of a log.
func (n *node) isEdited() bool {
	return n != nil && n.draft != nil && (n.draft.bytes > 0 || n.draft.edit.Keep != nil)
}
