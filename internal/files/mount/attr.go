package mount

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const rootMode = fs.ModeDir | 0o755

var modeBits = []struct {
	mode       fs.FileMode
	unix, mask uint32
}{
	{fs.ModeDir, syscall.S_IFDIR, syscall.S_IFMT},
	{fs.ModeSymlink, syscall.S_IFLNK, syscall.S_IFMT},
	{fs.ModeNamedPipe, syscall.S_IFIFO, syscall.S_IFMT},
	{fs.ModeSocket, syscall.S_IFSOCK, syscall.S_IFMT},
	{fs.ModeDevice, syscall.S_IFBLK, syscall.S_IFMT},
	{fs.ModeCharDevice, syscall.S_IFCHR, syscall.S_IFMT},
	{fs.ModeSetuid, syscall.S_ISUID, syscall.S_ISUID},
	{fs.ModeSetgid, syscall.S_ISGID, syscall.S_ISGID},
	{fs.ModeSticky, syscall.S_ISVTX, syscall.S_ISVTX},
}

func unixMode(mode fs.FileMode) uint32 {
	unix := uint32(mode.Perm())
	if mode.IsRegular() {
		unix |= syscall.S_IFREG
	}
	for _, bit := range modeBits {
		if mode&bit.mode != 0 {
			unix |= bit.unix
		}
	}
	return unix
}

func fileMode(unix uint32) fs.FileMode {
	mode := fs.FileMode(unix).Perm()
	for _, bit := range modeBits {
		if unix&bit.mask == bit.unix {
			mode |= bit.mode
		}
	}
	return mode
}

func (m *fileSystem) describe(n *node, out *fuse.Attr) {
	file := n.draft.over(n.file)
	links := max(1, uint32(len(file.Links)), n.links)
	if n.nameless {
		links = 0
	}
	m.users.describe(&file, n.stored(file.Size), links, out)
}

// describe fills in the attributes of a file that takes so many bytes.
func (u users) describe(file *filewire.File, stored int64, links uint32, out *fuse.Attr) {
	*out = fuse.Attr{
		Ino: file.Inode, Size: uint64(file.Size), Blocks: uint64(stored+511) / 512, Blksize: 64 << 10,
		Mode: unixMode(file.Mode), Nlink: links, Owner: fuse.Owner{Uid: file.UID, Gid: file.GID},
	}
	modified, changed := time.Unix(0, file.Modified), time.Unix(0, file.Changed)
	out.SetTimes(&modified, &modified, &changed)
	if u.shown != nil {
		out.Owner = *u.shown
	}
}

func (m *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := m.nodes[in.NodeId]
	m.passGuard(n)
	for {
		if err := m.refresh(n); err != nil {
			return m.status(err)
		}
		m.tell(n, &out.Attr)
		out.SetTimeout(m.attrTimeout(n))
		if !m.scan.tainted || !n.file.Mode.IsDir() {
			return fuse.OK
		}
		m.wait()
	}
}

// SetAttr commits at once, unless it is part of writing a file: ftruncate, or a
// change of attributes by the thread whose writes are still in the draft.
func (m *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := m.nodes[in.NodeId]
	m.users.restrict(in, n.file)
	size, resize := in.GetSize()
	if size > filewire.MaxSize {
		return m.status(filewire.ErrTooLarge)
	}
	accepted := false
	d, err := m.edit(n, func(d *draft) bool {
		accepted = d.accepted
		return !resize || !d.edit.Append
	})
	if err != nil {
		return m.status(err)
	}
	_, byHandle := in.GetFh()
	writing := n.writers > 0 && (resize && byHandle || !resize && d.author == in.Pid && in.Pid != 0)
	d.accepted = accepted || writing
	if resize {
		d.truncate(int64(size))
	}
	if mode, ok := in.GetMode(); ok {
		d.edit.Mode = new(fileMode(mode))
	}
	if in.Valid&fuse.FATTR_KILL_SUIDGID != 0 {
		d.unprivilege(n.file)
	}
	if uid, ok := in.GetUID(); ok {
		d.edit.UID = &uid
	}
	if gid, ok := in.GetGID(); ok {
		d.edit.GID = &gid
	}
	if modified, ok := in.GetMTime(); ok {
		d.edit.Modified = new(filewire.Nanoseconds(modified))
	}
	if in.Valid&fuse.FATTR_MTIME_NOW != 0 {
		d.edit.Modified = new(d.changed)
	}
	if !writing {
		n.noteIdle(in.Pid)
		err := m.flush(n)
		if resize {
			err = m.announced(err)
		}
		if err != nil {
			return m.status(err)
		}
	}
	// No timeout: older kernels take this reply in even if a recall overtook it.
	m.describe(n, &out.Attr)
	n.told = [3]uint64{out.Size, out.Mtime, uint64(out.Mtimensec)}
	return fuse.OK
}

func (m *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(m.nodes[in.NodeId].file.Target), fuse.OK
}

func (m *fileSystem) writable() error {
	if m.cache.Branch.ReadOnly {
		return branch.ErrReadOnly
	}
	if m.beaten {
		return errBeaten
	}
	return nil
}
