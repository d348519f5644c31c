package sharedfs

import (
	"bytes"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The kernel writes a mapping's page whole, up to the size that it knows by then, however little was stored. So a page must not lack
// the mount's own writes. And past the size that the kernel knew it is padded with zeros, which must not replace what another client has added.

var pageSize = int64(os.Getpagesize())

// pageContents is what the mount knows of the bytes in a file's pages.
type pageContents struct {
	padding map[int64]int64 // where it begins in the file, by its page's offset
	reached int64           // a size that the kernel's own requests have implied, since the last truncation
	// waiting is a write that the kernel has put in its pages, and that is not in the draft yet. It allows a file one at a time.
	waiting []filewire.Write
}

// fillPages completes a read for the page cache, which found so many of buf's bytes in the file. A waiting write's pages
// may have been dropped, and the kernel does not put its bytes in again.
func (n *node) fillPages(off int64, buf []byte, found int64) []byte {
	c, end := &n.contents, off+int64(len(buf))
	for _, write := range c.waiting {
		if from, to := max(write.Offset, off), min(write.Offset+int64(len(write.Data)), end); from < to {
			copy(buf[from-off:], write.Data[from-write.Offset:])
			found = max(found, to-off)
		}
	}
	n.notePadding(off, end, off+found)
	return buf[:found]
}

// notePadding is for pages that the kernel is given, whose bytes stop at size.
func (n *node) notePadding(off, end, size int64) {
	c := &n.contents
	size = min(size, max(int64(n.told[0]), c.reached))
	for page := off; page < end; page += pageSize {
		if page+pageSize <= size {
			delete(c.padding, page)
			continue
		}
		if c.padding == nil {
			c.padding = map[int64]int64{}
		}
		c.padding[page] = max(size, page)
	}
}

// receive notes a request as it arrives, and returns its parts and what to call once they are written.
func (c *pageContents) receive(in *fuse.WriteIn, data [][]byte) (parts []filewire.Write, written func()) {
	off := int64(in.Offset)
	end := off
	if in.WriteFlags&fuse.WRITE_CACHE != 0 && len(data) > 1 { // for unpadded
		data = [][]byte{slices.Concat(data...)}
	}
	for _, part := range data {
		parts = append(parts, filewire.Write{Offset: end, Data: part})
		end += int64(len(part))
	}
	c.reached = max(c.reached, end)
	if in.WriteFlags&(fuse.WRITE_CACHE|fuse.WRITE_LOCKOWNER) != 0 { // from a mapping, or past the page cache
		return parts, func() {}
	}
	for page := off - off%pageSize; page < end; page += pageSize {
		if begins, padded := c.padding[page]; padded {
			c.padding[page] = max(begins, end)
		}
	}
	c.waiting = parts
	return parts, func() { c.waiting = nil }
}

// unpadded returns the parts of a mapping's pages that are not padding. A store into the padding shortens it.
func (c *pageContents) unpadded(pages filewire.Write) (parts []filewire.Write) {
	off, data := pages.Offset, pages.Data
	from, end := off, off+int64(len(data))
	keepUpTo := func(to int64) {
		if to > from {
			parts = append(parts, filewire.Write{Offset: from, Data: data[from-off : to-off]})
		}
	}
	for page := off; page < end; page += pageSize {
		if begins, padded := c.padding[page]; padded {
			next := min(page+pageSize, end)
			if next < page+pageSize { // that is the kernel's size, whatever it has been told, unless a write is about to raise it
				begins = min(begins, max(next, c.reached))
			}
			c.padding[page] = max(begins, page+int64(len(bytes.TrimRight(data[page-off:next-off], "\x00"))))
			keepUpTo(min(c.padding[page], next))
			from = next
		}
	}
	keepUpTo(end)
	return parts
}
