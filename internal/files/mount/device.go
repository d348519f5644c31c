package mount

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	maxTransfer = 1 << 20 // of one READ or WRITE
	headroom    = 4096
	smallSize   = 4096 + headroom

	opLookup, opGetAttr, opOpen, opRead, opRelease                         = 1, 3, 14, 15, 18
	opGetXattr, opListXattr, opInit, opReadDir, opInterrupt, opReadDirPlus = 22, 23, 26, 28, 36, 44
)

var (
	largeBuffers = sync.Pool{New: func() any { return new([maxTransfer + headroom]byte) }}
	smallBuffers = sync.Pool{New: func() any { return new([smallSize]byte) }}
)

// device is one mount's connection to the kernel.
//
// The process's crew serves it, so an idle mount holds no thread and no buffer. A request that has
// to wait does so inside away, and the crew goes on without it. Each request is read and begun under
// one hold of the file system's lock, so they begin in the order in which the kernel queued them.
type device struct {
	queue
	fs          fuse.RawFileSystem
	protocol    *fuse.ProtocolServer
	lock        sync.Locker
	beforeReply func()

	storm  storm // guarded by lock
	crew   *hands
	ending sync.Once
	closed chan struct{} // no more requests will come
}

// sharedOptions are for a mount whose branch others may write.
var sharedOptions = fuse.MountOptions{
	MaxWrite:             maxTransfer,
	MaxBackground:        64,
	EnableLocks:          true,
	EnableSymlinkCaching: true,
	ExtraCapabilities:    fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_NO_OPENDIR_SUPPORT | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_READDIRPLUS_AUTO,
	DisabledCapabilities: fuse.CAP_PASSTHROUGH,
}

func newDevice(fd int, fs fuse.RawFileSystem, lock sync.Locker, beforeReply func(), options fuse.MountOptions) (*device, error) {
	d := &device{fs: fs, lock: lock, beforeReply: beforeReply, closed: make(chan struct{})}
	d.protocol = fuse.NewProtocolServer(fs, &options)
	var err error
	if d.crew, err = crew(); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return d, d.open(fd)
}

// serve answers requests until the file system is unmounted or the device closed.
func (d *device) serve() {
	if err := d.crew.add(d); err != nil {
		slog.Error("cannot serve a mount", "error", err)
		return
	}
	<-d.closed
}

func (d *device) close() {
	d.crew.remove(d)
	d.queue.close()
	d.end()
}

func (d *device) end() { d.ending.Do(func() { close(d.closed) }) }

// work answers requests until there is none, and reports whether the next is likely to come at once.
func (d *device) work() (hurried bool) {
	for {
		request, hurried := d.next()
		if request == nil {
			return hurried
		}
		d.answer(request)
	}
}

// away runs something slow on behalf of a request.
func (d *device) away(wait func()) {
	d.crew.leave(d)
	wait()
	d.crew.join()
}

// next returns a request with the lock held, or nil if there is none yet.
func (d *device) next() (request []byte, hurried bool) {
	large := largeBuffers.Get().(*[maxTransfer + headroom]byte)
	d.lock.Lock()
	n, err := d.read(large[:])
	d.storm.note(err == nil)
	if err == nil {
		return large[:n], false
	}
	hurried = d.storm.run >= stormLength
	d.lock.Unlock()
	largeBuffers.Put(large)
	if err != unix.EAGAIN {
		d.end()
	}
	return nil, hurried
}

func (d *device) answer(request []byte) {
	large := (*[maxTransfer + headroom]byte)(request[:cap(request)])
	// A request may wait long, so it keeps the large buffer only if it needs it.
	small := smallBuffers.Get().(*[smallSize]byte)
	defer smallBuffers.Put(small)
	reply := small[:]
	op := binary.NativeEndian.Uint32(request[4:])
	switch {
	case op == opRead || op == opReadDir || op == opReadDirPlus || op == opGetXattr || op == opListXattr:
		request, reply = small[:copy(small[:], request)], large[:]
		defer largeBuffers.Put(large)
	case len(request) <= headroom/2:
		request, reply = small[:copy(small[:], request)], small[headroom/2:]
		largeBuffers.Put(large)
	default:
		defer largeBuffers.Put(large)
	}
	n := answerDirectly(d.fs, request, reply)
	if n == 0 {
		n, _ = d.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	}
	d.lock.Unlock()
	if op == opInit {
		amendInit(request, reply[outHeaderSize:])
	}
	// Requests begin in order, so an interrupt that finds none need not be sent again.
	if n > 0 && op != opInterrupt {
		d.beforeReply()
		_ = d.write(reply[:n]) // fails if the caller has gone
	}
}

// amendInit sets what go-fuse has no option for. It ties the size of a write to the number
// of pages. And to a shared mount READDIRPLUS is of use only with epochs, before which it gets a single page.
func amendInit(request, reply []byte) {
	const firstWithEpochs = 44
	out := at[fuse.InitOut](reply)
	out.MaxWrite = maxPiece
	if at[fuse.InitIn](request).Minor < firstWithEpochs && out.Flags&fuse.CAP_READDIRPLUS_AUTO != 0 {
		out.Flags &^= fuse.CAP_READDIRPLUS | fuse.CAP_READDIRPLUS_AUTO
	}
}

// noticeRoom is what a notice with three words takes before its data.
const noticeRoom = outHeaderSize + 3*8

// notice writes a header and words at the start of buf, where data of that size follows them.
func notice(buf []byte, code int32, size int, words ...uint64) []byte {
	length := outHeaderSize + 8*len(words) + size
	buf = binary.NativeEndian.AppendUint32(buf[:0], uint32(length))
	buf = binary.NativeEndian.AppendUint32(buf, uint32(-code))
	buf = binary.NativeEndian.AppendUint64(buf, 0)
	for _, word := range words {
		buf = binary.NativeEndian.AppendUint64(buf, word)
	}
	return buf[:length]
}

// store puts a whole file, which follows noticeRoom in buf, in the page cache. No read of it may be under way.
func (d *device) store(id uint64, buf []byte) error {
	var size [8]byte
	binary.NativeEndian.PutUint32(size[:], uint32(len(buf)-noticeRoom))
	return d.write(notice(buf, fuse.NOTIFY_STORE_CACHE, len(buf)-noticeRoom, id, 0, binary.NativeEndian.Uint64(size[:])))
}

// forgetNames makes the kernel look every name up again. It takes no lock, and
// fails before Linux 6.16.
func (d *device) forgetNames() error { return d.write(notice(nil, fuse.NOTIFY_INC_EPOCH, 0)) }

// forgetAttributes takes no lock either, and voids any reply that is on its way.
func (d *device) forgetAttributes(id uint64) error {
	return d.write(notice(nil, fuse.NOTIFY_INVAL_INODE, 0, id, ^uint64(0), 0))
}

// forgetPages is forgetAttributes for contents too. It waits for their reads and writes.
func (d *device) forgetPages(id uint64) error {
	return d.writeSlowly(notice(nil, fuse.NOTIFY_INVAL_INODE, 0, id, 0, 0))
}
