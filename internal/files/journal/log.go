// Package journal keeps a mount's state where it outlives the mount process: in shared memory, which that process's heir holds too.
//
// A Log is also the mount's lock. What is recorded during one hold of the lock takes effect as the lock is let go, by one store.
// So whenever the process is killed, the log has the state of an instant at which the lock was free, and nothing that
// the kernel or the cluster was sent without the lock is later than that. Nothing is synced, since a mount ends with its machine.
package journal

import (
	"encoding/binary"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Format must change with any record of any Part. A process takes mounts over only from one with the same.
const Format = 1

// Kind says what a record is.
type Kind byte

// Each Part numbers its kinds from one of these.
const (
	OfKernel Kind = 1 + 32*iota
	OfCache
	OfTree
)

// Part is something whose state a Log keeps. Its methods are called with the lock.
type Part interface {
	// RecordChanges records whatever has changed and has not been recorded yet.
	RecordChanges()
	// RecordAll records the whole state, in an empty log.
	RecordAll()
	// RecordedBytes is about what RecordAll would take. Only its changes matter.
	RecordedBytes() int
}

// header begins each of a slot's two halves. The one with the higher generation is the log.
type header struct{ generation, length atomic.Uint64 }

const (
	headerSize = int(unsafe.Sizeof(header{}))
	recordHead = 1 + 4 // its kind and length
	firstSize  = 256 << 10
	// slack is how far a log may pass twice its live bytes before it is written afresh.
	slack = 64 << 10
)

func headerOf(memory []byte) *header { return (*header)(unsafe.Pointer(&memory[0])) }

// Log is one mount's. The zero Log is only a lock, and records nothing.
type Log struct {
	mu     sync.Mutex
	store  *Store
	slot   Slot
	parts  []Part
	files  Files
	given  map[uint64]*os.File // by the last process, and not claimed yet
	memory []byte              // nil if nothing is recorded
	end    int                 // of the records, which passes the header's length while the lock is held
	excess int                 // of the last RecordAll over its estimate
	coder  Coder

	// Resumed means that another process began the log.
	Resumed bool
}

// Add has a part's state kept from now on, once it has read its records. All are added during one hold of the lock.
func (l *Log) Add(p Part) {
	l.parts = append(l.parts, p)
	if !l.Resumed {
		p.RecordAll()
	}
}

// Lock implements sync.Locker.
func (l *Log) Lock() { l.mu.Lock() }

// Unlock implements sync.Locker.
func (l *Log) Unlock() {
	defer l.mu.Unlock()
	for _, p := range l.parts {
		p.RecordChanges()
	}
	if l.memory == nil || headerOf(l.memory).length.Load() == uint64(l.end) {
		return
	}
	headerOf(l.memory).length.Store(uint64(l.end))
	if l.end > 2*max(l.estimate()+l.excess, 0)+slack {
		l.rewrite()
	}
}

func (l *Log) estimate() (bytes int) {
	for _, p := range l.parts {
		bytes += p.RecordedBytes()
	}
	return bytes
}

// rewrite records the whole state in the other half, and frees this one.
func (l *Log) rewrite() {
	old := l.memory
	generation := headerOf(old).generation.Load()
	fresh, err := l.store.begin(l.slot, generation+1)
	if err != nil {
		l.GiveUp(err)
		return
	}
	l.memory, l.end = fresh, headerSize
	for _, p := range l.parts {
		p.RecordAll()
	}
	if l.memory != nil {
		headerOf(l.memory).length.Store(uint64(l.end))
		headerOf(l.memory).generation.Store(generation + 1)
		l.excess = l.end - l.estimate()
	}
	_ = unix.Munmap(old)                 // it fails only for what is no mapping
	_ = l.store.free(l.slot, generation) // or begin fails
}

// Put adds a record: what code writes, and then the tail.
func (l *Log) Put(kind Kind, code func(*Coder), tail ...byte) {
	if l.memory == nil {
		return
	}
	c := &l.coder
	c.buf = append(c.buf[:0], byte(kind), 0, 0, 0, 0)
	code(c)
	size := len(c.buf) + len(tail)
	binary.NativeEndian.PutUint32(c.buf[1:], uint32(size))
	if l.end+size > len(l.memory) {
		grown, err := unix.Mremap(l.memory, 2*(l.end+size), unix.MREMAP_MAYMOVE)
		if err != nil {
			l.GiveUp(err)
			return
		}
		l.memory = grown
	}
	l.end += copy(l.memory[l.end:], c.buf)
	l.end += copy(l.memory[l.end:], tail)
	if cap(c.buf) > slack {
		c.buf = nil
	}
}

// Records yields those that the last process made, in order.
func (l *Log) Records(yield func(Kind, *Coder) bool) {
	c := &Coder{Reads: true}
	for rest := l.memory[headerSize:l.end]; len(rest) > 0; {
		kind, size := Kind(rest[0]), binary.NativeEndian.Uint32(rest[1:])
		c.buf, rest = rest[recordHead:size:size], rest[size:]
		if !yield(kind, c) {
			return
		}
	}
}

// GiveUp empties the log for good, with the lock held. The mount goes on, but will end with its process.
func (l *Log) GiveUp(cause error) {
	if l.memory != nil {
		l.store.flawed.Store(true)
		slog.Warn("a mount will not outlive this process", "error", cause)
		l.empty()
	}
}

func (l *Log) empty() {
	_ = unix.Munmap(l.memory) // it fails only for what is no mapping
	l.memory = nil
	l.store.void(l.slot)
}

// Close frees the log, once no heir would read it. It stays usable as a lock, which it takes itself.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.store != nil {
		l.empty()
		l.DropUnclaimed()
		l.store.release(l.slot)
		l.store = nil
	}
}
