package mount

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	maxTransfer = 1 << 20 // of one READ or WRITE
	headroom    = 4096
	smallSize   = 4096 + headroom

	opRead, opGetXattr, opListXattr, opInit, opReadDir = 15, 22, 23, 26, 28
)

var (
	largeBuffers = sync.Pool{New: func() any { return new([maxTransfer + headroom]byte) }}
	smallBuffers = sync.Pool{New: func() any { return new([smallSize]byte) }}
)

// device is one mount's connection to the kernel.
//
// One goroutine waits for requests in Go's poller, so an idle mount holds no thread
// and no buffer. A request that has to wait does so inside away, which starts another
// goroutine to take its place. Each request is read and begun under one hold of the
// file system's lock, so they begin in the order in which the kernel queued them.
type device struct {
	file        *os.File
	queue       queue
	protocol    *fuse.ProtocolServer
	lock        sync.Locker
	beforeReply func()

	present atomic.Int32 // goroutines that are not away
	closing sync.Once
	closed  chan struct{} // no more requests will come
}

func newDevice(fd int, fs fuse.RawFileSystem, lock sync.Locker, beforeReply func()) (*device, error) {
	if err := unix.SetNonblock(fd, true); err != nil { // or NewFile leaves it out of Go's poller
		return nil, errors.Join(err, unix.Close(fd))
	}
	d := &device{file: os.NewFile(uintptr(fd), "/dev/fuse"), lock: lock, beforeReply: beforeReply, closed: make(chan struct{})}
	d.protocol = fuse.NewProtocolServer(fs, &fuse.MountOptions{
		MaxWrite:             maxTransfer,
		MaxBackground:        64,
		EnableLocks:          true,
		DisableReadDirPlus:   true,
		EnableSymlinkCaching: true,
		ExtraCapabilities:    fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_NO_OPENDIR_SUPPORT | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
	d.queue.fuse, _ = d.file.SyscallConn() // the file is not nil
	return d, nil
}

func (d *device) close() { _ = d.file.Close() }

// serve answers requests until the file system is unmounted or the device closed.
func (d *device) serve() {
	d.present.Add(1)
	crew.send(d)
	<-d.closed
}

// work answers requests for as long as no other goroutine is there to.
func (d *device) work() {
	for {
		for n := d.present.Load(); n > 1; n = d.present.Load() {
			if d.present.CompareAndSwap(n, n-1) {
				return
			}
		}
		request, err := d.await()
		if err != nil {
			d.closing.Do(func() { close(d.closed) })
			return
		}
		d.answer(request)
	}
}

// away runs something slow on behalf of a request.
func (d *device) away(wait func()) {
	d.leave()
	wait()
	d.present.Add(1)
}

func (d *device) leave() {
	if d.present.Add(-1) == 0 {
		d.present.Add(1)
		crew.send(d)
	}
}

// take returns the next request, and keeps the lock for answer. It returns EAGAIN if there is none yet.
func (d *device) take(fd uintptr) ([]byte, error) {
	large := largeBuffers.Get().(*[maxTransfer + headroom]byte)
	d.lock.Lock()
	n, err := transfer(unix.SYS_READ, fd, large[:])
	for err == unix.EINTR || err == unix.ENOENT { // its caller has gone
		n, err = transfer(unix.SYS_READ, fd, large[:])
	}
	if err != nil {
		d.lock.Unlock()
		largeBuffers.Put(large)
		return nil, err
	}
	return large[:n], nil
}

// await is take, but waits.
func (d *device) await() (request []byte, err error) {
	if closed := d.queue.await(func(fd uintptr) bool {
		request, err = d.take(fd)
		return err != unix.EAGAIN
	}); closed != nil {
		return nil, closed
	}
	return request, err
}

func (d *device) answer(request []byte) {
	large := (*[maxTransfer + headroom]byte)(request[:cap(request)])
	// A request may wait long, so it keeps the large buffer only if it needs it.
	small := smallBuffers.Get().(*[smallSize]byte)
	defer smallBuffers.Put(small)
	reply := small[:]
	op := binary.NativeEndian.Uint32(request[4:])
	switch {
	case op == opRead || op == opReadDir || op == opGetXattr || op == opListXattr:
		request, reply = small[:copy(small[:], request)], large[:]
		defer largeBuffers.Put(large)
	case len(request) <= headroom/2:
		request, reply = small[:copy(small[:], request)], small[headroom/2:]
		largeBuffers.Put(large)
	default:
		defer largeBuffers.Put(large)
	}
	n, _ := d.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	d.lock.Unlock()
	if op == opInit {
		limitPieces(reply[:n])
	}
	if n > 0 {
		d.beforeReply()
		_, _ = d.queue.transfer(unix.SYS_WRITE, reply[:n]) // fails if the caller has gone
	}
}

// writeSlowly is for a notice that may wait in the kernel.
func (d *device) writeSlowly(message []byte) (err error) {
	if closed := d.queue.fuse.Control(func(fd uintptr) { _, err = unix.Write(int(fd), message) }); closed != nil {
		return closed
	}
	return err
}

func (d *device) write(message []byte) error {
	_, err := d.queue.transfer(unix.SYS_WRITE, message)
	return err
}

func (d *device) notify(write func([]byte) error, code int32, data []byte, words ...uint64) error {
	buf := largeBuffers.Get().(*[maxTransfer + headroom]byte)
	defer largeBuffers.Put(buf)
	message := binary.NativeEndian.AppendUint32(buf[:0], uint32(16+8*len(words)+len(data)))
	message = binary.NativeEndian.AppendUint32(message, uint32(-code))
	message = binary.NativeEndian.AppendUint64(message, 0)
	for _, word := range words {
		message = binary.NativeEndian.AppendUint64(message, word)
	}
	return write(append(message, data...))
}

// store puts a whole file in the page cache. No read of it may be under way.
func (d *device) store(id uint64, data []byte) error {
	size := binary.NativeEndian.AppendUint32(make([]byte, 0, 8), uint32(len(data)))
	return d.notify(d.write, fuse.NOTIFY_STORE_CACHE, data, id, 0, binary.NativeEndian.Uint64(size[:8]))
}

// forgetNames makes the kernel look every name up again. It takes no lock, and
// fails before Linux 6.16.
func (d *device) forgetNames() error { return d.notify(d.write, fuse.NOTIFY_INC_EPOCH, nil) }

// forgetAttributes takes no lock either, and voids any reply that is on its way.
func (d *device) forgetAttributes(id uint64) error {
	return d.notify(d.write, fuse.NOTIFY_INVAL_INODE, nil, id, ^uint64(0), 0)
}

// forgetPages is forgetAttributes for contents too. It waits for their reads and writes.
func (d *device) forgetPages(id uint64) error {
	return d.notify(d.writeSlowly, fuse.NOTIFY_INVAL_INODE, nil, id, 0, 0)
}
