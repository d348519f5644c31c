package local

import (
	"slices"
	"sort"
)

// maxPiece bounds the bytes that one piece gains by appends, each of which may copy it.
const maxPiece = 1 << 20

// draft is a batch's changes to one file's contents. Once sealed it never changes.
type draft struct {
	keep   int64   // how much shows of what lies beneath
	size   int64   // of the file
	pieces []piece // in order, and apart
	bytes  int     // in them
	sealed bool
}

// piece is written bytes, or a hole if it has none.
type piece struct {
	off, end int64
	data     []byte
}

// after returns the place of the first piece that ends after off.
func (d *draft) after(off int64) int {
	return sort.Search(len(d.pieces), func(i int) bool { return d.pieces[i].end > off })
}

// part returns a piece's bytes in [from, to), which cannot grow into the rest.
func (p piece) part(from, to int64) piece {
	if p.data != nil {
		p.data = p.data[from-p.off : to-p.off : to-p.off]
	}
	return piece{from, to, p.data}
}

// replace puts pieces in place of whatever is in [off, end).
func (d *draft) replace(off, end int64, with ...piece) {
	first := d.after(off)
	last := first
	for ; last < len(d.pieces) && d.pieces[last].off < end; last++ {
		d.bytes -= len(d.pieces[last].data)
	}
	if first < last && d.pieces[first].off < off {
		with = slices.Insert(with, 0, d.pieces[first].part(d.pieces[first].off, off))
	}
	if first < last && d.pieces[last-1].end > end {
		with = append(with, d.pieces[last-1].part(end, d.pieces[last-1].end))
	}
	for _, p := range with {
		d.bytes += len(p.data)
	}
	d.pieces = slices.Replace(d.pieces, first, last, with...)
}

func (d *draft) write(off int64, data []byte) {
	end := off + int64(len(data))
	d.size = max(d.size, end)
	i := d.after(off)
	clearAhead := i == len(d.pieces) || d.pieces[i].off >= end
	switch {
	case len(data) == 0:
	case !clearAhead && d.pieces[i].data != nil && d.pieces[i].off <= off && end <= d.pieces[i].end:
		copy(d.pieces[i].data[off-d.pieces[i].off:], data)
	case clearAhead && i > 0 && d.pieces[i-1].end == off && d.pieces[i-1].data != nil && len(d.pieces[i-1].data)+len(data) <= maxPiece:
		d.pieces[i-1].data, d.pieces[i-1].end = append(d.pieces[i-1].data, data...), end
		d.bytes += len(data)
	default:
		d.replace(off, end, piece{off, end, slices.Clone(data)})
	}
}

func (d *draft) truncate(size int64) {
	if size < d.size {
		d.replace(size, d.size)
	}
	d.keep, d.size = min(d.keep, size), size
}

func (d *draft) punch(off, end int64) {
	end = min(end, d.size)
	if off < end {
		d.replace(off, end, piece{off: off, end: end})
	}
}

// overlay turns buf, which has what lies beneath from off on, into the draft's bytes.
func (d *draft) overlay(buf []byte, off int64) {
	end := off + int64(len(buf))
	clear(buf[min(max(d.keep, off), end)-off:])
	for _, p := range d.pieces[d.after(off):] {
		if p.off >= end {
			return
		}
		p = p.part(max(p.off, off), min(p.end, end))
		if p.data == nil {
			clear(buf[p.off-off : p.end-off])
		}
		copy(buf[p.off-off:], p.data)
	}
}
