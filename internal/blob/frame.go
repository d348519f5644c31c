package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A blob is stored as frames: frameSize bytes of contents (fewer in the last),
// then a CRC-32C of them, the blob's ID and the frame's number. Any run of
// frames can be checked alone, so a ranged read never fetches the whole blob,
// and bytes that are intact but belong elsewhere fail the check too.
const (
	// MaxSize is the most that one blob holds. Longer contents span several.
	MaxSize = 8 << 20

	frameSize   = 64 << 10
	sumSize     = crc32.Size
	storedFrame = frameSize + sumSize
)

// ErrCorrupt means that stored bytes failed their checksum.
var ErrCorrupt = errors.New("blob is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func storedSize(size int64) int64 { return size + (size+frameSize-1)/frameSize*sumSize }

// StoredSize is the length of the blob in its store, checksums included.
func (id ID) StoredSize() int64 { return storedSize(id.Size()) }

func frameSum(id ID, number int64, contents []byte) uint32 {
	seed := crc32.Checksum([]byte(id), castagnoli) + uint32(number)
	return crc32.Update(seed, castagnoli, contents)
}

// readFrames appends frames from r to stored, which holds only whole frames,
// until it is full or r ends with io.EOF. It leaves room for the checksums.
func readFrames(stored []byte, r io.Reader) ([]byte, error) {
	for len(stored)+sumSize < cap(stored) {
		start := len(stored)
		end := min(start+frameSize, cap(stored)-sumSize)
		var err error
		for len(stored) < end && err == nil {
			var n int
			n, err = r.Read(stored[len(stored):end])
			stored = stored[:len(stored)+n]
		}
		if len(stored) > start {
			stored = stored[:len(stored)+sumSize]
		}
		if err != nil {
			return stored, err
		}
	}
	return stored, nil
}

// framed lays out one blob's contents, with room for the checksums.
func framed(contents []byte) []byte {
	stored, _ := readFrames(make([]byte, 0, storedSize(int64(len(contents)))), bytes.NewReader(contents))
	return stored
}

// contentSize is the inverse of storedSize.
func contentSize(stored []byte) int64 {
	return int64(len(stored) - (len(stored)+storedFrame-1)/storedFrame*sumSize)
}

// seal fills in the checksums that readFrames left room for.
func seal(id ID, stored []byte) {
	for number := int64(0); len(stored) > 0; number++ {
		end := min(storedFrame, len(stored)) - sumSize
		binary.LittleEndian.PutUint32(stored[end:], frameSum(id, number, stored[:end]))
		stored = stored[end+sumSize:]
	}
}

// Verify checks that stored is the whole of the blob, undamaged.
func Verify(id ID, stored []byte) error { return verify(id, 0, id.StoredSize(), stored) }

// verify checks that stored is the blob's n bytes at off, a run of whole frames.
func verify(id ID, off, n int64, stored []byte) error {
	if int64(len(stored)) != n {
		return fmt.Errorf("%w: %s has %d bytes at offset %d, not %d", ErrCorrupt, id, len(stored), off, n)
	}
	for number := off / storedFrame; len(stored) > 0; number++ {
		end := min(storedFrame, len(stored)) - sumSize
		if binary.LittleEndian.Uint32(stored[end:]) != frameSum(id, number, stored[:end]) {
			return fmt.Errorf("%w: %s fails its checksum in frame %d", ErrCorrupt, id, number)
		}
		stored = stored[end+sumSize:]
	}
	return nil
}

// writeContents writes n bytes of the contents of a run of frames, from off on.
func writeContents(w io.Writer, stored []byte, off, n int64) error {
	for n > 0 {
		start := off/frameSize*storedFrame + off%frameSize
		step := min(n, frameSize-off%frameSize)
		if _, err := w.Write(stored[start : start+step]); err != nil {
			return err
		}
		off, n = off+step, n-step
	}
	return nil
}
