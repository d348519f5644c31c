package wire

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Raw queues bytes that are already framed.
func (c *Conn) Raw(p []byte) { c.out = append(c.buffer(), p...) }

func (c *Conn) buffer() []byte {
	if c.out == nil {
		return borrow()
	}
	return c.out
}

// Put queues a message with the given body.
func (c *Conn) Put(kind byte, body []byte) { c.out = Append(c.buffer(), kind, body) }

// Append frames a message at the end of dst.
func Append(dst []byte, kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, kind), uint32(4+len(body))), body...)
}

// Messages yields the type and body of each message that Append has framed.
func Messages(framed []byte) iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		for len(framed) > 0 {
			end := 1 + int(binary.BigEndian.Uint32(framed[1:]))
			if !yield(framed[0], framed[HeaderSize:end:end]) {
				return
			}
			framed = framed[end:]
		}
	}
}

// Send queues a message that the door composed, and that is therefore encodable.
func (c *Conn) Send(m pgproto3.Message) {
	out, err := m.Encode(c.buffer())
	if err != nil {
		panic(err)
	}
	c.out = out
}

// Builder appends the fields of one message to a Conn's queue.
type Builder struct {
	conn  *Conn
	start int
}

// Begin starts a message, which End must finish.
func (c *Conn) Begin(kind byte) Builder {
	c.out = append(c.buffer(), kind, 0, 0, 0, 0)
	return Builder{c, len(c.out) - 4}
}

// Byte appends one byte.
func (b Builder) Byte(v byte) Builder {
	b.conn.out = append(b.conn.out, v)
	return b
}

// Bytes appends p as it is.
func (b Builder) Bytes(p []byte) Builder {
	b.conn.out = append(b.conn.out, p...)
	return b
}

// String appends s and a terminating zero.
func (b Builder) String(s string) Builder {
	b.conn.out = append(append(b.conn.out, s...), 0)
	return b
}

// Value appends s after its length.
func (b Builder) Value(s string) Builder {
	b.Int32(len(s))
	b.conn.out = append(b.conn.out, s...)
	return b
}

// Int16 appends a 16-bit integer.
func (b Builder) Int16(v int) Builder {
	b.conn.out = binary.BigEndian.AppendUint16(b.conn.out, uint16(v))
	return b
}

// Int32 appends a 32-bit integer.
func (b Builder) Int32(v int) Builder {
	b.conn.out = binary.BigEndian.AppendUint32(b.conn.out, uint32(v))
	return b
}

// End fills in the message's length.
func (b Builder) End() {
	binary.BigEndian.PutUint32(b.conn.out[b.start:], uint32(len(b.conn.out)-b.start))
}

// Row queues a DataRow. A nil value is NULL.
func (c *Conn) Row(values [][]byte) {
	b := c.Begin('D').Int16(len(values))
	for _, value := range values {
		if value == nil {
			b.Int32(-1)
		} else {
			b.Int32(len(value)).Bytes(value)
		}
	}
	b.End()
}

// Fields reads the fields of a message body. Reading past the end yields zero
// values, and makes Done false.
type Fields struct {
	Rest  []byte
	short bool
}

// Bytes reads n bytes.
func (f *Fields) Bytes(n int) []byte {
	if n < 0 || n > len(f.Rest) {
		f.Rest, f.short = nil, true
		return nil
	}
	p := f.Rest[:n]
	f.Rest = f.Rest[n:]
	return p
}

// String reads up to a terminating zero.
func (f *Fields) String() []byte {
	p := f.Bytes(bytes.IndexByte(f.Rest, 0))
	f.Bytes(1)
	return p
}

// Byte reads one byte.
func (f *Fields) Byte() byte {
	if p := f.Bytes(1); p != nil {
		return p[0]
	}
	return 0
}

// Int16 reads an unsigned 16-bit integer.
func (f *Fields) Int16() int {
	if p := f.Bytes(2); p != nil {
		return int(binary.BigEndian.Uint16(p))
	}
	return 0
}

// Int32 reads a signed 32-bit integer.
func (f *Fields) Int32() int {
	if p := f.Bytes(4); p != nil {
		return int(int32(binary.BigEndian.Uint32(p)))
	}
	return 0
}

// Value reads a value after its length; NULL is nil.
func (f *Fields) Value() []byte {
	if n := f.Int32(); n != -1 {
		return f.Bytes(n)
	}
	return nil
}

// Done reports whether the body held exactly the fields that were read.
func (f *Fields) Done() bool { return !f.short && len(f.Rest) == 0 }

// Row reads the body of a DataRow whose values are text. NULL is "".
func Row(body []byte) []string {
	fields := Fields{Rest: body}
	values := make([]string, fields.Int16())
	for i := range values {
		values[i] = string(fields.Value())
	}
	return values
}
