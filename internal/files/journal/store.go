package journal

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Slot is the place of one Log in a Store. None is zero.
type Slot uint32

// A Store is sparse, so these only bound what a mount may take, and how many there may be.
const (
	halfSize = 1 << 39
	slots    = 1 << 20
)

// Store is one file in memory that has all of a process's logs, so that a mount takes no second descriptor.
type Store struct {
	File *os.File
	fd   int

	mu    sync.Mutex
	inUse map[Slot]bool
	last  Slot

	flawed atomic.Bool
}

// NewStore returns an empty Store.
func NewStore() (*Store, error) {
	fd, err := unix.MemfdCreate("tine-journal", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.Ftruncate(fd, 2*halfSize*slots); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return StoreIn(fd), nil
}

// StoreIn returns the Store whose File another process has passed on.
func StoreIn(fd int) *Store {
	return &Store{File: os.NewFile(uintptr(fd), "journal"), fd: fd, inUse: map[Slot]bool{0: true}}
}

// Bytes is the memory that all the logs take. The Store may be nil.
func (s *Store) Bytes() int64 {
	if s == nil {
		return 0
	}
	var stat unix.Stat_t
	_ = unix.Fstat(s.fd, &stat) // it cannot fail for an open file in memory
	return stat.Blocks * 512
}

// Create returns an empty Log, and its place.
func (s *Store) Create(files Files) (*Log, Slot, error) {
	s.mu.Lock()
	for s.inUse[s.last] {
		s.last = (s.last + 1) % slots
	}
	l := &Log{store: s, slot: s.last, files: files, end: headerSize}
	s.inUse[l.slot] = true
	s.mu.Unlock()
	var err error
	if err = s.free(l.slot, 0); err == nil { // a killed process may have left something there
		l.memory, err = s.begin(l.slot, 1)
	}
	if err != nil {
		s.release(l.slot)
		return nil, 0, err
	}
	headerOf(l.memory).generation.Store(1)
	return l, l.slot, nil
}

// Resume returns the Log that a process which has died kept in a slot, given the files that it passed on.
func (s *Store) Resume(slot Slot, files Files, given map[uint64]*os.File) (*Log, error) {
	var generation, length uint64
	for half := range uint64(2) {
		var head [headerSize]byte
		if _, err := unix.Pread(s.fd, head[:], offset(slot, half)); err != nil {
			return nil, err
		}
		if found := binary.NativeEndian.Uint64(head[:]); found > generation {
			generation, length = found, binary.NativeEndian.Uint64(head[8:])
		}
	}
	if length == 0 {
		return nil, errors.New("the mount has no journal")
	}
	memory, err := s.view(slot, generation, int(length)+firstSize)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inUse[slot] = true
	return &Log{store: s, slot: slot, files: files, given: given, memory: memory, end: int(length), Resumed: true}, nil
}

func (s *Store) release(slot Slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.inUse, slot)
}

// offset is that of the half which a generation uses.
func offset(slot Slot, generation uint64) int64 {
	return (2*int64(slot) + int64(generation%2)) * halfSize
}

func (s *Store) view(slot Slot, generation uint64, size int) ([]byte, error) {
	return unix.Mmap(s.fd, offset(slot, generation), size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// begin returns an empty half.
func (s *Store) begin(slot Slot, generation uint64) ([]byte, error) {
	if err := s.free(slot, generation); err != nil {
		return nil, err
	}
	return s.view(slot, generation, firstSize)
}

func (s *Store) free(slot Slot, generation uint64) error {
	return s.punch(offset(slot, generation), halfSize)
}

// void frees both halves. A log that has stopped recording must not be left for an heir to find.
func (s *Store) void(slot Slot) {
	if err := s.punch(offset(slot, 0), 2*halfSize); err != nil {
		panic(err)
	}
}

func (s *Store) punch(off, size int64) error {
	return unix.Fallocate(s.fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, size)
}

// Whole reports whether no Log has ever given up.
func (s *Store) Whole() bool { return !s.flawed.Load() }
