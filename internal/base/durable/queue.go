package durable

import (
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queue makes one write at a time through Linux's asynchronous I/O. The kernel
// signals an eventfd at its end, which the runtime polls along with the sockets.
type queue struct {
	file    *os.File
	context uintptr
	events  *os.File
	poller  syscall.RawConn
	request request
}

// request is struct iocb.
type request struct {
	_              [16]byte
	opcode, _      uint16
	file           uint32
	buffer, length uint64
	offset, _      int64
	flags, events  uint32
}

// completion is struct io_event.
type completion struct{ _, _, result, _ int64 }

const opcodeWrite, flagEvents = 1, 1

func newQueue(file *os.File) (*queue, error) {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return nil, err
	}
	events, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	q := &queue{file: file, events: os.NewFile(uintptr(events), "eventfd")}
	q.request = request{opcode: opcodeWrite, file: uint32(file.Fd()), flags: flagEvents, events: uint32(events)}
	q.poller, _ = q.events.SyscallConn() // it fails only for a nil file
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		_ = q.events.Close()
		return nil, errno
	}
	return q, nil
}

func (q *queue) write(blocks []byte, offset int64) error {
	defer runtime.KeepAlive(blocks)
	request := &q.request
	request.buffer, request.length, request.offset = uint64(uintptr(unsafe.Pointer(&blocks[0]))), uint64(len(blocks)), offset
	var done completion
	var errno syscall.Errno
	submitted := false
	// The poller forgets earlier signals as Read begins, so the write starts inside it.
	err := q.poller.Read(func(uintptr) bool {
		if !submitted {
			submitted = true
			_, _, errno = unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&request)))
			return errno != 0
		}
		var now unix.Timespec
		var n uintptr
		for errno = unix.EINTR; errno == unix.EINTR; {
			n, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&done)), uintptr(unsafe.Pointer(&now)), 0)
		}
		return n != 0
	})
	switch {
	case err != nil:
	case errno != 0:
		err = errno
	case done.result < 0:
		err = syscall.Errno(-done.result)
	case done.result < int64(len(blocks)):
		err = io.ErrShortWrite
	default:
		return nil
	}
	return &os.PathError{Op: "write", Path: q.file.Name(), Err: err}
}

func (q *queue) close() error {
	if q == nil {
		return nil
	}
	go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0) }() // it takes tens of milliseconds
	return q.events.Close()
}
