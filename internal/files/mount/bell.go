package mount

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bell is one epoll for all of a process's devices, so that a mount takes no descriptor
// but its own. It reports a device once each time that it is asked to. In Go's
// poller, a device would wake a thread for every request.
type bell struct {
	fd      int
	waiters sync.Map // a device's descriptor → chan struct{}
}

var processBell = sync.OnceValues(func() (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	b := &bell{fd: fd}
	polled, err := os.NewFile(uintptr(fd), "epoll").SyscallConn()
	if err == nil {
		go func() { _ = polled.Read(b.ring) }() // for as long as the process runs
	}
	return b, err
})

// ring wakes the waiter of each device that has a request.
func (b *bell) ring(epoll uintptr) (done bool) {
	var events [64]unix.EpollEvent
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno != 0 {
			continue // interrupted
		}
		for _, event := range events[:n] {
			if waiter, ok := b.waiters.Load(event.Fd); ok {
				wake(waiter.(chan struct{}))
			}
		}
		if int(n) < len(events) {
			return false
		}
	}
}

func wake(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default: // it has yet to hear the last ring
	}
}

// arm adds a device, asks for one more report of it, or takes it away.
func (b *bell) arm(op, device uintptr) unix.Errno {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(device)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(b.fd), op, device, uintptr(unsafe.Pointer(&event)), 0, 0)
	return errno
}
