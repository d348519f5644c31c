package localfs

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// After a move the kernel still has old names and pages, and the notices that drop them take time, and locks that callers may hold.
// But the kernel checks a node's attributes before it looks inside it or opens it, and those can be voided at once. So a move voids them
// all before the mount answers anything, and whoever asks for them waits for the node's notices. Only a file that is already open gets past that.

const (
	// guardWait bounds that wait, since the caller may hold the lock that a notice needs. It then changes no name; see local.Node.Unsettled.
	guardWait = 200 * time.Millisecond
	// retryWait bounds it for a thread whose change has been refused so. The kernel makes that call again only once, and begins with no lock.
	retryWait     = 10 * time.Second
	noticesAtOnce = 8
)

// Forsake implements local.Kernel.
func (m *FS) Forsake(outdated map[*local.Node]*local.Outdated) {
	nodes := slices.Collect(maps.Keys(outdated))
	for _, n := range nodes {
		_ = m.device.ForgetAttributes(n.ID)
		if o := outdated[n]; o.Pages || o.Names != nil {
			m.tree.Unsettle(n, o.Names, o.Pages)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(n *local.Node) bool { return !outdated[n].Pages && outdated[n].Names == nil })
	defer m.confirmIndexes(m.noteIndexes(outdated))
	m.retrying = map[uint32]bool{}
	defer func() { m.retrying = nil }()
	m.unlocked(func() {
		if len(nodes) > 0 {
			fault.Point("local.arrived")
		}
		var senders sync.WaitGroup
		for share := range slices.Chunk(nodes, 1+len(nodes)/noticesAtOnce) {
			senders.Go(func() {
				for _, n := range share {
					m.device.Guarded(func() { m.settle(n, outdated[n].Names) })
				}
			})
		}
		senders.Wait()
		m.device.AwaitQueued() // an overwrite among those may have been read before the move
	})
}

// settle sends an unsettled node's notices, which fail only if the kernel has nothing to drop. It takes the lock itself.
func (m *FS) settle(n *local.Node, names []string) {
	for _, name := range names {
		_ = m.device.ForgetName(n.ID, name, false)
	}
	_ = m.device.ForgetPages(n.ID)
	m.tree.Lock()
	defer m.tree.Unlock()
	m.tree.Settle(n)
}

// changeStatus is status for a change of names.
func (m *FS) changeStatus(in *fuse.InHeader, err error) fuse.Status {
	if m.retrying != nil && in.Pid != 0 && errors.Is(err, filewire.ErrStale) { // zero is any thread that this process cannot see
		m.retrying[in.Pid] = true
	}
	return m.status(err)
}

// passGuard waits for a node's notices, and returns for how long the kernel may then keep its attributes.
func (m *FS) passGuard(n *local.Node, thread uint32) time.Duration {
	if n.Unsettled == 0 {
		return kernel.Forever
	}
	limit := guardWait
	if m.retrying[thread] {
		limit = retryWait
	}
	for began := time.Now(); n.Unsettled > 0 && time.Since(began) < limit; {
		m.unlocked(func() { time.Sleep(100 * time.Microsecond) })
	}
	return attrLife(n)
}

func attrLife(n *local.Node) time.Duration {
	if n.Unsettled > 0 {
		return 0
	}
	return kernel.Forever
}

// checkAppend follows an append. The kernel puts one at the size that it last heard of, without asking, and a move may have changed that.
func (m *FS) checkAppend(n *local.Node, end int64) {
	if n.Resized && end == n.File.Size {
		m.tree.Sized(n)
	}
	if n.Resized { // its pages have the bytes in the wrong place
		m.tree.Unsettle(n, nil, true)
		_ = m.device.ForgetAttributes(n.ID)
		go m.device.Guarded(func() { m.settle(n, nil) })
	}
}
