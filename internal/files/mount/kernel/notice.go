package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/base/fault"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// NoticeRoom is what a notice with three words takes before its data.
const NoticeRoom = outHeaderSize + 3*8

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

// Store puts a whole file, which follows NoticeRoom in buf, in the page cache. No read of it may be under way.
func (d *Device) Store(id uint64, buf []byte) error {
	return d.write(storeNotice(id, buf))
}

func storeNotice(id uint64, buf []byte) []byte {
	var size [8]byte
	binary.NativeEndian.PutUint32(size[:], uint32(len(buf)-NoticeRoom))
	return notice(buf, fuse.NOTIFY_STORE_CACHE, len(buf)-NoticeRoom, id, 0, binary.NativeEndian.Uint64(size[:]))
}

// ForgetNames makes the kernel look every name up again. It takes no lock, and
// fails before Linux 6.16.
func (d *Device) ForgetNames() error { return d.write(notice(nil, fuse.NOTIFY_INC_EPOCH, 0)) }

// ForgetAttributes takes no lock either, and voids any reply that is on its way.
func (d *Device) ForgetAttributes(id uint64) error {
	return d.write(notice(nil, fuse.NOTIFY_INVAL_INODE, 0, id, ^uint64(0), 0))
}

// ForgetPages is forgetAttributes for contents too. It waits for their reads and writes, without the lock.
func (d *Device) ForgetPages(id uint64) error {
	d.awaitHolders(id)
	fault.Point("mount.notice")
	return d.ForgetListing(id)
}

// ForgetFirstPage is ForgetPages for that one.
func (d *Device) ForgetFirstPage(id uint64) {
	d.awaitHolders(id)
	d.ForgetRange(id, 0, 1)
}

// ForgetPagesAround is ForgetPages for a file with reads that are being kept waiting. It leaves out their ranges, which are in order.
func (d *Device) ForgetPagesAround(id uint64, reads []filewire.Range) {
	var from int64
	for _, r := range reads {
		if r.Offset > from {
			d.ForgetRange(id, from, r.Offset-from)
		}
		from = max(from, r.Offset+r.Length)
	}
	d.ForgetRange(id, from, 0) // to the end
}

// ForgetRange drops the pages that a range touches, none of which its caller's request may have locked. It is called without the lock.
func (d *Device) ForgetRange(id uint64, off, length int64) {
	_ = d.writeSlowly(notice(nil, fuse.NOTIFY_INVAL_INODE, 0, id, uint64(off), uint64(length))) // it fails if the kernel has forgotten the file
}

// StartForgetting drops some of a file's pages, for a write that has yet to be answered. The write may have one of them locked, and its request
// does not say so. This therefore returns once they are gone, or the notice has unmapped them and sleeps on a page.
// Either way gone is called in the end. Both are called without the lock.
func (d *Device) StartForgetting(id uint64, off, length int64, gone func()) {
	const looks, pause = 3, time.Millisecond
	thread, done := make(chan string, 1), make(chan struct{})
	go func() {
		defer gone()
		defer close(done)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		self, _ := os.Readlink("/proc/thread-self")
		thread <- self
		d.ForgetRange(id, off, length)
	}()
	path := "/proc/" + <-thread + "/status"
	for asleep := 0; asleep < looks; {
		select {
		case <-done:
			return
		case <-time.After(pause):
		}
		asleep++
		if status, err := os.ReadFile(path); err == nil && !bytes.Contains(status, []byte("\nState:\tD")) {
			asleep = 0
		}
	}
}

// ForgetRefused is StartForgetting for a write through the page cache that is about to fail, or that the mount has amended. Some kernels keep the bytes even of the first.
func (d *Device) ForgetRefused(in *fuse.WriteIn) {
	d.StartForgetting(in.NodeId, int64(in.Offset), int64(in.Size), func() {})
}

// ForgetListing is forgetPages for a directory, whose pages no request holds.
func (d *Device) ForgetListing(id uint64) error {
	return d.writeSlowly(notice(nil, fuse.NOTIFY_INVAL_INODE, 0, id, 0, 0))
}

