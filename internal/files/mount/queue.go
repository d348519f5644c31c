package mount

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A request costs a few microseconds to answer, and ten times that in waking
// threads. So while a program is making one after another, its mount looks for the
// next for a moment before it sleeps, and tells neither Go's scheduler nor its poller.
const patienceForNext = 100 * time.Microsecond

// lookers counts the process's goroutines that are doing so.
var lookers atomic.Int32

// queue is the kernel's queue of one mount's requests.
type queue struct {
	fuse    syscall.RawConn
	bell    *bell
	rung    chan struct{}
	waiting sync.Mutex  // one ring wakes one goroutine
	brisk   atomic.Bool // the last request came hard on the one before
}

func newQueue(device *os.File) (*queue, error) {
	bell, err := processBell()
	if err != nil {
		return nil, err
	}
	q := &queue{bell: bell, rung: make(chan struct{}, 1)}
	q.fuse, _ = device.SyscallConn() // the file is not nil
	return q, q.control(func(fd uintptr) unix.Errno {
		bell.waiters.Store(int32(fd), q.rung)
		return bell.arm(unix.EPOLL_CTL_ADD, fd)
	})
}

// leave comes before the device is closed, and its descriptor given to another.
func (q *queue) leave() {
	_ = q.control(func(fd uintptr) unix.Errno {
		q.bell.waiters.Delete(int32(fd))
		return q.bell.arm(unix.EPOLL_CTL_DEL, fd)
	})
	wake(q.rung)
}

func (q *queue) control(call func(fd uintptr) unix.Errno) error {
	var errno unix.Errno
	if closed := q.fuse.Control(func(fd uintptr) { errno = call(fd) }); closed != nil {
		return closed
	}
	if errno != 0 {
		return errno
	}
	return nil
}

// transfer is a read or write that cannot block.
func (q *queue) transfer(trap uintptr, buf []byte) (n int, err error) {
	err = q.control(func(fd uintptr) unix.Errno {
		moved, _, errno := unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
		n = int(moved)
		return errno
	})
	return n, err
}

// await returns once take has found a request, or the queue is closed.
func (q *queue) await(take func() bool) error {
	if take() {
		return nil
	}
	start := time.Now()
	if q.brisk.Load() && q.look(start, take) {
		return nil
	}
	q.waiting.Lock()
	defer q.waiting.Unlock()
	for {
		if err := q.control(func(fd uintptr) unix.Errno { return q.bell.arm(unix.EPOLL_CTL_MOD, fd) }); err != nil {
			return err
		}
		<-q.rung
		if take() {
			q.brisk.Store(time.Since(start) < 2*patienceForNext)
			return nil
		}
	}
}

func (q *queue) look(start time.Time, take func() bool) bool {
	defer lookers.Add(-1)
	if int(lookers.Add(1)) > runtime.GOMAXPROCS(0)/4 {
		return false
	}
	for time.Since(start) < patienceForNext {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // the program may be waiting for this very core
		if take() {
			return true
		}
	}
	return false
}
