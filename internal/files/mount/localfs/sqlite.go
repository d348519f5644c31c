package localfs

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/scout"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// This is the kernel's side of local/replace.go. No database's safety rests on a scout: one that fails only leaves a fence standing until the old database is closed.

// watch is a scout's errand to tell when a replaced database's connections can do no more harm.
type watch struct {
	opened, looked atomic.Bool // the database; at its locks, after the move. Both are set if the errand fails.
}

// Watch implements local.Kernel. A scout must open each database now, since it is about to lose its name.
func (m *FS) Watch(databases map[*local.Node]sqlite.Fence) {
	for n, fence := range databases {
		w, at, path := &watch{}, m.guide.at, n.Path()
		m.watches = append(m.watches, w)
		go m.device.Guarded(func() { m.runWatch(w, n, fence, at, path) })
	}
	m.awaitWatches(func(w *watch) bool { return w.opened.Load() })
}

// runWatch takes the lock itself.
func (m *FS) runWatch(w *watch, n *local.Node, fence sqlite.Fence, at *scout.Place, path string) {
	defer w.opened.Store(true)
	defer w.looked.Store(true)
	errand := scout.Quiet
	if fence.Indexed {
		errand = scout.QuietIndexed
	}
	var noting sync.WaitGroup
	steps := []func(){
		func() {},
		func() { m.tree.NoteLocked(n); w.looked.Store(true) },
		func() { m.tree.NotePinned(n) },
	}
	reached := func() { // in the goroutine that hears of every mount's errands, which must not wait for this one's lock
		w.opened.Store(true)
		step := steps[0]
		steps = steps[1:]
		noting.Go(func() { m.locked(step) })
	}
	var quiet bool
	scout.Reach(m.device, at, func(at *scout.Place) bool {
		quiet = m.host.Watchers.Follow(errand, at, path, reached)
		return quiet || w.opened.Load()
	})
	noting.Wait()
	m.locked(func() { m.tree.EndWatch(n, quiet) })
}

func (m *FS) awaitWatches(ready func(*watch) bool) {
	late := time.Now().Add(scout.Late)
	for _, w := range m.watches {
		m.await(func() bool { return ready(w) || time.Now().After(late) })
	}
}

// hearWatches ends a move, so that a program which waits for that finds a quiet database known as such.
func (m *FS) hearWatches() {
	m.awaitWatches(func(w *watch) bool { return w.looked.Load() })
	m.watches = nil
}

// seek is the Tree's Seek.
func (m *FS) seek(dir *local.Node, name string) (keep bool) {
	keep, ousted := m.tree.Seek(dir, name)
	for _, n := range ousted {
		_ = m.device.ForgetAttributes(n.ID) // it fails if the kernel has none
	}
	return keep
}

// IsLocked implements local.Kernel.
func (m *FS) IsLocked(database *local.Node) (locked bool) {
	ctx, cancel := context.WithTimeout(context.Background(), scout.Late)
	defer cancel()
	at, path := m.guide.at, database.Path()
	m.unlocked(func() {
		locked = scout.Reach(m.device, at, func(at *scout.Place) bool { return m.host.Watchers.Run(ctx, scout.Locked, at, path) })
	})
	return locked
}

// amendRead follows the read of one of a replaced database's files.
func (m *FS) amendRead(n *local.Node, in *fuse.ReadIn, buf, read []byte, err error) ([]byte, error) {
	const storeWait = 5 * time.Millisecond
	switch {
	case n.Condemned() && in.Offset == 0 && err == nil:
		sqlite.Condemn(0, read)
		// The page may be for a writer that is ending a commit. That stores a sound header, with which connections would go on from their caches.
		time.AfterFunc(storeWait, func() { m.device.Guarded(func() { m.device.ForgetRange(n.ID, 0, 1) }) })
	case n.Unreadable():
		// With mmap_size an error would be a SIGBUS. So a statement that is under way may end on what it began with. The next fails.
		var faults bool
		m.unlocked(func() { faults = kernel.InFault(in.Pid) })
		if faults {
			return m.tree.ReadOld(n, buf, int64(in.Offset))
		}
	}
	return read, err
}
