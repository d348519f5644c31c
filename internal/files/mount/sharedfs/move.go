package sharedfs

import (
	"cmp"

	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// To a default mount, a reset or rebase is much as another client's commit: its lease is recalled first, and it then finds other files.
// But a reset also voids the drafts that were begun before it. The mount hears of a move before that takes effect, and keeps those begun since.

var errSteppedOver = branch.ErrMoved.Withf("the branch was reset before the write was committed")

// moved is the cache's Moved.
func (m *FS) moved(by branch.Move, warned filecache.Ticket) {
	m.movedAt = m.cache.Tick()
	m.seen = 0 // versions are now another shard's
	for n := range m.opened {
		n.since = min(n.since, 1)
	}
	go m.catchUp()
	for _, n := range m.nodes {
		n.moved, n.rebased = true, n.rebased || by == branch.Rebase
		m.note(n)
	}
	if by != branch.Reset {
		return
	}
	m.resetAt = warned
	for n := range m.edited {
		if m.steppedOver(n) && !n.busy { // or its commit sees to it
			m.flushed(n, nil, errSteppedOver)
		}
	}
}

func (m *FS) steppedOver(n *node) bool { return n.draft.begun < m.resetAt && !n.removed }

// noteSteppedOver is for a draft that a reset has voided, which is no loss. A log can be appended to as before, and only its
// next close or fsync fails. Any other file would be left with the later half of an edit, so its writers fail until they close it.
func (n *node) noteSteppedOver(d *draft) {
	switch {
	case n.writers == 0:
	case d.edit.Append:
		n.voided = errSteppedOver
	default:
		n.failed = errSteppedOver
	}
}

// report returns the outcome of a close or fsync.
func (m *FS) report(n *node, err error) error {
	if n.voided != nil {
		m.note(n)
	}
	err, n.voided = cmp.Or(err, n.voided), nil
	return err
}

// is reports whether a file at the node's path is the node's. A move may have given it another number.
func (n *node) is(file *filewire.File) bool {
	if same := sameFile(n.file, file); same || !n.moved || file == nil {
		return same
	}
	alike := n.file.Mode.Type() == file.Mode.Type() && n.file.Target == file.Target && n.file.Size == file.Size && string(n.file.Seals) == string(file.Seals)
	return n.aliases.Match(n.file, file, n.path) || n.rebased && alike
}

// renumber precedes a node's learning of a file.
func (m *FS) renumber(n *node, file *filewire.File, asked filecache.Ticket) {
	if !n.moved {
		return
	}
	n.aliases.Note(n.file, file)
	if m.inodes[n.file.Inode] == n {
		delete(m.inodes, n.file.Inode)
		m.inodes[file.Inode] = n
	}
	if asked >= m.movedAt { // or the file is the old branch's
		n.moved, n.rebased = false, false
	}
}

// findRenumbered learns the new numbers of open files, by which a door can then find them.
func (m *FS) findRenumbered(nodes []*node) (err error) {
	for _, n := range nodes {
		if n.moved && !m.unborn[n] {
			err = cmp.Or(err, m.lookAgain(n))
		}
	}
	return err
}
