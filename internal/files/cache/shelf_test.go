package filecache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// numbered returns a chunk, and bytes that are that one's alone.
func numbered(number, length int) (chunk, []byte) {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(data)
	return chunk{blob: "b", offset: int64(number), length: int64(length)}, data
}

func TestAShelfGivesEachChunksOwnBytesWhileItIsSifted(t *testing.T) {
	const room, chunks = 3 * minSegment, 300
	s, sizes := newShelf(room), rand.New(rand.NewPCG(1, 1))
	var all [chunks]struct {
		chunk
		data []byte
	}
	for i := range all {
		all[i].chunk, all[i].data = numbered(i, 1+sizes.IntN(ChunkSize>>sizes.IntN(12)))
	}
	var readers sync.WaitGroup
	for reader := range uint64(4) {
		readers.Go(func() {
			random, buf, hits := rand.New(rand.NewPCG(reader, 2)), make([]byte, ChunkSize), 0
			for range 2000 {
				c := all[random.IntN(1+random.IntN(chunks))]
				off, size := random.IntN(len(c.data)), 1+random.IntN(ChunkSize)
				if n, found := s.read(c.chunk, int64(off), buf[:size], reader); found {
					hits++
					assert.True(t, bytes.Equal(c.data[off:min(off+size, len(c.data))], buf[:n]))
				} else {
					s.put(c.chunk, c.data, reader)
				}
			}
			assert.Greater(t, hits, 200)
			assert.Less(t, hits, 1900)
		})
	}
	readers.Wait()
	require.EqualValues(t, room, s.bytes())
}

func TestWhatSiblingsReadOutlastsOneMountsScan(t *testing.T) {
	s := newShelf(4 * minSegment)
	shared, data := numbered(0, 1000)
	s.put(shared, data, 1)
	for sibling := range uint64(3) {
		s.read(shared, 0, nil, 2+sibling)
	}
	first, _ := numbered(1, ChunkSize)
	for i := range 3 * 4 * minSegment / ChunkSize {
		scanned, data := numbered(1+i, ChunkSize)
		s.put(scanned, data, 9)
		s.read(scanned, 0, nil, 9)
	}
	require.False(t, s.has(first))
	found := make([]byte, len(data))
	s.read(shared, 0, found, 1)
	require.Equal(t, data, found)
}
