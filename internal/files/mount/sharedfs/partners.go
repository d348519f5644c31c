package sharedfs

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// With synchronous = OFF nothing orders a database and its journal or log, and a fork could get one transaction's journal over a far earlier database.
// So they are partners: their drafts share a commit, whatever its size, and the branch always has them as they were at one instant.

// databaseAt returns the database to which a path would belong, whether or not the mount sees its locks.
func (m *FS) databaseAt(path string) *node {
	if n := m.paths[sqlite.Database(path)]; n != nil && m.isDatabase(n) {
		return n
	}
	return nil
}

// takePartners returns the changes that must join one which has just been prepared. No earlier list would do, since programs write while it waits.
func (m *FS) takePartners(c *change) (partners []*change) {
	if c.kind != flushing || c.apart || len(c.ops) == 0 {
		return nil
	}
	path := (*c.subject).path
	database := m.databaseAt(path)
	if database == nil || strings.HasSuffix(path, sqlite.Index) {
		return nil
	}
	for _, n := range []*node{m.paths[database.path+sqlite.Journal], m.paths[database.path+sqlite.Log], database} {
		if n == nil || n.draft == nil || n.draft.held() {
			continue
		}
		if owner := n.draft.owner; owner == nil {
			partners = append(partners, m.draftChange(n, true, new(bool)))
		} else if i := slices.Index(m.queue, owner); i >= 0 { // it is to be sent again
			partners, m.queue = append(partners, owner), slices.Delete(m.queue, i, i+1)
		}
	}
	return partners
}

// flushBeforeRemoval commits a database before its journal or log is removed, which says that it is whole without that.
func (m *FS) flushBeforeRemoval(path string) error {
	if database := m.databaseAt(path); filewire.IsDatabaseLog(path) && database != nil && database.draft != nil {
		return m.flush(database)
	}
	return nil
}

// discards reports whether a path is that of a log whose commits would go with it.
func (m *FS) discards(path string) bool {
	log, database := m.paths[path], m.paths[sqlite.Database(path)]
	if !strings.HasSuffix(path, sqlite.Log) || log == nil || database == nil {
		return false
	}
	logged := log.draft.over(log.file)
	return sqlite.OutlastsFile(logged.Size, logged.Modified, database.draft.over(database.file).Modified)
}
