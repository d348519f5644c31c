package sharedfs

import (
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"github.com/tinedb/tine/internal/files/journal"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

var pageSize = int64(os.Getpagesize())

func pageOf(off int64) int64 { return off - off%pageSize }

// twins holds a file's twins by offset, and the journal has them too. See stores.go.
// A twin may outlive its page, since the kernel drops those unseen.
type twins map[int64][]byte

// leastTwins is what any file may keep, however much the process has.
const leastTwins = 8 << 20

var allTwins atomic.Int64

func (t twins) bytes() int64 { return int64(len(t)) * pageSize }

// of returns a page's twin, which has no bytes if there is none.
func (t twins) of(page int64) filewire.Write { return filewire.Write{Offset: page, Data: t[page]} }

// put copies bytes to the twins that they touch, and gives one to each page that they fill.
func (t twins) put(held filewire.Write) (touched bool) {
	for page := pageOf(held.Offset); page < held.End(); page += pageSize {
		part := held.Between(page, page+pageSize)
		if t[page] == nil && int64(len(part.Data)) == pageSize {
			t[page] = make([]byte, pageSize)
		}
		if twin := t[page]; twin != nil {
			part.CopyTo(twin, page)
			touched = true
		}
	}
	return touched
}

func (m *FS) countTwins(bytes int64) {
	m.twinBytes += bytes
	allTwins.Add(bytes)
}

// amendTwins notes bytes that the kernel has in those of its pages that have twins.
func (m *FS) amendTwins(n *node, held filewire.Write) {
	for page := pageOf(held.Offset); page < held.End(); page += pageSize {
		if t, part := n.mapping.twins, held.Between(page, page+pageSize); t[page] != nil {
			t.put(part)
			m.recordBytes(twinRecord, n, part)
		}
	}
}

// putTwins is amendTwins, and gives one to each page that the bytes fill.
func (m *FS) putTwins(n *node, held filewire.Write) {
	t, renewed := n.mapping.twins, n.mapping.renewed
	before := t.bytes()
	if t.put(held) {
		m.recordBytes(twinRecord, n, held)
	}
	for page := pageOf(held.Offset + pageSize - 1); page < pageOf(held.End()) && renewed != nil; page += pageSize {
		renewed[page] = true
	}
	m.countTwins(t.bytes() - before)
	if t.bytes() > max(before, leastTwins) && allTwins.Load() > m.host.TwinBytes {
		m.shedTwins(n)
	}
}

// dropTwins leaves a file with none, for a reason that a program is given if it has stored to one of their pages.
func (m *FS) dropTwins(n *node, why error) {
	m.keepTwins(n, nil)
	n.mapping.untwinned = why
	m.note(n)
}

// keepTwins frees all but those of some pages.
func (m *FS) keepTwins(n *node, pages []int64) {
	c := n.mapping
	if before := c.twins.bytes(); before > 0 {
		c.twins = c.twins.only(pages)
		m.countTwins(c.twins.bytes() - before)
		m.journal.Put(twinsLeftRecord, func(coder *journal.Coder) { codePages(coder, &n.id, &pages) })
	}
}

func codePages(c *journal.Coder, id *uint64, pages *[]int64) {
	journal.Ints(c, id)
	journal.List(c, pages, func(page *int64) { journal.Ints(c, page) })
}

func (t twins) only(pages []int64) twins {
	left := twins{}
	for _, page := range pages {
		if twin := t[page]; twin != nil {
			left[page] = twin
		}
	}
	return left
}

// shedTwins has the kernel drop the pages of a file, or of any that has more twins, and then frees those.
func (m *FS) shedTwins(n *node) {
	for other := range m.opened {
		if other.mapping != nil && len(other.mapping.twins) > len(n.mapping.twins) {
			n = other
		}
	}
	c := n.mapping
	if c.renewed != nil {
		return
	}
	c.renewed = map[int64]bool{}
	go m.inBackground(func() {
		m.dropPages(n)
		m.Unlocked(m.device.AwaitQueued) // before Linux 6.16 a page can go while its copy is still on the way
		if c == n.mapping {
			m.keepTwins(n, slices.Collect(maps.Keys(c.renewed)))
		}
		maps.DeleteFunc(c.readers, func(page int64, _ uint32) bool { return !c.renewed[page] })
		c.renewed = nil
	})
}
