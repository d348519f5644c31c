package sharedfs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Tmpfile makes a file that is as if removed while open, and so is on the local disk.
func (m *FS) Tmpfile(_ <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	if err := m.writable(); err != nil {
		return m.status(err)
	}
	n := m.uncount(in.Unique)
	if n == nil {
		n = m.newNode(m.blankFile(m.nodes.get(in.NodeId), in))
		n.lookups, n.removed, n.own().fleeting = 1, true, true
	}
	if err := m.preserve(n); err != nil {
		m.forget(n)
		return m.status(err)
	}
	m.created(n, "", 0, in, out)
	out.Nlink = 1 // the kernel takes one off
	return fuse.OK
}

// reveal gives a file from Tmpfile its first name, and all its contents with it.
func (m *FS) reveal(request uint64, n, dir *node, name string) (*node, error) {
	n.busy = true
	defer func() {
		n.busy = false
		m.changed.Broadcast()
	}()
	file := n.file
	edit := filewire.Edit{Modified: &file.Modified}
	for off := int64(0); off < file.Size; off += filewire.MaxWrite {
		write := filewire.Write{Offset: off, Data: make([]byte, min(file.Size-off, filewire.MaxWrite))}
		_, err := n.scratch.ReadAt(write.Data, off)
		if err == nil && file.Size > filewire.MaxWrite {
			write.Stored, err = filecache.Ask(m.ctx, m.cache, filewire.StoreCall, write.Data)
			write.Data = nil
		}
		if err != nil {
			return nil, err
		}
		edit.Writes = append(edit.Writes, write)
	}
	return m.name(request, dir, name, n, func(path string) ([]filewire.Op, error) {
		ops := []filewire.Op{{
			Verb: filewire.Create, Path: path, Exclusive: true, Edit: edit, Inode: file.Inode, Mode: file.Mode, UID: file.UID, GID: file.GID,
		}}
		for name, value := range file.Xattrs {
			ops = append(ops, filewire.Op{Verb: filewire.Update, Path: path, Edit: filewire.Edit{Xattr: &filewire.Xattr{Name: name, Value: value}}})
		}
		return ops, nil
	})
}

// blankFile is what a caller's open makes in dir.
func (m *FS) blankFile(dir *node, in *fuse.CreateIn) *filewire.File {
	op, now := m.newFile(dir, &in.InHeader, kernel.FileMode(in.Mode)), time.Now().UnixNano()
	return &filewire.File{Mode: op.Mode, Inode: op.Inode, UID: op.UID, GID: op.GID, Modified: now, Changed: now}
}
