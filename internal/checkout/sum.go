package checkout

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"io"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const sumBlock = 64 << 10

var zeroBlock [sumBlock]byte

// summer passes a file's bytes on, and sums them up. The sum is their SHA-256, as other digests and earlier releases have it, unless
// over blob.Huge of them are in blocks of zeros. From there on it takes only the other blocks, with their places, so that a hole of any
// size costs nothing. It does not matter which zeros were holes.
type summer struct {
	to            io.Writer
	sum           hash.Hash
	small         bool   // too much so to have that many zeros
	block         []byte // that has been begun
	summed, zeros int64
}

func newSummer(to io.Writer, size int64) *summer {
	return &summer{to: to, sum: sha256.New(), small: size <= blob.Huge}
}

func (s *summer) Write(data []byte) (int, error) {
	s.add(data)
	return s.to.Write(data)
}

// Skip implements filewire.Skipper.
func (s *summer) Skip(n int64) error {
	for left := n; left > 0; {
		step := min(left, int64(sumBlock-len(s.block)))
		if s.skipping() && step == sumBlock {
			step = left - left%sumBlock
			s.summed += step
		} else {
			s.add(zeroBlock[:step])
		}
		left -= step
	}
	return filewire.WriteZeros(s.to, n)
}

func (s *summer) skipping() bool { return s.zeros > blob.Huge }

func (s *summer) add(data []byte) {
	if s.small {
		s.sum.Write(data)
		return
	}
	for len(data) > 0 {
		n := min(len(data), sumBlock-len(s.block))
		s.block, data = append(s.block, data[:n]...), data[n:]
		if len(s.block) == sumBlock {
			s.endBlock()
		}
	}
}

func (s *summer) endBlock() {
	empty := bytes.Equal(s.block, zeroBlock[:len(s.block)])
	switch {
	case !s.skipping():
		s.sum.Write(s.block)
		if empty {
			s.zeros += int64(len(s.block))
		}
		if s.skipping() { // another function, so that no file's plain sum is the same
			sofar := s.sum.Sum(nil)
			s.sum = sha512.New512_256()
			s.sum.Write(sofar)
		}
	case !empty:
		s.addPlace()
		s.sum.Write(s.block)
	}
	s.summed, s.block = s.summed+int64(len(s.block)), s.block[:0]
}

func (s *summer) addPlace() { s.sum.Write(binary.BigEndian.AppendUint64(nil, uint64(s.summed))) }

// end returns the sum.
func (s *summer) end() []byte {
	s.endBlock()
	if s.skipping() {
		s.addPlace()
	}
	return s.sum.Sum(nil)
}
