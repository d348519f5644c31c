package mount

import (
	"runtime"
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
// nothing, as package socket's do, and for the same reason.
type queue struct {
	fuse syscall.RawConn
	run  int // requests that each came hard on the one before; only await's caller uses it
}

// transfer is a read or write that cannot block.
func transfer(trap, fd uintptr, buf []byte) (int, error) {
	n, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (q *queue) transfer(trap uintptr, buf []byte) (n int, err error) {
	if closed := q.fuse.Control(func(fd uintptr) { n, err = transfer(trap, fd, buf) }); closed != nil {
		return 0, closed
	}
	return n, err
}

// await returns once take has found a request, or the queue is closed.
func (q *queue) await(take func(fd uintptr) bool) error {
	var idle time.Time
	return q.fuse.Read(func(fd uintptr) bool {
		found := take(fd)
		if !found && idle.IsZero() {
			idle = time.Now()
			found = q.run >= stormLength && look(idle, fd, take)
		}
		if !found {
			return false
		}
		if q.run++; !idle.IsZero() && time.Since(idle) > 2*patienceForNext {
			q.run = min(q.run, 2*stormLength) / 2
		}
		return true
	})
}

func look(start time.Time, fd uintptr, take func(fd uintptr) bool) bool {
	defer lookers.Add(-1)
	if int(lookers.Add(1)) > max(1, runtime.GOMAXPROCS(0)/2) {
		return false
	}
	for time.Since(start) < patienceForNext {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the program may be waiting for this very core
		if take(fd) {
			return true
		}
	}
	return false
}
