package kernel

import (
	"cmp"
	"errors"
	"os"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Queue is the kernel's queue of one mount's requests. Its calls tell Go's scheduler
// nothing, as package socket's do and for the same reason, and allocate nothing.
type Queue struct {
	file *os.File // which is not in Go's poller, having been blocking when it was made

	heir Heir // nil if it needs none

	closing sync.RWMutex // keeps fd from being given to another file during a call
	fd      int          // -1 once closed
}

// File returns a FUSE device as one that Go's poller leaves alone.
func File(fd int) *os.File {
	_ = unix.SetNonblock(fd, false)  // or it is no descriptor, as its first use will say
	defer unix.SetNonblock(fd, true) //nolint:errcheck // likewise
	return os.NewFile(uintptr(fd), "/dev/fuse")
}

func (q *Queue) close() {
	q.closing.Lock()
	defer q.closing.Unlock()
	if q.heir != nil {
		q.heir.Revoke()
	}
	_ = q.file.Close()
	q.fd = -1
}

func (q *Queue) control(call func(fd int) error) error {
	q.closing.RLock()
	defer q.closing.RUnlock()
	if q.fd < 0 {
		return os.ErrClosed
	}
	return call(q.fd)
}

// transfer is a read or write that cannot block.
func (q *Queue) transfer(trap uintptr, buf []byte) (int, error) {
	q.closing.RLock()
	defer q.closing.RUnlock()
	if q.fd < 0 {
		return 0, os.ErrClosed
	}
	n, _, errno := unix.RawSyscall(trap, uintptr(q.fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (q *Queue) read(buf []byte) (int, error) {
	for {
		if n, err := q.transfer(unix.SYS_READ, buf); err != unix.EINTR && err != unix.ENOENT { // its caller has gone
			return n, err
		}
	}
}

// queued reports whether a request is waiting to be read. None is once the mount has ended.
func (q *Queue) queued() bool {
	var asked [1]unix.PollFd
	err := q.control(func(fd int) error {
		asked[0] = unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}
		_, err := unix.Poll(asked[:], 0) // a signal interrupts it only if there is none
		return err
	})
	return err == nil && asked[0].Revents == unix.POLLIN
}

// write sends a reply, or a notice that cannot block.
func (q *Queue) write(message []byte) error {
	_, err := q.transfer(unix.SYS_WRITE, message)
	return err
}

// writeSlowly sends a notice that may wait in the kernel. It may be waiting for a request that sends another, so they must not take turns, as they would in file.Write.
func (q *Queue) writeSlowly(message []byte) error {
	return q.slowly(func(fd int) (err error) {
		for err = unix.EINTR; err == unix.EINTR; {
			_, err = unix.Write(fd, message)
		}
		return err
	})
}

// slowly is control for a call that may wait in the kernel for a request to be answered.
func (q *Queue) slowly(call func(fd int) error) (err error) {
	if q.heir != nil {
		q.heir.Bequeath()
	}
	raw, err := q.file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = call(int(fd)) })
	return errors.Join(closed, err)
}

// Sleeping and being woken take longer than answering a request. So while a program is
// making one after another, as grep does, a hand looks for the next for a moment
// before it sleeps. That costs more CPU than it saves, so it takes a long run to start it.
const (
	patienceForNext = 100 * time.Microsecond
	stormLength     = 64
)

// storm tells whether a queue is in such a run.
type storm struct {
	run  int           // requests that each came hard on the one before
	idle time.Duration // since when there has been none, after started; zero if there is one
}

// note takes in whether a read found a request.
func (s *storm) note(found bool) {
	switch {
	case found:
		s.run++
		if s.idle != 0 && time.Since(started)-s.idle > 2*patienceForNext {
			s.run = min(s.run, 2*stormLength) / 2
		}
		s.idle = 0
	case s.idle == 0:
		s.idle = time.Since(started)
	}
}

// MountAgain returns the root of another mount of the file system, which is in no namespace and ends when it is closed. It takes root, and Linux 5.15.
func (q *Queue) MountAgain() (root int, err error) {
	config, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(config)
	if err := q.slowly(func(fd int) error {
		return cmp.Or(unix.FsconfigSetString(config, "fd", strconv.Itoa(fd)), unix.FsconfigCreate(config))
	}); err != nil {
		return 0, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
}

// DeviceAt returns the number of the file system that holds dir, without asking it, or zero.
func DeviceAt(from int, dir string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(from, dir, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, 0, &stat) != nil {
		return 0
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}

// FailRequests fails those that are waiting and, from Linux 6.9 on, those that the mount process had begun. The device does not block.
func FailRequests(fd int) {
	large := takeLarge()
	defer large.release()
	request := large[:]
	const most = 1 << 12 // so that other devices get their turn
	_, _ = unix.Write(fd, notice(nil, fuse.NOTIFY_RESEND, 0))
	for range most {
		if _, err := unix.Read(fd, request); err != nil {
			return
		}
		reply := make([]byte, outHeaderSize)
		frame(at[fuse.InHeader](request), fuse.Status(unix.ENOTCONN), 0, reply)
		_, _ = unix.Write(fd, reply) // some take none
	}
}

// Heir keeps a copy of a device in another process. Either method may be called again.
type Heir interface {
	Bequeath()
	Revoke()
}
