package localfs

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// An SQLite transaction that has its lock at a reset must change none of its database's files. The kernel grants this mount's locks,
// and only lists them, so a lock that is taken again looks like one that was kept. A transaction is therefore known to have
// ended once its process is seen with no lock, or has had a write refused and rolled back. See journal/sqlite-across-a-reset.md.

const (
	firstLook, slowestLook = 5 * time.Millisecond, 250 * time.Millisecond
	leastPage              = 512 // of a database
)

// cutDatabase is a file that a reset has changed, or whose journal, log or index it has.
type cutDatabase struct {
	index    *local.Node     // or nil
	holders  map[uint32]bool // processes whose transactions may have read the old branch
	refused  map[uint32]bool // those that have had a write refused
	arriving bool            // the kernel may still have old pages, so new transactions may too
}

// databaseOf returns the database that a file would belong to, or nil, and whether the file is its index.
func databaseOf(n *local.Node) (database *local.Node, isIndex bool) {
	for dir, name := range n.Names {
		return dir.Child(sqlite.Database(name)), strings.HasSuffix(name, sqlite.Index)
	}
	return nil, false
}

// Bars implements local.Kernel.
func (m *FS) Bars(n *local.Node) bool {
	if len(m.cut) == 0 {
		return false
	}
	database, isIndex := databaseOf(n)
	c := m.cut[database]
	if c == nil || isIndex {
		return false
	}
	if c.arriving && len(c.holders) == 0 {
		c.holders = m.holders(database, m.locks())
	}
	if c.index == nil { // so it keeps the lock
		m.reviewCut(database, 0)
	}
	return len(c.holders) > 0
}

// IsLocked implements local.Kernel.
func (m *FS) IsLocked(n *local.Node) bool {
	return slices.ContainsFunc(m.locks(), func(l kernel.Lock) bool { return l.Inode == n.File.Inode })
}

func (m *FS) locks() []kernel.Lock {
	if m.guide.at == nil {
		return nil
	}
	return kernel.LocksOn(m.guide.at.Device)
}

// holders returns the processes that may be in a transaction which can come to write. In WAL mode a reader cannot, once the index has changed.
func (m *FS) holders(database *local.Node, locks []kernel.Lock) map[uint32]bool {
	index, found := m.cut[database].index, map[uint32]bool{}
	onIndex := func(l kernel.Lock) bool { return index != nil && l.Inode == index.File.Inode }
	for _, l := range locks {
		logs := func(other kernel.Lock) bool {
			return other.Process == l.Process && other.Last == sqlite.IndexInUse && (onIndex(other) || m.isRemoved(other.Inode))
		}
		if onIndex(l) && l.Writes && sqlite.IndexLocks.Has(l.First) ||
			l.Inode == database.File.Inode && sqlite.DatabaseLocks.Has(l.First) && (l.Writes || !slices.ContainsFunc(locks, logs)) {
			found[l.Process] = true
		}
	}
	return found
}

func (m *FS) isRemoved(inode uint64) bool {
	for n := range m.tree.Known {
		if n.File.Inode == inode && n.Links == 0 {
			return true
		}
	}
	return false
}

// cutDatabases is for the instant of a reset.
func (m *FS) cutDatabases(outdated map[*local.Node]*local.Outdated) {
	for database := range m.cut {
		m.cutDatabase(database)
	}
	for n, o := range outdated {
		if database, _ := databaseOf(n); o.Pages && database != nil && database.File.Mode.IsRegular() && database.File.Size%leastPage == 0 {
			m.cutDatabase(database)
		}
	}
}

// cutEdited is that for a rebase, which cuts transactions only in the databases that main has edited, or whose logs it has.
func (m *FS) cutEdited(outdated map[*local.Node]*local.Outdated) {
	for n, o := range outdated {
		if o.Was != nil && o.Was.File.Modified != n.File.Modified && n.File.Size%leastPage == 0 {
			m.cutDatabase(n)
		}
		if database, _ := databaseOf(n); o.Was != nil && database != nil && strings.HasSuffix(n.Path(), sqlite.Log) {
			m.cutDatabase(database)
		}
	}
}

// inheritCuts is that for the last process's. It takes any transaction in those for one that was cut.
func (m *FS) inheritCuts() {
	for n := range m.tree.Known {
		if n.Cut {
			m.cutDatabase(n)
		}
	}
}

func (m *FS) cutDatabase(database *local.Node) {
	c := &cutDatabase{holders: map[uint32]bool{}, refused: map[uint32]bool{}, arriving: true}
	for dir, name := range database.Names {
		c.index = dir.Child(name + sqlite.Index)
	}
	m.cut[database] = c
	m.tree.SetCut(database, true)
}

// findHolders follows any of those. The result is to be called once the kernel has nothing of the old branch.
func (m *FS) findHolders() (arrived func()) {
	look := func(arriving bool) {
		locks := sync.OnceValue(m.locks)
		for database, c := range m.cut {
			if c.arriving {
				maps.Copy(c.holders, m.holders(database, locks()))
				c.arriving = arriving
				m.forgetIfEnded(database)
			}
		}
	}
	look(true)
	return func() {
		for database, c := range m.cut {
			if c.arriving && c.index != nil && !m.tree.WasReset() {
				m.stampIndex(database, c.index)
			}
		}
		look(false)
		for database := range m.cut {
			for dir, name := range maps.Collect(database.Names) {
				m.unlocked(func() { _ = m.device.ForgetName(dir.ID, name+sqlite.Journal, false) }) // see noteBeginning
			}
			m.reviewCut(database, 0)
		}
		if len(m.cut) > 0 && !m.watchingCut {
			m.watchingCut = true
			go m.device.Guarded(func() { m.locked(m.watchCut) })
		}
	}
}

