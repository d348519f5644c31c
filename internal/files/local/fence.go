package local

import (
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// fenceWait is how long a call waits for a fence to fall. It may have a directory locked meanwhile, and may be the very call that the fence is for.
const fenceWait = 250 * time.Millisecond

// fence is a replaced database's sqlite.Fence. It goes when the kernel forgets that node, which is how this mount hears of the last close.
type fence struct {
	sqlite.Fence
	paths  []string // that the database had
	quiet  bool     // it has been seen with no lock that holds the fence
	pinned bool     // no connection can lock it for writing, while a scout lives. So the journal leaves this out.
	seen   bool     // a lock has been seen on it or its successor, so its programs' locks reach the kernel
}

func (f *fence) code(c *journal.Coder) {
	c.Flags(&f.Indexed, &f.quiet, &f.seen)
	journal.List(c, &f.paths, func(path *string) { c.Strings(path) })
}

func (t *Tree) raiseFence(n *Node, path string, against sqlite.Fence) {
	if n.fence == nil {
		n.fence, t.replaced[n] = &fence{Fence: against}, true
	}
	n.fence.paths, n.fence.Indexed = append(n.fence.paths, path), n.fence.Indexed && against.Indexed
	t.noted.Note(n)
}

// NotePinned says that a replaced database has no write lock, and can get none until EndWatch.
func (t *Tree) NotePinned(n *Node) {
	if t.replaced[n] {
		n.fence.pinned = true
	}
}

// EndWatch says whether it was last seen with no lock that holds its fence.
func (t *Tree) EndWatch(n *Node, quiet bool) {
	if t.replaced[n] {
		n.fence.quiet, n.fence.pinned = quiet, false
		t.noted.Note(n)
	}
}

// NoteLocked says that a lock has been seen on it, or on its successor.
func (t *Tree) NoteLocked(n *Node) {
	if t.replaced[n] {
		n.fence.seen = true
		t.noted.Note(n)
	}
}

// access is what a call does with a name.
type access func(f sqlite.Fence, name string) (barred bool)

var (
	changing access = sqlite.Fence.BarsChange
	unnaming access = sqlite.Fence.BarsRemoval
	// The kernel puts a write into the pages that it has before it asks. So a journal has none, or a refused write could be read there.
	reading access = func(_ sqlite.Fence, name string) bool { return strings.HasSuffix(name, sqlite.Journal) }
)

// fencedBy returns a replaced database whose fence bars an access to a name, or nil.
func (t *Tree) fencedBy(dir *Node, name string, bars access) *Node {
	for old := range t.replaced {
		f := old.fence
		if fallen := (f.quiet || f.pinned) && f.seen; !fallen && bars(f.Fence, name) && slices.Contains(f.paths, filewire.Join(dir.dir.path, sqlite.Database(name))) {
			return old
		}
	}
	return nil
}

// awaitFence gives any such fence time to fall. It precedes admit, and checkFence follows that.
func (t *Tree) awaitFence(dir *Node, name string, bars access) {
	old, asked := t.fencedBy(dir, name, bars), false
	for until := time.Now().Add(fenceWait); old != nil; old = t.fencedBy(dir, name, bars) {
		successor := dir.Child(sqlite.Database(name))
		switch {
		case old.fence.quiet && !asked && successor != nil:
			asked = true
			if t.kernel.IsLocked(successor) {
				t.noteSuccessorLocked(dir, name)
			}
		case dir.Unsettled > 0: // the call began before the move, and the move's notices would wait for it
			return
		case time.Now().After(until):
			return
		default:
			t.unlocked(func() { time.Sleep(time.Millisecond) })
		}
	}
}

// noteSuccessorLocked is for all the fences at a name. Each move may have left one.
func (t *Tree) noteSuccessorLocked(dir *Node, name string) {
	for old := range t.replaced {
		if slices.Contains(old.fence.paths, filewire.Join(dir.dir.path, sqlite.Database(name))) {
			t.NoteLocked(old)
		}
	}
}

func (t *Tree) checkFence(dir *Node, name string, bars access) error {
	if t.fencedBy(dir, name, bars) != nil {
		return filewire.ErrStale
	}
	return nil
}

// awaitFences is awaitFence for all of a file's names.
func (t *Tree) awaitFences(n *Node, bars access) {
	if len(t.replaced) == 0 {
		return
	}
	for _, e := range slices.Clone(n.names) {
		t.awaitFence(e.parent, e.name, bars)
	}
}

func (t *Tree) checkFences(n *Node, bars access) error {
	for _, e := range n.names {
		if err := t.checkFence(e.parent, e.name, bars); err != nil {
			return err
		}
	}
	return nil
}
