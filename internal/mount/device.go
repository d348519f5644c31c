package mount

import (
	"encoding/binary"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	maxTransfer = 1 << 20 // of one READ or WRITE
	headroom    = 4096
	smallSize   = 4096 + headroom

	opRead, opReadDir = 15, 28
)

var (
	largeBuffers = sync.Pool{New: func() any { return new([maxTransfer + headroom]byte) }}
	smallBuffers = sync.Pool{New: func() any { return new([smallSize]byte) }}
)

// device is one mount's connection to the kernel, served by go-fuse's own threads.
type device struct {
	file    *os.File
	conn    syscall.RawConn
	fs      fuse.RawFileSystem
	server  *fuse.Server
	present atomic.Int32
	closed  chan struct{}
}

func newDevice(fd int, fs fuse.RawFileSystem, _ func()) (d *device, err error) {
	d = &device{file: os.NewFile(uintptr(fd), "/dev/fuse"), fs: fs, closed: make(chan struct{})}
	d.conn, err = d.file.SyscallConn()
	return d, err
}

// answer serves INIT.
func (d *device) answer() bool {
	fd, err := unix.Dup(int(d.file.Fd()))
	if err == nil {
		d.server, err = fuse.NewServer(d.fs, "/dev/fd/"+strconv.Itoa(fd), &fuse.MountOptions{
			MaxWrite: maxTransfer, MaxBackground: 64, EnableLocks: true, DisableXAttrs: true, DisableReadDirPlus: true, EnableSymlinkCaching: true,
			ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_NO_OPENDIR_SUPPORT, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		})
	}
	return err == nil
}

func (d *device) serve() {
	if d.server != nil {
		d.server.Serve()
	}
	close(d.closed)
}

func (*device) away(wait func()) { wait() }
func (*device) leave()           {}

func (d *device) write(message []byte) (err error) {
	if closed := d.conn.Control(func(fd uintptr) { _, err = unix.Write(int(fd), message) }); closed != nil {
		return closed
	}
	return err
}

func (d *device) notify(code int32, data []byte, words ...uint64) error {
	buf := largeBuffers.Get().(*[maxTransfer + headroom]byte)
	defer largeBuffers.Put(buf)
	message := binary.NativeEndian.AppendUint32(buf[:0], uint32(16+8*len(words)+len(data)))
	message = binary.NativeEndian.AppendUint32(message, uint32(-code))
	message = binary.NativeEndian.AppendUint64(message, 0)
	for _, word := range words {
		message = binary.NativeEndian.AppendUint64(message, word)
	}
	return d.write(append(message, data...))
}

// store puts a whole file in the page cache. It waits for reads of it.
func (d *device) store(id uint64, data []byte) error {
	size := binary.NativeEndian.AppendUint32(make([]byte, 0, 8), uint32(len(data)))
	return d.notify(fuse.NOTIFY_STORE_CACHE, data, id, 0, binary.NativeEndian.Uint64(size[:8]))
}

// forgetNames makes the kernel look every name up again. It takes no lock, and
// fails before Linux 6.16.
func (d *device) forgetNames() error { return d.notify(fuse.NOTIFY_INC_EPOCH, nil) }

// forgetAttributes takes no lock either, and voids any reply that is on its way.
func (d *device) forgetAttributes(id uint64) error {
	return d.notify(fuse.NOTIFY_INVAL_INODE, nil, id, ^uint64(0), 0)
}

// forgetPages is forgetAttributes for contents too. It waits for their reads and writes.
func (d *device) forgetPages(id uint64) error {
	return d.notify(fuse.NOTIFY_INVAL_INODE, nil, id, 0, 0)
}
