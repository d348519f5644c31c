// Package wire frames PostgreSQL protocol messages without decoding them, so
// that the door can relay rows at the cost of a copy.
package wire

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
)

const (
	restingSize = 512

	// HeaderSize is the size of a message's type and length.
	HeaderSize = 5
	// BufferSize is the size of the buffers that a busy Conn borrows.
	BufferSize = 32 << 10
)

// ErrLength reports a message whose length is impossible, or over the caller's limit.
var ErrLength = errors.New("invalid message length")

var buffers = sync.Pool{New: func() any { return new([BufferSize]byte) }}

func borrow() []byte { return buffers.Get().(*[BufferSize]byte)[:0] }

func giveBack(b []byte) {
	if cap(b) == BufferSize {
		buffers.Put((*[BufferSize]byte)(b[:BufferSize]))
	}
}

// Conn is a buffered connection that owns 512 bytes while it rests, and borrows
// the rest. One goroutine may read while another writes. A read that times out
// loses nothing, and can be repeated.
type Conn struct {
	net.Conn
	in      []byte // in[read:] is unread
	read    int
	out     []byte
	flushed int64
	// Patience is how much more than a buffer may be queued before it is Full, so that Retract can take it back.
	Patience int
	// Clips makes Next cut short the fields of errors and notices: see MaxField.
	Clips   bool
	Tap     Tap // may be nil
	resting [restingSize]byte
}

// NewConn wraps conn.
func NewConn(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	c.in = c.resting[:0]
	return c
}

// Buffered is the number of bytes that have arrived and are unread.
func (c *Conn) Buffered() int { return len(c.in) - c.read }

// Unread takes what has arrived and has not been read.
func (c *Conn) Unread() []byte {
	unread := append([]byte(nil), c.in[c.read:]...)
	c.read = len(c.in)
	return unread
}

// Rest gives back the read buffer if nothing in it is unread.
func (c *Conn) Rest() {
	if c.Buffered() == 0 {
		giveBack(c.in)
		c.in, c.read = c.resting[:0], 0
	}
}

// fill reads until n bytes are buffered. The buffer grows with the bytes that
// arrive, not with the length that the peer announces.
func (c *Conn) fill(n int) error {
	for c.Buffered() < n {
		unread, full := c.in[c.read:], len(c.in) == cap(c.in)
		switch {
		case full && cap(c.in) == restingSize, len(unread) == 0 && cap(c.in) > BufferSize:
			c.in, c.read = append(borrow(), unread...), 0
		case full && c.read == 0:
			grown := append(make([]byte, 0, min(n, 4*cap(c.in))), unread...)
			giveBack(c.in)
			c.in = grown
		case full || len(unread) == 0:
			c.in, c.read = append(c.in[:0], unread...), 0
		}
		if c.Tap != nil {
			c.Tap.Reading()
		}
		got, err := c.Read(c.in[len(c.in):cap(c.in)])
		if c.Tap != nil && got > 0 {
			c.Tap.Read(got)
		}
		c.in = c.in[:len(c.in)+got]
		if err != nil && c.Buffered() < n {
			c.noteFailure(err)
			return err
		}
	}
	return nil
}

func (c *Conn) take(skip, n int) ([]byte, error) {
	if err := c.fill(skip + n); err != nil {
		return nil, err
	}
	c.read += skip + n
	return c.in[c.read-n : c.read : c.read], nil
}

// Startup reads the one kind of message that has no type byte.
func (c *Conn) Startup(limit int) ([]byte, error) {
	if err := c.fill(4); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(c.in[c.read:])) - 4
	if size < 4 || size > limit {
		return nil, ErrLength
	}
	return c.take(4, size)
}

// Peek returns the type and body size of the next message, and leaves it unread.
func (c *Conn) Peek() (kind byte, size int, err error) {
	if err := c.fill(HeaderSize); err != nil {
		return 0, 0, err
	}
	size = int(binary.BigEndian.Uint32(c.in[c.read+1:])) - 4
	if size < 0 {
		return 0, 0, ErrLength
	}
	return c.in[c.read], size, nil
}

// PeekBody returns the body of the next message, and leaves it unread.
func (c *Conn) PeekBody(limit int) ([]byte, error) {
	_, body, err := c.Next(limit)
	if err == nil {
		c.read -= HeaderSize + len(body)
	}
	return body, err
}

// Next reads a message. The body is valid until the next read.
func (c *Conn) Next(limit int) (kind byte, body []byte, err error) {
	kind, size, err := c.Peek()
	if err != nil {
		return 0, nil, err
	}
	if size > limit {
		return 0, nil, ErrLength
	}
	if c.Clips && size > MaxField && (kind == 'E' || kind == 'N') {
		body, err = c.nextClipped(size)
		return kind, body, err
	}
	body, err = c.take(HeaderSize, size)
	return kind, body, err
}

// Skip passes over the next message in bounded memory, and returns its type.
func (c *Conn) Skip() (byte, error) {
	kind, size, err := c.Peek()
	for left := HeaderSize + size; left > 0 && err == nil; {
		err = c.fill(1)
		n := min(left, c.Buffered())
		c.read, left = c.read+n, left-n
	}
	return kind, err
}

// Relay moves the next message, whose size Peek gave, to dst in bounded memory.
// It flushes dst only to make room.
func (c *Conn) Relay(dst *Conn, size int) error {
	for left := HeaderSize + size; left > 0; {
		if err := c.fill(1); err != nil {
			return err
		}
		if dst.Full() {
			if err := dst.Flush(); err != nil {
				return err
			}
		}
		n := min(left, c.Buffered(), BufferSize+dst.Patience-len(dst.out))
		dst.Raw(c.in[c.read : c.read+n])
		c.read += n
		left -= n
	}
	return nil
}

// Full reports whether it is time to flush.
func (c *Conn) Full() bool { return len(c.out) >= BufferSize+c.Patience }

// Unflushed is the number of bytes that Flush would write.
func (c *Conn) Unflushed() int { return len(c.out) }

// Position is the number of bytes queued since the connection opened.
func (c *Conn) Position() int64 { return c.flushed + int64(len(c.out)) }

// Since returns what was queued after a Position, or nil if some of it has been flushed.
func (c *Conn) Since(position int64) []byte {
	if position < c.flushed {
		return nil
	}
	return c.out[position-c.flushed:]
}

// Retract takes back all that was queued after a Position, unless some of it has been flushed.
func (c *Conn) Retract(position int64) bool {
	if position < c.flushed {
		return false
	}
	c.out = c.out[:position-c.flushed]
	return true
}

// Flush writes the queued messages, and gives back their buffer.
func (c *Conn) Flush() error {
	if len(c.out) == 0 {
		return nil
	}
	if c.Tap != nil {
		c.Tap.Writing(c.out)
	}
	_, err := c.Write(c.out)
	c.noteFailure(err)
	c.flushed += int64(len(c.out))
	giveBack(c.out)
	c.out = nil
	return err
}
