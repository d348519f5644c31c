package rpc

import (
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
)

// buffer holds a body, or frames on their way out, and has one owner at a time.
// Each is copied as soon as it is filled, so a few warm buffers serve them all.
type buffer struct{ bytes []byte }

const maxSmall, maxPooled = 2 << 10, 256 << 10

// Most messages are small, and thousands of them can be waiting. In one pool, each would come to hold a large buffer.
var small, large = sync.Pool{New: func() any { return new(buffer) }}, sync.Pool{New: func() any { return new(buffer) }}

func poolFor(size int) *sync.Pool {
	if size <= maxSmall {
		return &small
	}
	return &large
}

func newBuffer(size int) *buffer {
	b := poolFor(size).Get().(*buffer)
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	return b
}

// growingBuffer returns an empty buffer for bytes whose length is not yet known, and which will not wait long.
func growingBuffer() *buffer {
	b := newBuffer(maxSmall + 1)
	b.bytes = b.bytes[:0]
	return b
}

func encode(v any) *buffer {
	b := growingBuffer()
	b.bytes = codec.Append(b.bytes, v)
	return b
}

// decode releases b.
func (b *buffer) decode(v any) error {
	defer b.release()
	return codec.Unmarshal(b.bytes, v)
}

func (b *buffer) release() {
	if cap(b.bytes) <= maxPooled {
		poolFor(cap(b.bytes)).Put(b)
	}
}
