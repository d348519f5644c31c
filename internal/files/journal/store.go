package journal

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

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
	blocks

	shared atomic.Pointer[sharedFiles]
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
	return &Store{File: os.NewFile(uintptr(fd), "journal"), fd: fd, inUse: map[Slot]bool{0: true}, blocks: blocks{claimed: map[block]bool{}}}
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
	l := &Log{store: s, slot: s.last, files: files}
	s.inUse[l.slot] = true
	s.mu.Unlock()
	var err error
	if err = s.free(l.slot, 0); err == nil { // a killed process may have left something there
		l.half, err = s.begin(l.slot, 1)
	}
	if err != nil {
		s.release(l.slot)
		return nil, 0, err
	}
	l.header.generation.Store(1)
	return l, l.slot, nil
}

// Resume returns the Log that a process which has died kept in a slot, given the files that it passed on.
func (s *Store) Resume(slot Slot, files Files, given map[uint64]*os.File) (*Log, error) {
	var generation, length uint64
	for parity := range uint64(2) {
		var head [16]byte
		if _, err := unix.Pread(s.fd, head[:], offset(slot, parity)); err != nil {
			return nil, err
		}
		if found := binary.NativeEndian.Uint64(head[:]); found > generation {
			generation, length = found, binary.NativeEndian.Uint64(head[8:])
		}
	}
	if length == 0 {
		return nil, errors.New("the mount has no journal")
	}
	h, err := s.view(slot, generation)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inUse[slot], h.end = true, int(length)
	for _, b := range h.header.blocks[:(length-1)/blockSize] {
		memory, err := s.claim(b)
		if err != nil {
			return nil, err
		}
		h.pieces = append(h.pieces, memory)
	}
	for _, b := range h.header.asideBlock() {
		h.aside.used = blockSize // for all that this process knows
		if h.aside.room, err = s.claim(b); err != nil {
			return nil, err
		}
	}
	return &Log{store: s, slot: slot, files: files, given: given, half: h, Resumed: true}, nil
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

func (s *Store) view(slot Slot, generation uint64) (half, error) {
	memory, err := unix.Mmap(s.fd, offset(slot, generation), int(unsafe.Sizeof(header{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return half{}, err
	}
	head := (*header)(unsafe.Pointer(&memory[0]))
	return half{memory: memory, header: head, pieces: [][]byte{head.first[:]}}, nil
}

// leave undoes view, for a half that is no longer the log.
func (s *Store) leave(h half, void func()) {
	blocks := slices.Concat(h.header.blocks[:len(h.pieces)-1], h.header.asideBlock())
	_ = unix.Munmap(h.memory) // it fails only for what is no mapping
	void()
	s.giveBack(blocks)
}

// begin returns an empty half.
func (s *Store) begin(slot Slot, generation uint64) (half, error) {
	if err := s.free(slot, generation); err != nil {
		return half{}, err
	}
	return s.view(slot, generation)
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
