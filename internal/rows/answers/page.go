package answers

// A busy door finds nothing in the processor's caches, so a probe costs the lines of memory that it touches. A page therefore
// starts with a directory, and a probe for one key touches that and its own row, and not the fifteen rows around it.

import "encoding/binary"

// A spot is the low bits of a value, which tell it from the others of its page.
type spot uint8

const (
	spotBits   = pageBits
	entryBytes = 4
)

// A page never changes. It has the number of its rows, then for each the offset of its end above its spot, and then the rows. An empty one is nil.
type page []byte

// spotOf is zero in a column whose pages have one value.
func (c *tableCopy) spotOf(column place, number int64) spot {
	return spot(number & (1<<c.shift(column) - 1))
}

func (c *tableCopy) newPage(column place, list rows) page {
	count, size := 0, 0
	for rest := list; len(rest) > 0; count++ {
		var r row
		r, rest = rest.next()
		size += len(r)
	}
	if count == 0 {
		return nil
	}
	p := make(page, entryBytes*(1+count), entryBytes*(1+count)+size)
	binary.LittleEndian.PutUint32(p, uint32(count))
	for i := 1; i <= count; i++ {
		var r row
		r, list = list.next()
		p = append(p, r...)
		n, _ := r.number(c.table, int(column))
		binary.LittleEndian.PutUint32(p[entryBytes*i:], uint32(len(p))<<spotBits|uint32(c.spotOf(column, n)))
	}
	return p
}

// within yields the rows whose spots lie from low to high.
func (p page) within(low, high spot, yield func(row, spot)) {
	if p == nil {
		return
	}
	start := entryBytes * (1 + binary.LittleEndian.Uint32(p))
	for entries := p[entryBytes:start]; len(entries) > 0; entries = entries[entryBytes:] {
		entry := binary.LittleEndian.Uint32(entries)
		end, at := entry>>spotBits, spot(entry&(1<<spotBits-1))
		if low <= at && at <= high {
			yield(row(p[start:end:end]), at)
		}
		start = end
	}
}
