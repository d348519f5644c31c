package sharedfs

import (
	"errors"
	"slices"

	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The kernel clears a page past the file's size, as it knows that, and the file may have grown. Those zeros are no stores.
//
//   - It does so before it sends the page. The request then ends at that size, unless the kernel has learned another meanwhile.
//   - A thread that is told a new size does so, however long it has stalled since.
//
// A thread that has learned a size goes on to drop the file's pages, and so cannot return before a dirty one has been answered.

// telling is a thread that may be changing the kernel's size of a file, from or to this one.
type telling struct {
	thread uint32
	size   int64
}

// maxSizes bounds the guesses at the kernel's size, of which there is one again after each of a scout's visits. MaxTellings bounds
// the threads that have not been heard from since. The oldest go first.
const maxSizes, maxTellings = 16, 256

func latest[T any](list []T, most int) []T { return slices.Delete(list, 0, max(len(list)-most, 0)) }

// noteTold is for a reply that gives a thread a file's size. The kernel may ignore it.
func (m *FS) noteTold(n *node, thread uint32, size int64) {
	m.noteReturned(n, thread)
	c := n.mapping
	if c == nil || len(c.sizes) == 1 && c.sizes[0] == size {
		return
	}
	if n.waiting != nil && n.sized == n.version { // the size lacks only that write, during which the kernel takes in none
		return
	}
	c.sizes = latest(append(slices.DeleteFunc(c.sizes, func(s int64) bool { return s == size }), size), maxSizes)
	c.appendAt = min(c.appendAt, size)
	for _, size := range c.sizes {
		if t := (telling{thread, size}); size%pageSize != 0 && !slices.Contains(c.tellings, t) {
			c.tellings = latest(append(c.tellings, t), maxTellings)
		}
	}
	m.note(n)
}

// noteReturned is for a thread that has finished with all that it was told.
func (m *FS) noteReturned(n *node, thread uint32) {
	if c := n.mapping; c != nil && len(c.tellings) > 0 && thread != 0 {
		c.tellings = slices.DeleteFunc(c.tellings, func(t telling) bool { return t.thread == thread })
		m.note(n)
	}
}

// noteSize is for a size that the kernel is sure to have.
func (m *FS) noteSize(n *node, size int64) {
	if c := n.mapping; c != nil {
		c.sizes, c.appendAt = []int64{size}, min(c.appendAt, size)
		m.note(n)
	}
}

// noteReach is for a call that has the file locked, and after which the kernel takes it to reach the end of a range.
func (m *FS) noteReach(n *node, from, to int64) {
	if c := n.mapping; c != nil {
		if size := slices.Max(c.sizes); pageOf(size) < pageOf(from) { // the call does not wait for that page to be sent
			m.doubtTail(n, size)
		}
		for i := range c.sizes {
			c.sizes[i] = max(c.sizes[i], to)
		}
		c.sizes = slices.Compact(c.sizes)
	}
	m.noteLocked(n)
}

func blank(w filewire.Write) bool {
	return !slices.ContainsFunc(w.Data, func(b byte) bool { return b != 0 })
}

// doubtTail is for a page that the kernel may have cleared past a size, and would keep.
func (m *FS) doubtTail(n *node, size int64) {
	page := pageOf(size)
	if page == size {
		return
	}
	if tail := n.mapping.twins.of(page).Between(size, page+pageSize); !blank(tail) {
		tail.Data = make([]byte, len(tail.Data))
		dropped := m.doubtPage(n, tail)
		go m.inBackground(func() {
			m.dropRange(n, page, page+pageSize)
			dropped()
		})
	}
}

var errUnclear = errors.New("zeros in a mapping, over bytes that another client had appended, could not be told from the kernel's own; store them again")

// omitCleared leaves out of some pages' stores the zeros that a telling accounts for.
func (m *FS) omitCleared(n *node, stores []filewire.Write) {
	c := n.mapping
	for _, t := range slices.Clone(c.tellings) {
		i := slices.IndexFunc(stores, func(page filewire.Write) bool { return page.Offset == pageOf(t.size) })
		if i < 0 {
			continue
		}
		tail := stores[i].Between(t.size, stores[i].End())
		if !blank(tail) || tighten(tail).Data == nil || !slices.Contains(c.tellings, t) {
			continue
		}
		var dropping, known bool
		m.Unlocked(func() { dropping, known = kernel.DropsPages(t.thread) })
		switch {
		case !slices.Contains(c.tellings, t):
		case !known:
			c.tellings = slices.DeleteFunc(c.tellings, func(other telling) bool {
				return other.thread == t.thread && pageOf(other.size) == pageOf(t.size) && other.size >= t.size
			})
			stores[i].Omit(tail)
			m.refuseStores(n, errUnclear)
			go m.inBackground(func() { m.dropRange(n, tail.Offset, tail.End()) })
		case dropping:
			stores[i].Omit(tail)
		default:
			m.noteReturned(n, t.thread)
		}
	}
}
