package sharedfs

import (
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A node that a move has replaced has no name, never gets one, and fails every call with ESTALE. Its pages are the exception,
// since an error for one that is mapped is a SIGBUS: they keep the old branch's bytes. The kernel asks for attributes before each read(2), so that still fails.
// An index is only ever mapped, so it keeps its attributes too, and sqlite.Condemn makes its connections fail.

var errReplaced = filewire.ErrStale.Withf("a reset, rebase or merge has replaced this file; open it again")

// retirement is what is left of such a node.
type retirement struct {
	fence    *fence // of a database
	restored bool   // see retireRestored
	// Its bytes are base's, with edits over them. A takeover loses both.
	base  *filewire.File
	edits *draft
}

func (r *retirement) code(c *journal.Coder) {
	c.Flags(&r.restored)
	journal.Optional(c, &r.fence, func(f *fence) { f.code(c) })
}

func (n *node) isRetiredIndex() bool {
	return n.retired != nil && strings.HasSuffix(n.path, sqlite.Index)
}

// showsRetired reports whether a node is retired, and still has attributes.
func (n *node) showsRetired() bool {
	return n.isRetiredIndex() || n.retired != nil && n.retired.restored
}

// failRetired returns the error for a call on a node, if it is retired.
func (n *node) failRetired() error {
	if n.retired != nil {
		return errReplaced
	}
	return nil
}

func (m *FS) retire(n *node) {
	if n.retired != nil {
		return
	}
	edits := &draft{}
	if d := n.draft; d != nil { // whose commit may still be reading it
		edits.edit, edits.end = d.edit, d.end
		edits.edit.Writes = slices.Clone(d.edit.Writes)
		for i, write := range d.edit.Writes {
			edits.edit.Writes[i].Data, edits.edit.Writes[i].Gaps = slices.Clone(write.Data), slices.Clone(write.Gaps)
		}
	}
	n.own().retired, n.since, n.index = &retirement{base: n.file, edits: edits}, 0, indexState{}
	m.displace(n)
	m.note(n)
	if m.inodes[n.file.Inode] == n {
		delete(m.inodes, n.file.Inode)
	}
	if n.draft != nil && !n.busy { // or its commit sees to it
		m.flushed(n, nil, errSteppedOver)
	}
	if n.locks != nil {
		m.tendIn(n.locks, 0) // its successor may need the claim
		n.locks.wake()
	}
	if n.isRetiredIndex() {
		n.file = new(edits.over(n.file)) // a program dies if it touches a mapping past the end
		n.version++
		m.watchPages(n)
	}
	_ = m.device.ForgetAttributes(n.id) // it fails if the kernel has none
}

// retireRestored is for a removed file that a move has brought back. It can still be read, and has the new branch's bytes.
func (m *FS) retireRestored(n *node, file *filewire.File) {
	m.retire(n)
	m.dropScratch(n)
	n.own().retired, n.file, n.removed, n.own().spoiled = &retirement{restored: true}, file, false, nil
	n.evidence.ousted = n.mayBeDatabase()
	n.version++
	m.watchPages(n)
}

// retireOusted is for a file that may now be taken for a database. If it was restored, it can be read no more.
func (m *FS) retireOusted(n *node) {
	m.retire(n)
	n.retired.restored, n.evidence.ousted = false, false
	m.note(n)
	_ = m.device.ForgetAttributes(n.id) // it fails if the kernel has none
}

// dropRetiredPages has the kernel drop those of condemned indexes and restored files, before the move is acknowledged.
func (m *FS) dropRetiredPages() {
	m.vacatePages(slices.DeleteFunc(m.openNodes(), func(n *node) bool { return !n.showsRetired() || n.paged == n.version }))
}

// readRetired is read for such a node.
func (m *FS) readRetired(n *node, buf []byte, off int64, paged bool) ([]byte, error) {
	const storeWait = 5 * time.Millisecond
	r := n.retired
	switch {
	case r.restored:
	case !paged || filewire.IsDatabaseLog(n.path): // which SQLite does not map
		return nil, errReplaced
	case r.base == nil && r.fence != nil: // a database may lack edits that its transaction has seen
		return nil, errReplaced
	}
	base := r.base
	if base == nil {
		base = n.file
	}
	clear(buf)
	if err := m.readCommitted(n, base, buf, off); err != nil {
		return nil, err
	}
	if r.edits != nil {
		r.edits.overlay(base, buf, off)
	}
	buf = buf[:min(max(r.edits.over(base).Size-off, 0), int64(len(buf)))]
	if n.isRetiredIndex() && off == 0 {
		sqlite.Condemn(0, buf)
		// The page may be for a writer that is ending a commit. That stores a sound header, with which connections would go on from their caches.
		time.AfterFunc(storeWait, func() { m.device.Guarded(func() { m.device.ForgetRange(n.id, 0, 1) }) })
	}
	return buf, nil
}

// storeRetired keeps what is stored to such a node's pages, so that an index stays true for a transaction that is reading it.
func (n *node) storeRetired(pages ...filewire.Write) {
	if n.retired.edits == nil {
		n.retired.edits = &draft{}
	}
	for _, page := range pages {
		n.retired.edits.write(page, false)
	}
}

// showsOldNumber reports whether a replaced database that is still open has shown an inode number.
// SQLite tells files apart by that, both to share locks within a process and to see that its database has moved.
func (m *FS) showsOldNumber(inode uint64) bool {
	for old := range m.fenced {
		if old.number() == inode {
			return true
		}
	}
	return false
}

// number returns the inode number that programs see.
func (n *node) number() uint64 {
	if n.renumbered {
		return sqlite.OwnNumber(n.id)
	}
	return n.file.Inode
}
