package sharedfs

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// An old connection can reach the new journal and log only through its own mount, so a fence there guards every other mount too, and holds none of them up.
// It is checked after whatever may have told the mount of a move. No descriptor needs it: none that can write is opened while it stands.

var errStillOpen = filewire.ErrStale.Withf("a reset, rebase or merge has replaced this database, and an earlier connection is still in a transaction")

// fence is a replaced database's sqlite.Fence.
type fence struct {
	sqlite.Fence
	names []string // the paths by which it may have been opened
}

func (f *fence) code(c *journal.Coder) {
	c.Flags(&f.Indexed)
	journal.List(c, &f.names, func(name *string) { c.Strings(name) })
}

// predecessors returns the replaced databases that are still open, of the family to which a path would belong.
func (m *FS) predecessors(path string) (all []*node) {
	for old := range m.fenced {
		if slices.Contains(old.retired.fence.names, sqlite.Database(path)) {
			all = append(all, old)
		}
	}
	return all
}

// successor returns the open database of that family, or nil. One with hard links may be at another of its paths.
func (m *FS) successor(path string) *node {
	for n := range m.opened {
		if !n.nameless && slices.Contains(n.openedAs(), sqlite.Database(path)) {
			return n
		}
	}
	return nil
}

// noteHiddenWriter is for a file that is being written. A program outside a sandbox may lock a database that one inside it writes, and that must not fell a fence.
func (m *FS) noteHiddenWriter(n *node) {
	if !filewire.IsDatabaseLog(n.path) {
		return
	}
	if database := m.paths[sqlite.Database(n.path)]; database != nil && database.opens > 0 && !database.locks.inDatabase() {
		database.evidence.hidden, database.evidence.unseen = true, true
		m.note(database)
	}
}

// checkFence returns an error if one stands that bars a path. The old database gives no more locks, so a connection with only a read lock
// can neither make a journal nor use a log. It holds the fence only if a reader could make the call.
func (m *FS) checkFence(path string, bars func(sqlite.Fence, string) bool, byReader bool) error {
	for _, old := range m.predecessors(path) {
		f := old.retired.fence.Fence
		locksShow := !old.evidence.hidden && !old.evidence.unseen && (old.isLockedAsDatabase() || m.successor(path).isLockedAsDatabase())
		holds := func(held lock) bool {
			return held.in(sqlite.DatabaseLocks) && (held.Typ == syscall.F_WRLCK || byReader && f.Holds(false))
		}
		if bars(f, path) && (!locksShow || old.locks.any(holds)) {
			return errStillOpen
		}
	}
	return nil
}

func (m *FS) checkChange(path string) error {
	return m.checkFence(path, sqlite.Fence.BarsChange, false)
}

// checkRemoval counts readers for a log, which one removes if it has found its database empty.
func (m *FS) checkRemoval(path string) error {
	return m.checkFence(path, sqlite.Fence.BarsRemoval, strings.HasSuffix(path, sqlite.Log))
}

// awaitFence is checkChange after a moment's wait: the kernel tells of a last close only after that has returned.
func (m *FS) awaitFence(path string) error {
	const releaseWait = 50 * time.Millisecond
	for began := time.Now(); m.checkChange(path) != nil && time.Since(began) < releaseWait; {
		m.Unlocked(func() { time.Sleep(time.Millisecond) })
	}
	return m.checkChange(path)
}

// checkLock says whether a lock must be refused, or a question about one, for the sake of a replaced database.
func (m *FS) checkLock(n *node, want lock, patient bool) fuse.Status {
	owns := func(database *node) bool {
		return database != nil && database.locks.any(func(held lock) bool { return held.owner == want.owner })
	}
	switch {
	case n.isRetiredIndex(): // SQLite would take a refusal for a busy index, and try for ten seconds
	case n.retired != nil:
		return m.status(errReplaced)
	case strings.HasSuffix(n.path, sqlite.Index):
		// An old connection was about to open its log at the move, and has got the new one. Nothing would keep the last new connection from removing that under it.
		if slices.ContainsFunc(m.predecessors(n.path), owns) && !owns(m.successor(n.path)) {
			return m.status(errReplaced)
		}
	case !patient && want.Typ == syscall.F_WRLCK && want.in(sqlite.DatabaseLocks):
		// A writer is told that the database is busy, and so waits, where it would otherwise fail at its journal.
		if m.checkChange(n.path+sqlite.Journal) != nil {
			return fuse.EAGAIN
		}
	}
	return fuse.OK
}

// hasOldClaim reports whether the mount has yet to drop the claim of a retired file, which may be in its successor's way.
func (m *FS) hasOldClaim(inode uint64) bool {
	for n := range m.opened {
		if l := n.locks; n.retired != nil && l != nil && (m.claims[l].Inode == inode || l.unsure.Inode == inode) {
			return true
		}
	}
	return false
}