// ForgetName makes the kernel look a name up again. With keep it goes on using the entry if
// the answer is the same. It waits for the calls that have the directory locked, without the lock.
func (d *Device) ForgetName(dir uint64, name string, keep bool) error {
	const expireOnly = 1
	var flags uint32
	if keep {
		flags = expireOnly
	}
	word := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(len(name))), flags)
	message := notice(make([]byte, NoticeRoom+len(name)), fuse.NOTIFY_INVAL_ENTRY, len(name)+1, dir, binary.NativeEndian.Uint64(word))
	copy(message[len(message)-len(name)-1:], name)
	d.awaitHolders(dir)
	return d.writeSlowly(message)
}

// Prune makes the kernel drop the nodes' entries, unless they are in use or have something mounted on them.
func (d *Device) Prune(ids []uint64) error { return d.writeSlowly(pruneNotice(ids)) }

// CanPrune is true from Linux 6.18 on.
func (d *Device) CanPrune() bool { return d.write(pruneNotice(nil)) == nil }

func pruneNotice(ids []uint64) []byte {
	count := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(len(ids))), 0)
	return notice(nil, fuse.NOTIFY_PRUNE, 0, append([]uint64{binary.NativeEndian.Uint64(count), 0}, ids...)...)
}

// holders counts, by node, the requests whose callers have its pages, or the directory, locked.
//
// A notice that waits for such a lock cannot be interrupted. If this process were killed meanwhile, only its heir
// could let it end, and that may be killed with it. Therefore a notice first waits here, for as long as those requests are stalled.
type holders []holding

type holding struct {
	node         uint64
	begun, ended int
}

// of returns nil if no request holds the node. There are seldom more than a few that do.
func (h holders) of(node uint64) *holding {
	for i := range h {
		if h[i].node == node {
			return &h[i]
		}
	}
	return nil
}

// add returns the node that a request holds, or zero.
func (h *holders) add(request []byte) uint64 {
	in := at[fuse.InHeader](request)
	switch op := in.Opcode; {
	case op == opWrite && at[fuse.WriteIn](request).WriteFlags&fuse.WRITE_LOCKOWNER == 0:
	case op == opRead || op == opLookup || op == opSetAttr || op == opCreate || op == opRename2 || op == opReadDir || op == opReadDirPlus:
	case op >= opSymlink && op <= opLink:
	default:
		return 0
	}
	if held := h.of(in.NodeId); held != nil {
		held.begun++
	} else {
		*h = append(*h, holding{node: in.NodeId, begun: 1})
	}
	return in.NodeId
}

func (h *holders) remove(node uint64) {
	held := h.of(node)
	held.ended++
	if last := len(*h) - 1; held.begun == held.ended {
		*held, *h = (*h)[last], (*h)[:last]
	}
}

// awaitHolders returns once as many requests have ended as now hold a node. It takes the lock itself.
func (d *Device) awaitHolders(id uint64) {
	look := func() holding {
		d.lock.Lock()
		defer d.lock.Unlock()
		return *cmp.Or(d.holders.of(id), &holding{})
	}
	first := look()
	for now, pause := first, 50*time.Microsecond; now.begun >= first.begun && now.ended < first.begun && !d.crashed.Load(); now = look() {
		time.Sleep(pause)
		pause = min(2*pause, 10*time.Millisecond)
	}
}

// Evict is Prune for any number of nodes. It returns once the kernel is likely to have said which it has forgotten.
func (d *Device) Evict(ids []uint64) {
	const atOnce, forgetWait = 256, 10 * time.Millisecond
	slices.Sort(ids)
	slices.Reverse(ids) // a directory can go only after its files, which mostly have later ids
	for some := range slices.Chunk(ids, atOnce) {
		if d.Prune(some) != nil {
			return
		}
	}
	time.Sleep(forgetWait)
}
