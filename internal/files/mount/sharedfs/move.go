package sharedfs

import (
	"cmp"
	"errors"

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
		n.moved = true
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
	for n := range m.opened {
		if n.mapping != nil && !n.removed {
			m.dropTwins(n, errSteppedOver)
			n.version++
			n.uncovered = true // so that catchUp drops its pages
			m.watchPages(n)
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

// resumeStores precedes a write from a mapping, and ends that failure but for one report. A store cannot be refused: it
// would show for a while and then vanish, and with it the commits that a database counts in its shared memory.
func (n *node) resumeStores() {
	if errors.Is(n.failed, errSteppedOver) {
		n.voided, n.failed = n.failed, nil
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

// is reports whether a file at the node's path is the node's.
func (n *node) is(file *filewire.File) bool {
	return n.file.Is(file) || file != nil && n.file.Links != nil && filewire.Parted(n.file.Inode, file.Inode) || n.moved && n.file.Outlasts(file)
}
