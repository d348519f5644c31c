package wire

import (
	"bytes"
	"slices"
)

// Values is the tail of a Bind, after its two names: the parameters' formats,
// the parameters, and the results' formats. It may be malformed, which is for PostgreSQL to say.
type Values []byte

// TextOnly has no parameters, and asks for results in text.
var TextOnly = make(Values, 6)

// parameters returns the formats and the number of the parameters, and leaves fields at the first.
func (v Values) parameters() (fields Fields, formats []byte, count int) {
	fields.Rest = v
	formats = fields.Bytes(2 * fields.Int16())
	count = fields.Int16()
	return fields, formats, count
}

func (f *Fields) skipValues(n int) {
	for range n {
		f.Value()
	}
}

// Count is the number of parameters.
func (v Values) Count() int {
	_, _, count := v.parameters()
	return count
}

// IsNull reports whether parameter $n has no value.
func (v Values) IsNull(n int) bool {
	fields, _, count := v.parameters()
	if n > count {
		return true
	}
	fields.skipValues(n - 1)
	return fields.Int32() < 0
}

// Any reports whether a parameter passes a test.
func (v Values) Any(test func(string) bool) bool {
	fields, _, count := v.parameters()
	for range count {
		if test(string(fields.Value())) {
			return true
		}
	}
	return false
}

// WantsBinary reports whether a result, counted from zero, is asked for in binary.
func (v Values) WantsBinary(column int) bool {
	fields, _, count := v.parameters()
	fields.skipValues(count)
	if fields.Int16() > 1 { // a single format stands for all
		fields.Bytes(2 * column)
	}
	return fields.Int16() != 0
}

// ResultFormats returns the formats that are asked for, and whether the values are well formed for so many results.
func (v Values) ResultFormats(results int) (wanted []byte, ok bool) {
	fields, formats, count := v.parameters()
	fields.skipValues(count)
	wanted = fields.Bytes(2 * fields.Int16())
	return wanted, fields.Done() && areFormats(formats, count) && areFormats(wanted, results)
}

func areFormats(formats []byte, values int) bool {
	for format := range slices.Chunk(formats, 2) {
		if format[0] != 0 || format[1] > 1 {
			return false
		}
	}
	return len(formats) <= 2 || len(formats) == 2*values
}

// Values appends the tail of a Bind, with args as further parameters in text.
func (b Builder) Values(v Values, args []string) Builder {
	if len(args) == 0 {
		return b.Bytes(v)
	}
	fields, formats, count := v.parameters()
	given := fields.Rest
	fields.skipValues(count)
	if len(formats) == 2 {
		formats = bytes.Repeat(formats, count)
	}
	if len(formats) == 0 {
		b.Int16(0)
	} else {
		b.Int16(len(formats)/2 + len(args)).Bytes(formats)
		for range args {
			b.Int16(0)
		}
	}
	b.Int16(count + len(args)).Bytes(given[:len(given)-len(fields.Rest)])
	for _, arg := range args {
		b.Value(arg)
	}
	return b.Bytes(fields.Rest)
}
