package localfs

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/fault"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// directHandle is that of a descriptor which bypasses the page cache. Others have none.
const directHandle = 1

// aheadBytes is the most that is fetched ahead of a sequential reader.
const aheadBytes = 8 << 20

// Open and Flush decline, after which the kernel sends neither. It still writes a file's mappings back when that is closed.
func (*FS) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

func (*FS) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

func (m *FS) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	n, off := m.tree.Node(in.NodeId), int64(in.Offset)
	m.guide.unread = 0
	if end := off + int64(len(buf)); len(buf) >= filecache.SmallFile { // the kernel is reading ahead
		m.tree.Prefetch(n, end, end+min(end, aheadBytes))
	}
	if !n.Paged && n.Stored() == 0 { // which is about to change
		_ = m.device.ForgetAttributes(n.ID)
	}
	n.Paged, m.paged = true, true
	read, err := m.readAfterMove(n, in, buf)
	read, err = m.amendRead(n, in, buf, read, err)
	m.tree.See(n, off, read)
	return fuse.ReadResultData(read), m.status(err)
}

func (m *FS) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	n, paged := m.tree.Node(in.NodeId), in.WriteFlags&fuse.WRITE_CACHE != 0
	fault.Point("mount.write")
	if paged {
		m.pagedWrites++
		m.passed[in.NodeId].CopyTo(data, int64(in.Offset))
	}
	appends := !paged && in.Flags&syscall.O_APPEND != 0
	m.tree.See(n, int64(in.Offset), data)
	var err error
	if _, written := m.device.Noted(in.Unique); !written {
		err = m.tree.Write(n, local.Write{Offset: int64(in.Offset), Appends: appends, Data: data, Paged: paged, Unprivilege: in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0})
	}
	if appends && err == nil { // any other write can be made again
		m.device.Note(in.Unique, kernel.Progress{})
	}
	if appends && err == nil {
		m.checkAppend(n, int64(in.Offset)+int64(len(data)))
	}
	direct := !paged && in.Fh == directHandle
	switch {
	case !direct:
		n.Paged, m.paged = true, true
		m.tree.ExpectWrite(n) // the kernel's question may have come before a reset, and it will not ask again
		if !paged && !appends && err != nil {
			m.unlocked(func() { m.device.ForgetRefused(in) })
		}
	case n.Paged && appends:
		m.dropPassed(n, filewire.Write{})
	case n.Paged: // older kernels drop its pages only before the write, and a reader may have come in between
		m.dropPassed(n, filewire.Write{Offset: int64(in.Offset), Data: data})
	}
	if err == nil && direct && in.Flags&syscall.O_DSYNC != 0 { // for the others the kernel sends FSYNC
		err = m.tree.SyncFile(n)
	}
	return in.Size, m.status(err)
}

// dropPassed follows a write that has gone past the page cache.
func (m *FS) dropPassed(n *local.Node, write filewire.Write) {
	m.passed[n.ID] = write
	m.unlocked(func() { _ = m.device.ForgetPages(n.ID) })
	delete(m.passed, n.ID)
}

func (m *FS) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	mode := in.Mode &^ unix.FALLOC_FL_KEEP_SIZE
	if mode != 0 && mode != unix.FALLOC_FL_PUNCH_HOLE && mode != unix.FALLOC_FL_ZERO_RANGE {
		return fuse.ENOTSUP
	}
	r := filewire.Range{Offset: int64(in.Offset), Length: int64(in.Length)}
	return m.status(m.tree.Allocate(m.tree.Node(in.NodeId), r, mode != 0, mode == in.Mode))
}

// Fsync acknowledges every change so far, to whichever file, since they are sent in order.
func (m *FS) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return m.status(m.tree.SyncFile(m.tree.Node(in.NodeId)))
}

// FsyncDir may follow a syncfs, which may have returned before its writes had arrived.
func (m *FS) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	m.awaitPagedWrites()
	return m.status(m.tree.Sync())
}

// awaitPagedWrites lets in the writes that the kernel has been holding back behind others, if any have come lately.
func (m *FS) awaitPagedWrites() {
	const lull, limit = 2 * time.Millisecond, 1000
	for i := 0; i < limit && m.syncedAt != m.pagedWrites; i++ {
		m.syncedAt = m.pagedWrites
		m.unlocked(func() { time.Sleep(lull) })
	}
}

// WriteBack implements local.Kernel. The kernel does not say which files are mapped, so a scout calls
// syncfs. If none can, all pages are dropped, which is slower and writes the changed ones first.
func (m *FS) WriteBack() {
	m.tree.Lock()
	defer m.tree.Unlock()
	if !m.paged {
		return
	}
	if m.scoutSyncs() {
		m.awaitPagedWrites()
		return
	}
	var paged []uint64
	for n := range m.tree.Known {
		if n.Paged {
			paged = append(paged, n.ID)
		}
	}
	m.unlocked(func() {
		for _, id := range paged {
			_ = m.device.ForgetPages(id)
		}
	})
}

func (m *FS) unlocked(slow func()) {
	m.tree.Unlock()
	defer m.tree.Lock()
	m.device.Away(slow)
}
