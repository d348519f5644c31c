package mount

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleeping and being woken take longer than answering a request. So while a program is
// making one after another, as grep does, its mount looks for the next for a moment
// before it sleeps. That costs more CPU than it saves, so it takes a long run to start it.
const (
	patienceForNext = 100 * time.Microsecond
	stormLength     = 64
)

// lookers counts the process's goroutines that are doing so.
var lookers atomic.Int32

// queue is the kernel's queue of one mount's requests. Its calls tell Go's scheduler
// nothing, as package socket's do and for the same reason, and allocate nothing.
type queue struct {
	file *os.File
	conn syscall.RawConn
	take func(fd uintptr) (found bool)
	try  func(fd uintptr) (found bool) // poll, bound once

	// Guarded by conn, which lets one reader in at a time.
	run  int       // requests that each came hard on the one before
	idle time.Time // since when there has been none

	closing sync.RWMutex // keeps fd from being given to another file during a write
	fd      int          // -1 once closed
}

func (q *queue) open(fd int, take func(fd uintptr) bool) error {
	if err := unix.SetNonblock(fd, true); err != nil { // or NewFile leaves it out of Go's poller
		return errors.Join(err, unix.Close(fd))
	}
	q.fd, q.file, q.take, q.try = fd, os.NewFile(uintptr(fd), "/dev/fuse"), take, q.poll
	q.conn, _ = q.file.SyscallConn() // the file is not nil
	return nil
}

func (q *queue) close() {
	q.closing.Lock()
	q.fd = -1
	q.closing.Unlock()
	_ = q.file.Close()
}

// transfer is a read or write that cannot block.
func transfer(trap, fd uintptr, buf []byte) (int, error) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// write sends a reply, or a notice that cannot block.
func (q *queue) write(message []byte) error {
	q.closing.RLock()
	defer q.closing.RUnlock()
	if q.fd < 0 {
		return os.ErrClosed
	}
	_, err := transfer(unix.SYS_WRITE, uintptr(q.fd), message)
	return err
}

// writeSlowly sends a notice that may wait in the kernel.
func (q *queue) writeSlowly(message []byte) (err error) {
	if closed := q.conn.Control(func(fd uintptr) { _, err = unix.Write(int(fd), message) }); closed != nil {
		return closed
	}
	return err
}

// await returns once take has found something, or the queue is closed.
func (q *queue) await() error { return q.conn.Read(q.try) }

func (q *queue) poll(fd uintptr) bool {
	found := q.take(fd)
	if !found && q.idle.IsZero() {
		q.idle = time.Now()
		found = q.run >= stormLength && q.look(fd)
	}
	if !found {
		return false
	}
	q.run++
	if !q.idle.IsZero() && time.Since(q.idle) > 2*patienceForNext {
		q.run = min(q.run, 2*stormLength) / 2
	}
	q.idle = time.Time{}
	return true
}

func (q *queue) look(fd uintptr) bool {
	defer lookers.Add(-1)
	if int(lookers.Add(1)) > max(1, runtime.GOMAXPROCS(0)/2) {
		return false
	}
	for time.Since(q.idle) < patienceForNext {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the program may be waiting for this very core
		if q.take(fd) {
			return true
		}
	}
	return false
}
