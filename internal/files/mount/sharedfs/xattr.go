package sharedfs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/scout"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (m *FS) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, buf []byte) (uint32, fuse.Status) {
	if kernel.Asks(in, name) {
		return kernel.Answer(m.acknowledge(name), buf)
	}
	m.stall("mount.getxattr")
	n := m.nodes.get(in.NodeId)
	if blob.UserAttribute(name) {
		if err := m.refresh(n); err != nil {
			return 0, m.status(err)
		}
	}
	return kernel.GetXattr(n.file, name, buf)
}

func (m *FS) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, buf []byte) (uint32, fuse.Status) {
	n := m.nodes.get(in.NodeId)
	if err := m.refresh(n); err != nil {
		return 0, m.status(err)
	}
	return kernel.ListXattrs(n.file, buf)
}

func (m *FS) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return m.changeXattr(&in.InHeader, kernel.XattrToSet(in, name, value))
}

func (m *FS) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if d := m.nodes.get(in.NodeId).draft; d != nil && d.probe != nil && name == scout.IdleAttribute {
		d.unfinished, d.probe.locked = nil, true
		m.noteLocked(m.nodes.get(in.NodeId))
	}
	return m.changeXattr(in, &filewire.Xattr{Name: name, Remove: true})
}

func (m *FS) changeXattr(in *fuse.InHeader, change *filewire.Xattr) fuse.Status {
	if !blob.UserAttribute(change.Name) { // cp and tar try an ACL on every file
		return fuse.ENOTSUP
	}
	n := m.nodes.get(in.NodeId)
	return m.status(m.amend(in.Unique, n, filewire.Edit{Xattr: change}, func() (err error) {
		changed := *n.file
		if changed.Xattrs, err = change.Apply(changed.Xattrs); err == nil {
			n.file = &changed
		}
		return err
	}))
}
