package sharedfs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (m *FS) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	n, off, length := m.nodes.get(in.NodeId), int64(in.Offset), int64(in.Length)
	grows := in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0
	if grows && off+length > filewire.MaxSize {
		return m.status(filewire.ErrTooLarge)
	}
	if err := m.failEdit(n, in.Fh, false); err != nil {
		return m.status(err)
	}
	switch in.Mode &^ unix.FALLOC_FL_KEEP_SIZE {
	case 0:
	case unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE:
		if err := m.announced(m.punch(in.Unique, n, min(off, filewire.MaxSize), min(length, filewire.MaxSize))); err != nil {
			return m.status(err)
		}
		m.dropPassed(n, off, off+length)
	default:
		return fuse.ENOTSUP
	}
	if !grows {
		return fuse.OK
	}
	d, err := m.editBy(n, writer{in.Fh, in.Pid}, false, func(d *draft) bool { return !d.edit.Append })
	if err == nil { // even if it seems long enough, since another client may have shortened it
		d.edit.Extend, d.edit.Modified = max(d.edit.Extend, off+length), new(d.changed)
		m.noteReach(n, off+length, off+length)
	}
	return m.status(err)
}

func (m *FS) punch(request uint64, n *node, off, length int64) error {
	return m.amend(request, n, filewire.Edit{Punch: &filewire.Range{Offset: off, Length: length}}, func() error {
		return unix.Fallocate(int(n.scratch.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, length)
	})
}

// Lseek is asked only for the next data or hole.
func (m *FS) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	n, off := m.nodes.get(in.NodeId), int64(in.Offset)
	m.launder(n)
	_ = m.flush(n) // its writer hears of a failure
	if err := m.refresh(n); err != nil {
		return m.status(err)
	}
	if n.scratch != nil {
		found, err := unix.Seek(int(n.scratch.Fd()), off, int(in.Whence))
		out.Offset = uint64(found)
		return fuse.ToStatus(err)
	}
	if off < 0 || off >= n.file.Size {
		return fuse.Status(syscall.ENXIO)
	}
	found := false
	err := m.cache.EachStored(m.ctx, n.file, off, m.Unlocked, func(run filewire.Range) bool {
		if in.Whence == unix.SEEK_DATA {
			off, found = max(off, run.Offset), true
			return false
		}
		if run.Offset <= off {
			off = run.Offset + run.Length
		}
		return run.Offset <= off
	})
	if err == nil && in.Whence == unix.SEEK_DATA && !found {
		return fuse.Status(syscall.ENXIO)
	}
	out.Offset = uint64(off)
	return m.status(err)
}

// stored is how many of a file's bytes are not holes, or may not be.
func (n *node) stored(size int64) int64 {
	if n.scratch != nil || !n.file.Mode.IsRegular() {
		return size
	}
	stored := n.file.Stored()
	if n.draft != nil {
		stored += int64(n.draft.bytes)
	}
	if n.writers > 0 { // a mapping may have been filled, and tar takes a file with no blocks for one hole
		stored = max(stored, 1)
	}
	return min(stored, size)
}
