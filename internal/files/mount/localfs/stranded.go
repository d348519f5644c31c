package localfs

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// All of a process's connections to a database share one index. If a reset has removed that, the process is stranded: a new connection
// would use the new log with an index that nobody else has. So it cannot open the log until it has closed the others.

// findStranded notes the removed indexes among some nodes, and forgets those that have been closed.
func (m *FS) findStranded(nodes iter.Seq[*local.Node]) {
	m.stranded = slices.DeleteFunc(m.stranded, func(index *local.Node) bool { return m.tree.Node(index.ID) == nil })
	for n := range nodes {
		if n.Indexed != 0 {
			m.stranded = append(m.stranded, n)
		}
	}
}

// strandedIndexes returns the removed indexes that are still open, if a name is that of their database's log.
func (m *FS) strandedIndexes(dir *local.Node, name string) (inodes []uint64) {
	if len(m.stranded) == 0 || !strings.HasSuffix(name, sqlite.Log) {
		return nil
	}
	for _, index := range m.stranded {
		if database := dir.Child(sqlite.Database(name)); database != nil && database.ID == index.Indexed && m.tree.Node(index.ID) != nil {
			inodes = append(inodes, index.File.Inode)
		}
	}
	return inodes
}

// nameLife has the kernel ask about such a log at each open, and likewise about the journal of a database with a cut transaction.
func (m *FS) nameLife(dir *local.Node, name string) time.Duration {
	if m.strandedIndexes(dir, name) != nil || m.cutByJournal(dir, name) != nil {
		return 0
	}
	return kernel.Forever
}

func (m *FS) isStranded(thread uint32, dir *local.Node, name string) bool {
	indexes := m.strandedIndexes(dir, name)
	return indexes != nil && slices.ContainsFunc(m.locks(), func(l kernel.Lock) bool {
		return slices.Contains(indexes, l.Inode) && kernel.HasThread(l.Process, thread)
	})
}
