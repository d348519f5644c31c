package sqlite

import (
	"encoding/binary"
	"strings"
)

// A move that changes any file of a family replaces them all. The old ones fail, and the new database shows another inode number.
// So an old connection cannot reach the new files through a descriptor. It can by name, and SQLite's pager does so only after one of these:
//
//   - an fstat of its descriptor, as a transaction begins. That now fails.
//   - a stat of the database's path, before it opens the journal or closes the log. That now shows that the file has moved.
//   - the last write of a commit or checkpoint, before it removes the journal, or the log and index. That now fails too.
//
// What is left is a connection that had passed its check at the move, and may be paused there for any time. A Fence stands against that one.

// A connection that has run no statement leaves no sign that an empty or encrypted file is a database. If a move takes that from its name,
// it is ousted: it stays as any removed file until the journal is next sought there, which SQLite does before its fstat, and fails from then on.
// Otherwise the connection would find its database empty, and remove the successor's log.

// Fence keeps a replaced database's connections from its successor's journal and log. It falls once the old database is closed.
//
// It may fall sooner where locks can be seen: once the old database has none that Holds it, and the new one has any.
// The second shows that these programs' locks reach the kernel, which those in gVisor or a virtual machine do not.
type Fence struct {
	// Indexed is set if the old database had a log and an index at the move, so that its connections were in WAL mode.
	Indexed bool
}

// BarsChange reports whether a file of the new family may not be made, written, resized or renamed.
// A connection that has the old index cannot write to any log; see Condemn.
func (f Fence) BarsChange(name string) bool {
	return strings.HasSuffix(name, Journal) || !f.Indexed && strings.HasSuffix(name, Log)
}

// BarsRemoval reports whether it may not be removed. A connection that closes ignores that for its log and index, and leaves both sound.
func (Fence) BarsRemoval(name string) bool { return Database(name) != name }

// Holds reports whether a lock on the old database's DatabaseLocks may be that of a connection which has passed its check.
// In WAL mode every connection has a read lock, and one that closes has a write lock. Otherwise an idle one has none.
func (f Fence) Holds(writeLock bool) bool { return writeLock || !f.Indexed }

// OwnNumber returns the inode number that a mount's node shows in place of a replaced database's. It is above every file's own, and still exact as a double.
func OwnNumber(node uint64) uint64 { return 1<<53 + 2*node }

// Condemn amends the first bytes that are read from a replaced index. That must stay readable, or a program would die of SIGBUS.
// Its header gets a version that no SQLite knows, so each new transaction fails. The rest stays true for a transaction that is reading it.
func Condemn(offset int64, data []byte) {
	if offset != 0 || len(data) < HeadersSize {
		return
	}
	binary.NativeEndian.PutUint32(data, 0)
	data[builtAt] = 1
	copy(data, sealed(data))
}
