package mount

import (
	"errors"
	"os"
	"runtime"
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
	fuse  syscall.RawConn
	bell  *os.File // an epoll, which reports the device once each time that it is asked to
	rung  syscall.RawConn
	brisk atomic.Bool // the last request came hard on the one before
}

func newQueue(device *os.File) (*queue, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(fd, true)
	q := &queue{bell: os.NewFile(uintptr(fd), "epoll")}
	q.fuse, _ = device.SyscallConn() // neither file is nil
	q.rung, _ = q.bell.SyscallConn()
	if err = errors.Join(err, q.arm(uintptr(fd), unix.EPOLL_CTL_ADD)); err != nil {
		return nil, errors.Join(err, q.bell.Close())
	}
	return q, nil
}

func (q *queue) arm(bell uintptr, op uintptr) error {
	return q.control(func(fd uintptr) unix.Errno {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, bell, op, fd, uintptr(unsafe.Pointer(&event)), 0, 0)
		return errno
	})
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
	start := time.Now()
	if q.brisk.Load() && q.look(start, take) {
		return nil
	}
	for {
		armed := false
		var armErr error
		err := q.rung.Read(func(bell uintptr) bool {
			var event unix.EpollEvent
			if !armed {
				armed, armErr = true, q.arm(bell, unix.EPOLL_CTL_MOD)
			}
			n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, bell, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
			return n == 1 || armErr != nil
		})
		if err = errors.Join(err, armErr); err != nil || take() {
			q.brisk.Store(time.Since(start) < 2*patienceForNext)
			return err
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
