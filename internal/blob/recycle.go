package blob

import "sync"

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
