package blob

import (
	"context"
	"sync"
)

// A small file inside a large blob is read as the one or two whole frames that hold it, which
// are checked and dropped at once. Left to the collector, they are most of what a node allocates.
var (
	frameBuffers = sync.Pool{New: func() any { return new([storedFrame]byte) }}
	pairBuffers  = sync.Pool{New: func() any { return new([2 * storedFrame]byte) }}
)

// Buffer returns n bytes of unknown contents, for a driver's Get to fill.
func Buffer(n int64) []byte {
	switch n {
	case storedFrame:
		return frameBuffers.Get().(*[storedFrame]byte)[:]
	case 2 * storedFrame:
		return pairBuffers.Get().(*[2 * storedFrame]byte)[:]
	}
	return make([]byte, n)
}

// Recycle takes back what a driver's Get returned. Nothing may refer to it afterwards.
func Recycle(stored []byte) {
	switch cap(stored) {
	case storedFrame:
		frameBuffers.Put((*[storedFrame]byte)(stored[:storedFrame]))
	case 2 * storedFrame:
		pairBuffers.Put((*[2 * storedFrame]byte)(stored[:2*storedFrame]))
	}
}

// Scrub checks a driver's copy of a blob against its checksums, in buffers that are used again.
func Scrub(ctx context.Context, driver Driver, id ID) error {
	for off, size := int64(0), id.StoredSize(); off < size; off += 2 * storedFrame {
		stored, err := GetVerified(ctx, driver, id, off, min(2*storedFrame, size-off))
		if err != nil {
			return err
		}
		Recycle(stored)
	}
	return nil
}
