package sharedfs

import (
	"bytes"
	"os"

	"github.com/tinedb/tine/internal/files/journal"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

var pageSize = int64(os.Getpagesize())

// maxRuns bounds the pieces that a page is written in, since each becomes an extent. Past that, what lies between them is written too.
const maxRuns = 64

// endPage is what the kernel holds in a page at the end of a file, if it holds that page at all.
type endPage struct {
	offset  int64
	settled int64  // so many bytes are the file's, in their place, and do no harm if they are written again
	sure    int64  // from here on, a zero that the kernel sends was not stored
	cells   []cell // for the whole page, though only those past settled count; nil stands for zeros

	fresh  bool   // it was read when a write may have been on its way, and none has arrived since
	reader uint32 // by this thread, or zero
}

// cell is one byte of a page.
type cell struct {
	value  byte
	orZero bool // it may have that instead
	unseen bool // it is settled, so its value was not kept
}

// newEndPage is for the bytes that a page is given. The file is settled up to one offset, and the kernel knows its size up to another.
func newEndPage(offset int64, given []byte, settled, known int64) endPage {
	p := endPage{offset: offset}
	filled := int64(len(bytes.TrimRight(given, "\x00"))) // a program may lengthen the file first, and then write there
	p.settled, p.sure = min(p.index(settled), filled), p.index(known)
	for i := p.settled; i < filled; i++ {
		*p.cell(i) = cell{value: given[i], orZero: i >= p.sure} // the kernel may clear what is past its size
	}
	return p
}

// index is the place in the page that is nearest to an offset in the file.
func (p *endPage) index(off int64) int64 { return min(max(off-p.offset, 0), pageSize) }

func (p *endPage) cell(i int64) *cell {
	if p.cells == nil {
		p.cells = make([]cell, pageSize)
	}
	return &p.cells[i]
}

// mayLack reports whether the page may have been read after a thread's write, which ends there, was copied to the page that it replaced.
// The kernel unlocks that before it sends the write. The thread itself reads in between only to page in the write's next page.
func (p *endPage) mayLack(thread uint32, end int64) bool {
	return p.fresh && (p.reader != thread || thread == 0 || end > p.offset+pageSize)
}

// unsettle is for an append that the kernel has put at this offset. It may have learned of another client's since it chose that.
func (p *endPage) unsettle(off int64) {
	for ; p.settled > p.index(off); p.settled-- {
		*p.cell(p.settled - 1) = cell{unseen: true}
	}
}

// put notes a write through the page cache, and reports whether any of it falls in the page, past what is settled.
func (p *endPage) put(parts []filewire.Write, doubtful bool) (falls bool) {
	for _, part := range parts {
		from, to := max(p.index(part.Offset), p.settled), p.index(part.Offset+int64(len(part.Data)))
		for i := from; i < to; i++ {
			*p.cell(i) = cell{value: part.Data[p.offset+i-part.Offset], orZero: doubtful}
		}
		falls = falls || from < to
		if from < to && !doubtful {
			p.sure = max(p.sure, to)
		}
	}
	return falls
}

// changes takes in the page as the kernel has sent it, and returns the ranges of the file to write it to.
func (p *endPage) changes(sent []byte) []filewire.Range {
	runs := []filewire.Range{{Offset: p.offset, Length: min(p.settled, int64(len(sent)))}}
	for i := p.settled; i < int64(len(sent)); i++ {
		was := *p.cell(i)
		p.cells[i] = cell{value: sent[i]}
		if !was.unseen && sent[i] == was.value || was.orZero && sent[i] == 0 {
			continue
		}
		p.sure = max(p.sure, i+1)
		if last := &runs[len(runs)-1]; last.Offset+last.Length == p.offset+i || len(runs) == maxRuns {
			last.Length = p.offset + i + 1 - last.Offset
		} else {
			runs = append(runs, filewire.Range{Offset: p.offset + i, Length: 1})
		}
	}
	return runs
}

// doubtFrom notes that the kernel's size is no more than this, so that it may have cleared the rest.
func (p *endPage) doubtFrom(size int64) {
	from := p.index(size)
	for i := from; i < int64(len(p.cells)); i++ {
		p.cells[i].orZero = true
	}
	p.settled, p.sure = min(p.settled, from), min(p.sure, from)
}

// code leaves out the cells. A process that takes over needs the rest only for the pages that are dirty then, since it drops them all.
func (p *endPage) code(c *journal.Coder) {
	journal.Ints(c, &p.offset, &p.sure)
	if c.Reads {
		p.settled, p.fresh = p.sure, true
	}
}
