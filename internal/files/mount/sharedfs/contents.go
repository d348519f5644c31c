package sharedfs

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The kernel writes a mapping's page whole, up to the size that it knows by then, however little was stored. At the end of a file, the
// page may differ from the file where nothing was stored: it has zeros where another client has appended, it has the mount's own
// appends where the kernel took the end to be, and it may lack one of those. So the mount keeps track of what such a page
// holds, and takes for stored only what differs from that. See journal/bugs/a-mapping-of-the-last-page-zeroes-appends.md.

// maxEndPages is how many of a file's last pages are tracked. The kernel drops them all whenever it learns that another client has added to the file.
const maxEndPages = 8

// pageContents is what the mount knows of the bytes in a file's pages.
type pageContents struct {
	ends    []endPage // by offset
	reached int64     // a size that the kernel's own requests have implied, since the file last shrank
	// waiting is a write that the kernel has put in its pages, and that is not in the draft yet. It allows a file one at a time.
	waiting   []filewire.Write
	appending bool // that write is, and so may land elsewhere
	// passed is a write that has gone past the page cache and is in the draft, until the pages that may lack it are gone.
	passed []filewire.Write
}

// noteEnds is for a change to them. Only a file with a writer can have dirty pages, so the journal has no other's.
func (m *FS) noteEnds(n *node) {
	if n.writers > 0 && len(n.contents.ends) > 0 {
		m.note(n)
	}
}

// fillPages completes a thread's read for the page cache, which found so many of buf's bytes in the file. A waiting write's pages
// may have been dropped, and the kernel does not put its bytes in again.
func (m *FS) fillPages(n *node, thread uint32, off int64, buf []byte, found int64) []byte {
	c, end := &n.contents, off+int64(len(buf))
	for _, write := range c.waiting {
		found = max(found, write.CopyTo(buf, off))
	}
	known := min(off+found, max(int64(n.told[0]), c.reached))
	settled := min(known, n.appendsFrom())
	m.noteEnds(n)
	c.ends = slices.DeleteFunc(c.ends, func(p endPage) bool { return p.offset >= off && (p.offset < end || off+found < end) })
	const near = maxEndPages / 2
	for at := max(found/pageSize-near, 0) * pageSize; off+at < end && at/pageSize < found/pageSize+near; at += pageSize {
		if off+at+pageSize > settled {
			p := newEndPage(off+at, buf[min(at, found):min(at+pageSize, found)], settled, known)
			p.fresh, p.reader = n.writers > 0 && c.waiting == nil, thread
			c.ends = append(c.ends, p)
		}
	}
	slices.SortFunc(c.ends, func(a, b endPage) int { return cmp.Compare(a.offset, b.offset) })
	c.ends = slices.Delete(c.ends, 0, max(len(c.ends)-maxEndPages, 0))
	m.noteEnds(n)
	return buf[:found]
}

// appendsFrom is where the bytes begin that have been appended and not committed. Another client's may yet come before them.
func (n *node) appendsFrom() int64 {
	from := int64(filewire.MaxSize)
	if n.draft != nil && n.draft.edit.Append {
		_, from = n.draft.kept(n.file)
	}
	if c := &n.contents; c.waiting != nil && c.appending {
		from = min(from, c.waiting[0].Offset)
	}
	return from
}

// receive notes a request as it arrives. It returns the parts that belong in the file, and what to call before the reply.
func (m *FS) receive(n *node, in *fuse.WriteIn, data [][]byte) (parts []filewire.Write, written func()) {
	c, end := &n.contents, int64(in.Offset)
	if in.WriteFlags&fuse.WRITE_CACHE != 0 && len(data) != 1 { // for stores
		data = [][]byte{slices.Concat(data...)}
	}
	for _, part := range data {
		parts = append(parts, filewire.Write{Offset: end, Data: part})
		end += int64(len(part))
	}
	c.reached = max(c.reached, end)
	m.noteEnds(n)
	switch {
	case in.WriteFlags&fuse.WRITE_CACHE != 0:
		for _, part := range c.passed {
			part.CopyTo(parts[0].Data, parts[0].Offset)
		}
		return c.stores(parts[0]), func() {}
	case in.WriteFlags&fuse.WRITE_LOCKOWNER != 0: // past the page cache
		return parts, func() {}
	}
	c.waiting, c.appending = parts, in.Flags&syscall.O_APPEND != 0
	var doubtful []int64
	for i := range c.ends {
		p := &c.ends[i]
		if c.appending {
			p.unsettle(int64(in.Offset))
		}
		if doubt := p.mayLack(in.Pid, end); p.put(parts, doubt) && doubt {
			doubtful = append(doubtful, p.offset)
		}
		p.fresh = false
	}
	return parts, func() {
		c.waiting = nil
		// In such a page, zeros that a program stored over the write could not be told from the lack of it.
		for _, page := range doubtful {
			m.Unlocked(func() { m.device.StartForgetting(n.id, page, pageSize) })
		}
	}
}

// dropPassed follows a write past the page cache, if the file may be mapped through another descriptor. The kernel dropped the
// write's pages before it sent that, but a fault may have come in between, and a store to such a page would undo the write.
func (m *FS) dropPassed(n *node, parts []filewire.Write) {
	if n.readable && n.writers > 1 {
		n.contents.passed = parts
		m.dropPages(n)
		n.contents.passed = nil
	}
}

// stores returns the parts of a mapping's pages that a program may have stored.
func (c *pageContents) stores(pages filewire.Write) (parts []filewire.Write) {
	off, end := pages.Offset, pages.Offset+int64(len(pages.Data))
	keep := func(from, to int64) {
		if last := len(parts) - 1; last >= 0 && parts[last].Offset+int64(len(parts[last].Data)) == from {
			from, parts = parts[last].Offset, parts[:last]
		}
		if from < to {
			parts = append(parts, filewire.Write{Offset: from, Data: pages.Data[from-off : to-off]})
		}
	}
	next := off
	for i := range c.ends {
		p := &c.ends[i]
		if p.offset < off || p.offset >= end {
			continue
		}
		keep(next, p.offset)
		next = min(p.offset+pageSize, end)
		for _, run := range p.changes(pages.Data[p.offset-off : next-off]) {
			keep(run.Offset, run.Offset+run.Length)
		}
		if next < p.offset+pageSize { // that is the kernel's size, whatever it has been told, unless a write is about to raise it
			p.doubtFrom(c.reached)
		}
	}
	keep(next, end)
	return parts
}

// noteHole is for a range that the kernel is about to clear in its pages.
func (c *pageContents) noteHole(off, length int64) {
	for i := range c.ends {
		if p := &c.ends[i]; p.cells != nil {
			clear(p.cells[p.index(off):p.index(off+length)])
		}
	}
}

// shed frees what only an open file needs.
func (c *pageContents) shed() {
	for i, p := range c.ends {
		c.ends[i] = endPage{offset: p.offset, settled: p.sure, sure: p.sure}
	}
}