func (m *FS) forgetIfEnded(database *local.Node) {
	if c := m.cut[database]; !c.arriving && len(c.holders) == 0 {
		delete(m.cut, database)
		m.tree.SetCut(database, false)
	}
}

// watchCut spares the next transaction a refusal, if the one that was cut ends with no write.
func (m *FS) watchCut() {
	for pause := firstLook; len(m.cut) > 0 && m.guide.at != nil; pause = min(2*pause, slowestLook) {
		var locks []kernel.Lock
		device := m.guide.at.Device
		m.unlocked(func() {
			time.Sleep(pause)
			locks = kernel.LocksOn(device)
		})
		for database, c := range m.cut {
			if !maps.Equal(c.holders, m.holders(database, locks)) {
				m.reviewCut(database, 0)
			}
		}
	}
	m.watchingCut = false
}

// noteRefusal follows a thread's write. The kernel cuts a call between pages, and SQLite repeats the rest of one that has ended short.
// Only in WAL mode is that the transaction's end. In another it writes its old pages back, and may keep its lock and its cache.
func (m *FS) noteRefusal(n *local.Node, thread uint32, offset uint64, err error) {
	if !errors.Is(err, local.ErrBarred) {
		return
	}
	database, _ := databaseOf(n)
	switch c := m.cut[database]; {
	case c.arriving:
	case c.index == nil:
		for process := range c.holders {
			c.refused[process] = c.refused[process] || kernel.HasThread(process, thread)
		}
	case offset == 0 || offset%uint64(os.Getpagesize()) != 0:
		m.reviewCut(database, thread)
	}
}

// cutByJournal returns the database whose journal has that name, if it has a cut transaction and no index.
func (m *FS) cutByJournal(dir *local.Node, name string) *local.Node {
	if len(m.cut) > 0 && strings.HasSuffix(name, sqlite.Journal) {
		if database := dir.Child(sqlite.Database(name)); m.cut[database] != nil && m.cut[database].index == nil {
			return database
		}
	}
	return nil
}

// noteBeginning is for a thread's lookup. SQLite looks for a journal with no write lock only as it begins a transaction, before it checks its cache.
// That may be another connection's, so it counts only once the process has had a refusal.
func (m *FS) noteBeginning(thread uint32, dir *local.Node, name string) {
	database := m.cutByJournal(dir, name)
	if database == nil {
		return
	}
	c := m.cut[database]
	maps.DeleteFunc(c.holders, func(process uint32, _ bool) bool {
		return c.refused[process] && kernel.HasThread(process, thread) && !slices.ContainsFunc(m.locks(), func(l kernel.Lock) bool {
			return l.Process == process && writesTo(l, database)
		})
	})
	m.forgetIfEnded(database)
}

func writesTo(l kernel.Lock, database *local.Node) bool {
	return l.Inode == database.File.Inode && l.Writes && sqlite.DatabaseLocks.Has(l.First)
}

// reviewCut forgets the transactions that have ended, and that of a thread which is about to get a refusal. First it has the index
// rebuilt, to which they may have added the old branch's log. Whoever has begun to write by then may have believed that.
func (m *FS) reviewCut(database *local.Node, refused uint32) {
	c := m.cut[database]
	if c == nil || c.arriving || c.index != nil && m.spoilIndex(c.index) != nil {
		return
	}
	if m.cut[database] != c || c.arriving { // since it let go of the lock
		return
	}
	now := m.holders(database, m.locks())
	maps.DeleteFunc(now, func(process uint32, _ bool) bool {
		return kernel.HasThread(process, refused) || c.index == nil && !c.holders[process]
	})
	c.holders = now
	m.forgetIfEnded(database)
}

// stampIndex has every connection drop its cache. It is for a database that is arriving, in which only a transaction that has its lock already can commit.
func (m *FS) stampIndex(database, index *local.Node) {
	locks := m.locks()
	if !slices.ContainsFunc(locks, func(l kernel.Lock) bool { return l.Inode == index.File.Inode }) && !index.Paged {
		return // nobody has it open
	}
	if len(m.holders(database, locks)) > 0 {
		_ = m.spoilIndex(index) // which fails only if SQLite's writes do
		return
	}
	m.unlocked(func() { _ = m.device.ForgetPages(index.ID) })
	headers, _ := m.tree.ReadAt(index, make([]byte, sqlite.HeadersSize), 0) // likewise
	headers = sqlite.Stamp(headers)
	if headers != nil {
		_ = m.amendIndex(index, 0, headers)
	}
}

func (m *FS) spoilIndex(index *local.Node) error {
	offset, data := sqlite.Spoil()
	return m.amendIndex(index, offset, data)
}

func (m *FS) amendIndex(index *local.Node, offset int64, data []byte) error {
	m.await(func() bool { return m.passed[index.ID].Data == nil })
	if err := m.tree.Write(index, local.Write{Offset: offset, Data: data, Own: true}); err != nil {
		return err
	}
	m.dropPassed(index, filewire.Write{Offset: offset, Data: data})
	return nil
}

// inTransaction reports whether SQLite is writing a file. Only its journal tells, if this process cannot see its lock.
func (m *FS) inTransaction(n *local.Node, thread uint32) bool {
	for dir, name := range n.Names {
		if journal := dir.Child(name + sqlite.Journal); (thread == 0 || m.guide.at == nil) && journal != nil && journal.File.Size > 0 && n.File.Size > 0 {
			return true
		}
	}
	return slices.ContainsFunc(m.locks(), func(l kernel.Lock) bool { return writesTo(l, n) })
}
