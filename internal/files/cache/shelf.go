package filecache

import (
	"hash/maphash"
	"sync"

	"golang.org/x/sys/unix"
)

// shelf keeps chunks outside Go's heap, where the collector would keep as much again free, and have it faulted in afresh.
//
// It is a ring of segments, which are filled in turn. When the oldest is used again, the chunks that several caches have read
// move to its start, and stay for another turn. The others go: what one mount writes or scans is seldom of use to the next.
type shelf struct {
	seed        maphash.Seed
	segmentSize int
	most        int // segments

	mu       sync.Mutex
	items    map[uint64]*item // by a hash of the chunk
	segments []*segment
	filling  int
}

type segment struct {
	memory []byte
	used   int
	items  []*item
	// copying is held for reading while bytes go in or out, which they do without the shelf's lock. It is taken only with that.
	copying sync.RWMutex
}

type item struct {
	chunk
	hash    uint64
	segment *segment // nil once it has gone
	at      int
	reader  uint64 // the last
	turns   int    // that it has earned
}

const (
	maxSegment, minSegment = 4 << 20, 4 * ChunkSize
	maxTurns               = 3
	// itemBytes is the least room that a chunk takes, which bounds the items in the heap.
	itemBytes = 256
)

func newShelf(bytes uint64) *shelf {
	size := maxSegment
	if bytes < 4*maxSegment {
		size = minSegment
	}
	return &shelf{seed: maphash.MakeSeed(), segmentSize: size, most: max(int(bytes)/size, 1), items: map[uint64]*item{}}
}

func (c chunk) room() int { return max(int(c.length), itemBytes) }

func (s *shelf) find(c chunk, hash uint64) *item {
	if it := s.items[hash]; it != nil && it.chunk == c {
		return it
	}
	return nil
}

func (s *shelf) has(c chunk) bool {
	hash := maphash.Comparable(s.seed, c)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(c, hash) != nil
}

// read copies a chunk's bytes from an offset on, as far as buf has room.
func (s *shelf) read(c chunk, off int64, buf []byte, reader uint64) (n int, found bool) {
	hash := maphash.Comparable(s.seed, c)
	s.mu.Lock()
	it := s.find(c, hash)
	if it == nil {
		s.mu.Unlock()
		return 0, false
	}
	if it.reader != reader {
		it.reader, it.turns = reader, min(it.turns+1, maxTurns)
	}
	in, at := it.segment, it.at
	in.copying.RLock()
	defer in.copying.RUnlock()
	s.mu.Unlock()
	return copy(buf, in.memory[at:][off:c.length]), true
}

// put keeps a copy of a chunk's bytes, unless the system has no memory to give.
func (s *shelf) put(c chunk, data []byte, reader uint64) {
	it := &item{chunk: c, hash: maphash.Comparable(s.seed, c), reader: reader}
	if in, at := s.reserve(it); in != nil {
		copy(in.memory[at:][:c.length], data)
		in.copying.RUnlock()
		s.mu.Lock()
		defer s.mu.Unlock()
		if it.segment != nil {
			s.items[it.hash] = it
		}
	}
}

// reserve gives an item its place, and returns that segment ready for copying.
func (s *shelf) reserve(it *item) (_ *segment, at int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.segments) == 0 || s.segments[s.filling].used+it.room() > s.segmentSize {
		if !s.advance() {
			return nil, 0
		}
	}
	in := s.segments[s.filling]
	in.add(it)
	in.copying.RLock()
	return in, it.at
}

func (in *segment) add(it *item) {
	it.segment, it.at = in, in.used
	in.used, in.items = in.used+it.room(), append(in.items, it)
}

// advance goes on to a segment that has room for any chunk, and reports whether there is one.
func (s *shelf) advance() bool {
	if len(s.segments) < s.most {
		memory, err := unix.Mmap(-1, 0, s.segmentSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err == nil {
			if len(s.segments) > 0 { // so that a process which reads little stays small
				_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // it is only advice
			}
			s.filling, s.segments = len(s.segments), append(s.segments, &segment{memory: memory})
			return true
		}
		if len(s.segments) == 0 {
			return false
		}
	}
	s.filling = (s.filling + 1) % len(s.segments)
	s.sift(s.segments[s.filling])
	return true
}

// sift empties a quarter of a segment at least.
func (s *shelf) sift(in *segment) {
	in.copying.Lock()
	defer in.copying.Unlock()
	items := in.items
	in.used, in.items = 0, nil
	for _, it := range items {
		listed, from := s.items[it.hash] == it, it.at
		if listed && it.turns > 0 && in.used+it.room() <= s.segmentSize/4*3 {
			it.turns--
			in.add(it)
			copy(in.memory[it.at:], in.memory[from:][:it.length])
			continue
		}
		it.segment = nil
		if listed {
			delete(s.items, it.hash)
		}
	}
}

func (s *shelf) bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(len(s.segments) * s.segmentSize)
}

// shelves keeps apart what mounts have written, which is most of the bytes and is seldom wanted for long. So that cannot push out what they inherit.
type shelves struct{ fetched, written *shelf }

func newShelves(bytes uint64) shelves { return shelves{newShelf(bytes - bytes/4), newShelf(bytes / 4)} }

func (s shelves) has(c chunk) bool { return s.fetched.has(c) || s.written.has(c) }

func (s shelves) read(c chunk, off int64, buf []byte, reader uint64) (int, bool) {
	if n, found := s.fetched.read(c, off, buf, reader); found {
		return n, true
	}
	return s.written.read(c, off, buf, reader)
}
