package rpc

import (
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
)

// buffer holds a body, or frames on their way out, and has one owner at a time.
// Each is copied as soon as it is filled, so a few warm buffers serve them all.
type buffer struct{ bytes []byte }

const maxPooled = 256 << 10

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func newBuffer(size int) *buffer {
	b := buffers.Get().(*buffer)
	b.bytes = slices.Grow(b.bytes[:0], size)[:size]
	return b
}

func encode(v any) *buffer {
	b := newBuffer(0)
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
		buffers.Put(b)
	}
}
