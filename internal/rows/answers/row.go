package answers

import "encoding/binary"

// A row is the values of a table's Held columns as PostgreSQL has printed them, in one piece of memory that
// never changes. The key comes first. A nil row is none, and all its cells are NULL.
type row []byte

// A cell starts with one of these, or with firstLength plus the length of the text that follows.
const (
	nullCell = iota
	withheldCell
	firstLength
)

// appendRow encodes values. In a wide row, a nil may stand for a value that was too large to fetch.
func appendRow(to []byte, values [][]byte, wide bool) []byte {
	for _, value := range values {
		switch {
		case value != nil:
			to = append(binary.AppendUvarint(to, uint64(firstLength+len(value))), value...)
		case wide:
			to = append(to, withheldCell)
		default:
			to = append(to, nullCell)
		}
	}
	return to
}

// next splits off the first cell.
func (r row) next() (value []byte, known bool, rest row) {
	if r == nil {
		return nil, true, nil
	}
	code, n := binary.Uvarint(r)
	if code < firstLength {
		return nil, code == nullCell, r[n:]
	}
	end := n + int(code) - firstLength
	return r[n:end], true, r[end:]
}

// cell returns nil for NULL.
func (r row) cell(column int) (value []byte, known bool) {
	for range column + 1 {
		value, known, r = r.next()
	}
	return value, known
}

// key is equal for two rows of a table exactly if their keys are.
func (r row) key(table *Table) []byte {
	rest := r
	for range table.Key {
		_, _, rest = rest.next()
	}
	return r[:len(r)-len(rest)]
}

// number returns what stands for a watched column's value in marks, unless that is NULL.
func (r row) number(table *Table, column int) (int64, bool) {
	value, _ := r.cell(column)
	return table.Kinds[column].number(value, false)
}

// rows are several, each after its length.
type rows []byte

func (list rows) with(r row) rows { return append(binary.AppendUvarint(list, uint64(len(r))), r...) }

func (list rows) next() (row, rows) {
	size, n := binary.Uvarint(list)
	end := n + int(size)
	return row(list[n:end:end]), list[end:]
}

// A probe asks for the rows whose watched column has one value or, if it is an integer, one of a few adjacent values.
type probe struct {
	span
	text []byte // of the one value; nil for a range
}

func (p *probe) finds(table *Table, r row) bool {
	if p.text != nil {
		value, _ := r.cell(int(p.column))
		return value != nil && string(value) == string(p.text)
	}
	n, ok := r.number(table, int(p.column))
	return ok && p.low <= n && n <= p.high
}
