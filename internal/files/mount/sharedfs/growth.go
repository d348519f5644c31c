package sharedfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/files/mount/scout"
)

// Sendfile, splice and mappings stop at the size that the kernel has, and ask nothing. So a mount with open files and no lease
// follows the branch: another client's edit is not acknowledged until the mount has given the kernel those files' sizes.

func (m *FS) follow() {
	if len(m.opened) > 0 {
		m.cache.Follow()
	}
}

// announced is the writer's side, and follows a commit with that outcome. Two mounts may be here at once, each waiting
// for the other's kernel. So only a call that acknowledges contents may come here: none of those has a directory or a page locked.
func (m *FS) announced(err error) error { return cmp.Or(err, m.cache.Announce(m.Unlocked)) }

// announcedTruncation is announced for truncate(2). Until that returns, the kernel neither takes in the file's size nor writes
// its pages, so a wait for either would be one for the other mounts. None is needed, since the reply has the size.
func (m *FS) announcedTruncation(n *node, err error) error {
	n.nextTruncation().begin()
	defer func() { n.own().truncation = nil }()
	return m.announced(err)
}

// truncation is one that is being announced, or the next. The kernel allows a file one at a time.
type truncation struct {
	begun context.Context
	begin context.CancelFunc
}

func (n *node) nextTruncation() *truncation {
	if n.truncation == nil {
		n.own().truncation = &truncation{}
		n.truncation.begun, n.truncation.begin = context.WithCancel(context.Background())
	}
	return n.truncation
}

// catchUp is the cache's Edited. However long it takes, the writer waits or fails.
func (m *FS) catchUp() {
	m.inBackground(func() {
		m.follow()
		m.resize(m.openNodes())
		m.dropRetiredPages()
	})
}

// resize brings open files up to date, and passes on the sizes of those that have changed.
func (m *FS) resize(nodes []*node) {
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.removed || !n.readable || m.unborn[n] })
	if m.locate(nodes...) != nil {
		return // the mount is cut off, and lookAtPages goes on trying
	}
	for _, n := range nodes {
		if n.sized != n.version {
			m.lengthen(m.ctx, n)
		}
	}
}

// lengthen makes sure that the kernel takes an open file to be no shorter than it is, unless ctx ends or a truncation begins first.
func (m *FS) lengthen(ctx context.Context, n *node) {
	if n.removed || !n.readable || n.nextTruncation().begun.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.nextTruncation().begun, cancel)()
	version := n.version
	if n.uncovered { // its last page would show zeros past the old end
		m.vacatePages([]*node{n})
	}
	for m.pages.vacating[n] > 0 && ctx.Err() == nil { // a recall does not wait for long
		m.Unlocked(func() { time.Sleep(dropWait) })
	}
	if m.probeSize(ctx, n) {
		n.sized = max(n.sized, version)
	}
	if n.sized == n.version {
		m.noteSize(n, n.draft.over(n.file).Size)
	}
}

// sizeLimit is how long a program's call waits for lengthen, which may need a lock that the call holds.
const sizeLimit = 20 * time.Second

// checkSize is lengthen for a program's call. If another client's append came just before the mount's own, the kernel
// has counted only one of them; and a file may have grown between its lookup and its opening.
func (m *FS) checkSize(n *node) error {
	if n.sized == n.version || n.failed != nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(m.ctx, sizeLimit, errors.New("the kernel could not be told a file's size"))
	defer cancel()
	m.lengthen(ctx, n)
	return context.Cause(ctx)
}

// probeSize has a scout make the kernel ask. The only notice that raises a size stores a byte, which a reader could see among those of another version.
func (m *FS) probeSize(ctx context.Context, n *node) (found bool) {
	if n.nameless {
		return false
	}
	at, path := m.scan.at, n.path
	m.Unlocked(func() {
		found = scout.Reach(m.device, at, func(at *scout.Place) bool { return m.host.Probes.Run(ctx, scout.Size, at, path) })
	})
	return found
}
