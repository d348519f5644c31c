package sharedfs

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// To a default mount, a reset or rebase is much as another client's commit: its lease is recalled first, and it then finds other files.
// But a reset also voids the drafts that were begun before it. The mount hears of a move before that takes effect, and keeps those begun since.
// And no move edits an open database: see replace.go.

var errSteppedOver = branch.ErrMoved.Withf("the branch was reset before the write was committed")

// moved follows the cache's passage to the branch that it has previewed.
func (m *FS) moved(p *preview, warned filecache.Ticket) {
	m.movedAt = m.cache.Tick()
	m.seen = 0 // versions are now another shard's
	for n := range m.opened {
		n.since = min(n.since, 1)
	}
	for n := range m.nodes.all {
		n.moved = true
		m.note(n)
	}
	if p.reset {
		m.resetAt = warned
	}
	m.replaceFiles(p)
	if !p.reset {
		return
	}
	m.dropSteppedOver()
	for n := range m.opened {
		if n.mapping != nil && m.resets(n) {
			m.outdatePages(n)
		}
	}
}

// resets reports whether the latest reset gives an open file other contents in place.
func (m *FS) resets(n *node) bool { return !n.removed && n.retired == nil && n.outlived != m.resetAt }

func (m *FS) dropSteppedOver() {
	for n := range m.edited {
		if m.steppedOver(n) && !n.busy { // or its commit sees to it
			m.flushed(n, nil, errSteppedOver)
		}
	}
}

// outdatePages voids what has been stored to a file's pages, and has them dropped.
func (m *FS) outdatePages(n *node) {
	m.dropTwins(n, errSteppedOver)
	n.version++
	n.uncovered = true
	m.watchPages(n)
}

func (m *FS) steppedOver(n *node) bool { return n.draft.begun < m.resetAt && !n.removed }

// writer is a handle that has edited a draft, and the last thread to use it for that.
type writer struct {
	handle uint64
	thread uint32
}

func (w *writer) code(c *journal.Coder) {
	journal.Ints(c, &w.handle)
	journal.Ints(c, &w.thread)
}

func codeWriters(c *journal.Coder, writers *[]writer) {
	journal.List(c, writers, func(w *writer) { w.code(c) })
}

func (w writer) sameHandle(other writer) bool { return w.handle == other.handle }

// editBy is edit for a call on a handle.
func (m *FS) editBy(n *node, w writer, appending bool, suits func(*draft) bool) (*draft, error) {
	d, err := m.editUnless(n, suits, func() error {
		if slices.ContainsFunc(n.barred, w.sameHandle) || !n.removed && m.straddles(n.path) {
			return errSteppedOver
		}
		return m.failEdit(n, w.handle, appending)
	})
	if err != nil {
		return nil, err
	}
	d.writers = append(slices.DeleteFunc(d.writers, w.sameHandle), w)
	return d, nil
}

// noteSteppedOver is for a draft that a reset has voided, which is no loss. The file's next close or fsync fails. A log can be appended to
// as before. Any other file would be left with the later half of an edit, so the draft's writers are barred until they have heard of it.
func (n *node) noteSteppedOver(d *draft, unborn bool) {
	switch {
	case n.writers == 0:
	case d.begun == 0 && d.bytes == 0 && !unborn && strings.HasSuffix(n.path, sqlite.Log): // a merge has only undone a checkpoint's tidying
	case d.edit.Append:
		n.own().voided = errSteppedOver
	case unborn:
		n.own().failed = errSteppedOver
	default:
		n.own().voided, n.own().barred = errSteppedOver, append(n.barred, d.writers...)
	}
}

// report returns the outcome of a close or fsync. A child closes its copies of a writer's descriptors, and says nothing of
// the outcome. So only the writer's own close lifts a bar, or an fsync.
func (m *FS) report(n *node, caller writer, syncs bool, err error) error {
	m.dropLostPages(n)
	if syncs {
		err = cmp.Or(m.failSync(n, caller.handle), err)
	} else {
		err = cmp.Or(m.failClose(n, caller), err)
	}
	if i := slices.IndexFunc(n.barred, caller.sameHandle); i >= 0 {
		n.own().voided = errSteppedOver
		if syncs || n.barred[i] == caller {
			n.own().barred = slices.Delete(n.barred, i, i+1)
		}
	}
	if n.voided != nil {
		err, n.own().voided = cmp.Or(err, n.voided), nil
		m.note(n)
	}
	return err
}

// is reports whether a file at the node's path is the node's.
func (n *node) is(file *filewire.File) bool {
	return n.file.Is(file) || file != nil && n.file.Links != nil && filewire.Parted(n.file.Inode, file.Inode) || n.moved && n.file.Outlasts(file)
}
