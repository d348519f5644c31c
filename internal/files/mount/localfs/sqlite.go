package localfs

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// An SQLite transaction that has its lock at a reset must change none of its database's files. The kernel grants this mount's locks,
// and only lists them, so a lock that is taken again looks like one that was kept. A transaction is therefore known to have
// ended once its process is seen with no lock, or has had a write refused. See journal/sqlite-across-a-reset.md.

const (
	firstLook, slowestLook = 5 * time.Millisecond, 250 * time.Millisecond
	leastPage              = 512 // of a database
)

// cutDatabase is a file that a reset has changed, or whose journal, log or index it has.
type cutDatabase struct {
	index    *local.Node     // or nil
	holders  map[uint32]bool // processes whose transactions may have read the old branch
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
	return len(c.holders) > 0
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

// cutDatabases is for the instant of a reset. The result is to be called once the kernel has nothing of the old branch.
func (m *FS) cutDatabases(outdated map[*local.Node]*local.Outdated) (arrived func()) {
	for n, o := range outdated {
		database, _ := databaseOf(n)
		if o.Pages && database != nil && database.File.Mode.IsRegular() && database.File.Size%leastPage == 0 && m.cut[database] == nil {
			m.cut[database] = &cutDatabase{holders: map[uint32]bool{}}
		}
	}
	look := func(arriving bool) {
		if len(m.cut) == 0 {
			return
		}
		locks := m.locks()
		for database, c := range m.cut {
			for dir, name := range database.Names {
				c.index = dir.Child(name + sqlite.Index)
			}
			maps.Copy(c.holders, m.holders(database, locks))
			c.arriving = arriving
			m.forgetIfEnded(database)
		}
	}
	look(true)
	return func() {
		look(false)
		for database := range m.cut {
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
func (m *FS) noteRefusal(n *local.Node, thread uint32, offset uint64, err error) {
	if errors.Is(err, local.ErrBarred) && (offset == 0 || offset%uint64(os.Getpagesize()) != 0) {
		database, _ := databaseOf(n)
		m.reviewCut(database, thread)
	}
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
		_, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", process, refused))
		return err == nil || c.index == nil && !c.holders[process]
	})
	c.holders = now
	m.forgetIfEnded(database)
}

func (m *FS) spoilIndex(index *local.Node) error {
	m.await(func() bool { return m.passed[index.ID].Data == nil })
	offset, data := sqlite.Spoil()
	if err := m.tree.Write(index, local.Write{Offset: offset, Data: data, Own: true}); err != nil {
		return err
	}
	m.dropPassed(index, filewire.Write{Offset: offset, Data: data})
	return nil
}
