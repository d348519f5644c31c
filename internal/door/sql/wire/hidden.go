package wire

import "encoding/binary"

// Param returns the value of $n, which is nil if it is NULL or missing, and whether it is in binary.
func (v Values) Param(n int) (value []byte, inBinary bool) {
	fields, formats, count := v.parameters()
	if n > count {
		return nil, false
	}
	fields.skipValues(n - 1)
	if len(formats) >= 2*n { // a single format stands for all
		formats = formats[2*n-2:]
	}
	return fields.Value(), len(formats) > 0 && formats[1] != 0
}

// WithResults returns v for a statement that has some more results, whose format does not matter.
func (v Values) WithResults(more int) Values {
	fields, _, count := v.parameters()
	fields.skipValues(count)
	at := len(v) - len(fields.Rest)
	formats := fields.Int16()
	if more == 0 || formats <= 1 {
		return v
	}
	longer := append(append(make(Values, 0, len(v)+2*more), v...), make([]byte, 2*more)...)
	binary.BigEndian.PutUint16(longer[at:], uint16(formats+more))
	return longer
}

// CutRow takes the last values off the body of a DataRow, which it overwrites, and appends them to hidden.
func CutRow(body []byte, last int, hidden [][]byte) ([]byte, [][]byte) {
	fields := Fields{Rest: body}
	kept := fields.Int16() - last
	fields.skipValues(kept)
	end := len(body) - len(fields.Rest)
	for range last {
		hidden = append(hidden, fields.Value())
	}
	binary.BigEndian.PutUint16(body, uint16(kept))
	return body[:end], hidden
}

// CutDescription takes the last columns off the body of a RowDescription, which it overwrites.
func CutDescription(body []byte, last int) []byte {
	fields := Fields{Rest: body}
	kept := fields.Int16() - last
	for range kept {
		fields.String()
		fields.Bytes(18)
	}
	binary.BigEndian.PutUint16(body, uint16(kept))
	return body[:len(body)-len(fields.Rest)]
}
