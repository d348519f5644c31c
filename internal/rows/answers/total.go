package answers

// Counts, and sums of exact numbers, have one right value whatever the order of the rows. So a walk can work them out.
// It declines a number that does not fit in 64 bits, and PostgreSQL then answers.

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// A Total is a result that comes from all the rows of a Walk. Rows in which any of its cells is NULL are left out.
type Total struct {
	Of   []Cell
	Sums bool // the products of those cells; if not, it counts
}

// emitTotals is emit for a Walk that has Totals.
func (w *walker) emitTotals(to Sink, formats Formats, style Style) bool {
	w.cells = w.cells[:0]
	for i, total := range w.Totals {
		value, ok := w.add(total)
		if value != nil && formats.binary(i) {
			value, ok = w.Senders[i](nil, value, style)
		}
		if !ok {
			return false
		}
		w.cells = append(w.cells, value)
	}
	to.Row(w.cells)
	return true
}

// add returns a total as PostgreSQL prints it. A sum of no rows is NULL.
func (w *walker) add(total Total) (text []byte, ok bool) {
	var sum decimal
	some := !total.Sums
rows:
	for found := range slices.Chunk(w.found, len(w.Steps)) {
		term := decimal{digits: 1}
		for _, c := range total.Of {
			value, known := found[c.Step].cell(c.Column)
			switch {
			case !known:
				return nil, false
			case value == nil:
				continue rows
			case total.Sums:
				term = term.times(parseDecimal(value))
			}
		}
		sum, some = sum.plus(term), true
	}
	if sum.lost || !some {
		return nil, !sum.lost
	}
	return sum.text(), true
}

// A decimal has scale digits after its point, by the rules of numeric: a sum has the larger scale, and a product both.
type decimal struct {
	digits int64
	scale  int
	lost   bool // it, or something that it came from, is no number or is too large
}

func parseDecimal(text []byte) decimal {
	var room [24]byte
	whole, fraction, _ := bytes.Cut(text, []byte("."))
	digits, err := strconv.ParseInt(string(append(append(room[:0], whole...), fraction...)), 10, 64)
	return decimal{digits, len(fraction), err != nil}
}

func magnitude(n int64) uint64 {
	if n < 0 {
		return -uint64(n)
	}
	return uint64(n)
}

func (d decimal) times(e decimal) decimal {
	high, low := bits.Mul64(magnitude(d.digits), magnitude(e.digits))
	return decimal{d.digits * e.digits, d.scale + e.scale, d.lost || e.lost || high > 0 || low > math.MaxInt64}
}

func (d decimal) scaled(to int) decimal {
	for d.scale < to {
		d = d.times(decimal{digits: 10, scale: 1})
	}
	return d
}

func (d decimal) plus(e decimal) decimal {
	d, e = d.scaled(e.scale), e.scaled(d.scale)
	const mostScale = 1000 // far below that at which PostgreSQL rounds a product
	sum := d.digits + e.digits
	return decimal{sum, d.scale, d.lost || e.lost || (sum < d.digits) != (e.digits < 0) || d.scale > mostScale}
}

func (d decimal) compare(e decimal) (order int, ok bool) {
	d, e = d.scaled(e.scale), e.scaled(d.scale)
	return cmp.Compare(d.digits, e.digits), !d.lost && !e.lost
}

func (d decimal) text() []byte {
	text := strconv.AppendUint(nil, magnitude(d.digits), 10)
	if d.scale > 0 {
		text = append(bytes.Repeat([]byte("0"), max(0, d.scale+1-len(text))), text...)
		text = slices.Insert(text, len(text)-d.scale, '.')
	}
	if d.digits < 0 {
		text = slices.Insert(text, 0, '-')
	}
	return text
}
