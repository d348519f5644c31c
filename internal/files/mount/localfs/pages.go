package localfs

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/files/local"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Until the kernel has dropped the old pages of every file, a read of a changed one gets no answer. It has its own pages locked meanwhile, so
// notices go round them. One that comes too late for that holds its file's notice up. It is given the old contents, and the notice is sent again.

// readWait is how long a notice may take, before a read that it has not gone round is taken to be in its way.
const readWait = 10 * time.Millisecond

// oldPages are those of one file, or a directory's listing.
type oldPages struct {
	was     *local.Node               // as in local.Outdated
	reads   map[uint64]filewire.Range // that are waiting, by request
	avoided map[uint64]filewire.Range // by the notice that is under way
	sent    time.Time                 // when that began, or zero
	gone    bool                      // once that has ended
}

// dropOldPages returns once the kernel has none of any of the nodes. It settles those that have no false names.
func (m *FS) dropOldPages(nodes []*local.Node, outdated map[*local.Node]*local.Outdated) {
	m.oldPages = make(map[*local.Node]*oldPages, len(nodes))
	for _, n := range nodes {
		m.oldPages[n] = &oldPages{was: outdated[n].Was, reads: map[uint64]filewire.Range{}}
	}
	m.unlocked(func() { fault.Point("local.arrived") })
	m.inShares(nodes, func(n *local.Node) {
		fault.Point("local.pages")
		m.locked(func() { m.dropPages(n.ID, m.oldPages[n]) })
	})
	m.unlocked(m.device.AwaitQueued) // for the dirty pages among them, which must not be taken for new
	m.oldPages = nil
	for _, n := range nodes {
		if outdated[n].Names == nil {
			m.tree.Settle(n)
		}
	}
	m.unlocked(func() { fault.Point("local.dropped") })
}

func (m *FS) dropPages(id uint64, old *oldPages) {
	for !old.gone {
		old.avoided, old.sent, old.gone = maps.Clone(old.reads), time.Now(), true
		locked := slices.SortedFunc(maps.Values(old.reads), func(a, b filewire.Range) int { return cmp.Compare(a.Offset, b.Offset) })
		m.unlocked(func() { m.device.ForgetPagesAround(id, locked) })
		old.sent = time.Time{}
	}
}

// awaitOldPages precedes any answer that may show the new branch.
func (m *FS) awaitOldPages() { m.await(func() bool { return m.oldPages == nil }) }

// readAfterMove is ReadAt, with that wait.
func (m *FS) readAfterMove(n *local.Node, in *fuse.ReadIn, buf []byte) ([]byte, error) {
	for {
		read, err := m.tree.ReadAt(n, buf, int64(in.Offset))
		old := m.oldPages[n]
		if old == nil || err != nil {
			return read, err
		}
		if in.ReadFlags&fuse.READ_LOCKOWNER != 0 { // it bypasses the pages, and so has none locked
			m.awaitOldPages()
			continue
		}
		old.reads[in.Unique] = filewire.Range{Offset: int64(in.Offset), Length: int64(in.Size)}
		m.await(func() bool {
			_, avoided := old.avoided[in.Unique]
			return m.oldPages[n] != old || !avoided && !old.sent.IsZero() && time.Since(old.sent) > readWait
		})
		delete(old.reads, in.Unique)
		if m.oldPages[n] == old {
			old.gone = false
			return m.tree.ReadAt(cmp.Or(old.was, n), buf, int64(in.Offset))
		}
	}
}
