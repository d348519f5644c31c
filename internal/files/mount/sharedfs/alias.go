package sharedfs

import (
	"syscall"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A database's header has its aliases only while SQLite has a lock on it, so that any other program reads the branch's bytes.
// The kernel therefore drops that page as a transaction begins, and as the last one ends. See sqlite.Counters.

// see is for bytes that a program reads from a file or writes to it.
func (m *FS) see(n *node, offset int64, data []byte) {
	if !sqlite.HasHeader(offset, data) {
		return
	}
	if n.own().counters.See(offset, data) || !n.evidence.headed {
		n.evidence.headed = true
		m.note(n)
	}
}

// recount is see for a write, and reports whether it has amended that.
func (m *FS) recount(n *node, write filewire.Write) (amended bool) {
	if n.locks.writing() && n.locks.database {
		amended = n.counters.Repeats(write.Offset, write.Data)
		if n.own().counters.Adopt(write.Offset, write.Data) {
			m.note(n)
		}
	}
	if amended {
		n.counters.Skip(write.Data)
	}
	m.see(n, write.Offset, write.Data)
	m.noteHiddenWriter(n)
	return amended
}

// changeCounters is for a change of a file's contents that can mislead a connection, if there is any.
func (m *FS) changeCounters(n *node, change func(*sqlite.Counters)) {
	if n.opens > 0 {
		change(&n.own().counters)
		m.note(n)
	}
}

func (n *node) showsAliases() bool { return n.counters.MayMislead() && n.locks.inDatabase() }

// readShown is read for a program. One that bypasses the page cache may ask for a part of the header.
func (m *FS) readShown(n *node, buf []byte, off int64) ([]byte, error) {
	end := off + int64(len(buf))
	if off < sqlite.PreambleSize && (off > 0 || end < sqlite.PreambleSize) && n.showsAliases() {
		whole, err := m.readShown(n, make([]byte, max(end, sqlite.PreambleSize)), 0)
		return buf[:copy(buf, whole[min(int(off), len(whole)):])], err
	}
	found, err := m.read(n, buf, off)
	m.see(n, off, found)
	if off == 0 && n.showsAliases() {
		n.own().counters.Disguise(found)
		m.note(n)
	}
	return found, err
}

// showAliases follows the granting of a lock. Each transaction begins with a shared one on the last of SQLite's bytes.
func (m *FS) showAliases(n *node, granted lock) {
	if granted.Typ == syscall.F_RDLCK && granted.End == sqlite.DatabaseLocks.Last && n.showsAliases() {
		m.dropHeader(n)
	}
}

// hideAliases follows the end of some locks.
func (m *FS) hideAliases(n *node) {
	if n.counters.MayMislead() && n.locks != nil && n.locks.database && !n.locks.inDatabase() {
		m.dropHeader(n)
	}
}

func (m *FS) dropHeader(n *node) {
	m.Unlocked(func() { m.device.ForgetFirstPage(n.id) })
}
