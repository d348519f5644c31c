package rpc

import (
	"slices"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
)

// buffer holds a body, or frames on their way out, and has one owner at a time.
// Each is copied as soon as it is filled, so a few warm buffers serve them all.
type buffer struct {
	bytes []byte
	pool  *sync.Pool // may be nil
}

// Thousands of calls can be waiting, each in its buffer. In one pool, each would come to hold a large one.
// So there is a pool for each of these sizes, and one for buffers that grow as they are filled.
var (
	poolSizes = [...]int{2 << 10, 16 << 10, 128 << 10, maxPooled}
	sized     [len(poolSizes)]sync.Pool
	growing   sync.Pool
)

const maxPooled = 1 << 20

func bufferFrom(pool *sync.Pool) *buffer {
	if b, ok := pool.Get().(*buffer); ok {
		b.bytes = b.bytes[:0]
		return b
	}
	return &buffer{pool: pool}
}

func newBuffer(size int) *buffer {
	class, _ := slices.BinarySearch(poolSizes[:], min(size, maxPooled))
	b := bufferFrom(&sized[class])
	b.bytes = slices.Grow(b.bytes, size)[:size]
	return b
}

// growingBuffer returns an empty buffer for bytes whose length is not yet known, and which will not wait long.
func growingBuffer() *buffer { return bufferFrom(&growing) }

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
	if b.pool != nil && cap(b.bytes) <= maxPooled {
		b.pool.Put(b)
	}
}
