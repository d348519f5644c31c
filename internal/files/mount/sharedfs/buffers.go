package sharedfs

import (
	"math/bits"
	"slices"
	"sync"
)

// The bytes of small files' drafts would be half of all that the process allocates. So their buffers are used again.

// spareBuffers has, at each index, those whose capacity is two to that power.
var spareBuffers [18]sync.Pool

// minSpare is the least that is worth keeping.
const minSpare = 1 << 10

// cloneForDraft is slices.Clone. What lies past the length of its result is another file's.
func cloneForDraft(data []byte) []byte {
	power := bits.Len(uint(len(data) - 1))
	if len(data) < minSpare || power >= len(spareBuffers) {
		return slices.Clone(data)
	}
	if spare, ok := spareBuffers[power].Get().(*[]byte); ok {
		return append(*spare, data...)
	}
	return append(make([]byte, 0, 1<<power), data...)
}

// recycle is for the bytes of a draft that has been committed, to which nothing refers any more.
func recycle(data []byte) {
	if power := bits.Len(uint(cap(data) - 1)); cap(data) >= minSpare && power < len(spareBuffers) && cap(data) == 1<<power {
		spareBuffers[power].Put(new(data[:0]))
	}
}
