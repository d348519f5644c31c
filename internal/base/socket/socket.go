// Package socket reads and writes sockets without telling Go's scheduler.
//
// Go treats every system call as one that may block. The first after an idle
// moment wakes the runtime's monitor thread, which then polls for a while, and
// that costs several times the call. A socket's calls never block, so there is
// nothing to monitor. Waiting and deadlines are still the runtime's.
package socket

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Wrap returns a cheaper form of a TCP or Unix stream. It returns any other connection as it is.
func Wrap(c net.Conn) net.Conn {
	s, ok := c.(stream)
	if _, wrapped := c.(*conn); wrapped || !ok {
		return c
	}
	raw, err := s.SyscallConn()
	if err != nil {
		return c
	}
	wrapped := &conn{stream: s, raw: raw}
	wrapped.in.init(syscall.SYS_READ)
	wrapped.out.init(syscall.SYS_WRITE)
	return wrapped
}

// Dial is net.Dialer's DialContext, and then Wrap.
func Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, network, addr)
	return Wrap(c), err
}

// Listener wraps each connection that l accepts.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return Wrap(c), err
}

type stream interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

type conn struct {
	stream
	raw     syscall.RawConn
	in, out transfer
	leave   func() // if it has a place in a Room
}

// transfer is the call in progress in one direction. It is kept here so that a call allocates nothing.
type transfer struct {
	sync.Mutex
	try   func(fd uintptr) (done bool)
	bytes []byte
	moved int
	errno syscall.Errno
}

func (t *transfer) init(trap uintptr) {
	t.try = func(fd uintptr) bool {
		var n uintptr
		for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
			n, _, t.errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&t.bytes[0])), uintptr(len(t.bytes)))
		}
		t.moved = int(n)
		return t.errno != syscall.EAGAIN
	}
}

// move makes one system call on p, once the socket is ready for it.
func (c *conn) move(t *transfer, op string, wait func(func(uintptr) bool) error, p []byte) (int, error) {
	t.bytes = p
	err := wait(t.try)
	t.bytes = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case t.errno != 0:
		err = os.NewSyscallError(op, t.errno)
	default:
		return t.moved, nil
	}
	return 0, &net.OpError{Op: op, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.in.Lock()
	defer c.in.Unlock()
	n, err := c.move(&c.in, "read", c.raw.Read, p)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.out.Lock()
	defer c.out.Unlock()
	for written < len(p) && err == nil {
		var n int
		n, err = c.move(&c.out, "write", c.raw.Write, p[written:])
		written += n
	}
	return written, err
}
