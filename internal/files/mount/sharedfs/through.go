package sharedfs

import (
	"slices"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A write through the page cache is copied to its pages, and only then sent. In between they are unlocked, so one may be sent
// as dirty with the write in it, or be dropped and read again without. The kernel allows a file one write at a time.

// writeThrough notes such a write as it arrives. It returns what to call once that is in the draft, or has failed.
func (m *FS) writeThrough(n *node, thread uint32, write filewire.Write, appending bool) (written func()) {
	n.own().waiting = &write
	c := n.mapping
	if c == nil {
		return func() { n.own().waiting = nil }
	}
	m.omitEarly(n, write)
	var doubtful []int64
	var dropped []func()
	sure := write.Offset
	for page := pageOf(write.Offset); page < write.End(); page += pageSize {
		if c.mayLack(page, thread, write.End()) {
			m.putTwins(n, write.Between(sure, page))
			sure = page + pageSize
			doubtful, dropped = append(doubtful, page), append(dropped, m.doubtPage(n, write.Between(page, sure)))
		}
	}
	m.putTwins(n, write.Between(sure, write.End()))
	c.readers = map[int64]uint32{}
	return func() {
		n.own().waiting = nil
		// Once the call has returned, a program may store the old bytes again, which could not be told from the lack of the new.
		// But the call may have a page locked, and a dirty page waits for an append to end.
		for last := len(doubtful) - 1; last >= 0 && (appending || mayLock(write, doubtful[last])); last-- {
			gone := dropped[last]
			m.Unlocked(func() { m.device.StartForgetting(n.id, doubtful[last], pageSize, func() { m.inBackground(gone) }) })
			doubtful, dropped = doubtful[:last], dropped[:last]
		}
		if len(doubtful) > 0 {
			m.dropRange(n, doubtful[0], doubtful[len(doubtful)-1]+pageSize)
		}
		for _, gone := range dropped {
			gone()
		}
	}
}

// mayLock reports whether a write may keep a page locked until it is answered. It ends with the first that it has neither filled nor found.
func mayLock(write filewire.Write, page int64) bool {
	return page+pageSize >= write.End() && int64(len(write.Between(page, write.End()).Data)) < pageSize
}

// mayLack reports whether a page may have been read after a thread's write, which ends there, was copied to the one that it replaced.
// The thread itself reads in between only to page in what it writes to a later page.
func (c *mapping) mayLack(page int64, thread uint32, end int64) bool {
	reader, read := c.readers[page]
	return c.readers == nil || read && (reader != thread || thread == 0 || end > page+pageSize)
}

// omitEarly takes back the stores that were only a write's bytes, ahead of its request. If the write is an append, they may lie on
// another client's, since the kernel can learn of those after it has chosen its place. Until now their draft was exposed.
func (m *FS) omitEarly(n *node, write filewire.Write) {
	for _, stores := range n.mapping.sent {
		omit(stores, write)
	}
	if d := n.draft; d != nil && d.exposed && !n.busy {
		m.recordBytes(omitRecord, n, write)
		omit(d.edit.Writes, write)
	}
}

func omit(writes []filewire.Write, other filewire.Write) {
	for i := range writes {
		writes[i].Omit(other)
	}
}

// noteLocked is for a request whose caller has the file locked in the kernel, so that no other's write is on its way.
func (m *FS) noteLocked(n *node) {
	if c := n.mapping; c != nil {
		c.appendAt = slices.Min(c.sizes)
	}
	if n.draft != nil {
		n.draft.exposed = false
	}
	m.note(n)
}

// dropPassed follows a change that has gone past the page cache. The kernel drops its pages first, but a fault may
// have come in between, and in such a page a store of the old bytes would go unnoticed.
func (m *FS) dropPassed(n *node, from, to int64) {
	if n.mapping != nil && len(n.mapping.twins) > 0 && from < to {
		m.dropRange(n, from, to)
	}
}

func (m *FS) dropRange(n *node, from, to int64) {
	m.Unlocked(func() { m.device.ForgetRange(n.id, from, to-from) })
}
