package mount

import (
	"maps"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (m *fileSystem) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, buf []byte) (uint32, fuse.Status) {
	if asks(in, name) {
		return answer(m.acknowledge(name), buf)
	}
	n := m.nodes[in.NodeId]
	if blob.UserAttribute(name) {
		if err := m.refresh(n); err != nil {
			return 0, m.status(err)
		}
	}
	return getXattr(n.file, name, buf)
}

func (m *fileSystem) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, buf []byte) (uint32, fuse.Status) {
	n := m.nodes[in.NodeId]
	if err := m.refresh(n); err != nil {
		return 0, m.status(err)
	}
	return listXattrs(n.file, buf)
}

func getXattr(file *filewire.File, name string, buf []byte) (uint32, fuse.Status) {
	value, ok := file.Xattrs[name]
	switch {
	case name == "security.capability": // the kernel asks before a write
		return 0, fuse.ENOATTR
	case !blob.UserAttribute(name):
		return 0, fuse.ENOTSUP // on which ls asks no more
	case !ok:
		return 0, fuse.ENOATTR
	}
	return fit(value, buf)
}

func listXattrs(file *filewire.File, buf []byte) (uint32, fuse.Status) {
	var names string
	for _, name := range slices.Sorted(maps.Keys(blob.UserAttributes(file.Xattrs))) {
		names += name + "\x00"
	}
	return fit(names, buf)
}

func fit(value string, buf []byte) (uint32, fuse.Status) {
	if len(value) > len(buf) {
		return uint32(len(value)), fuse.Status(syscall.ERANGE)
	}
	return uint32(copy(buf, value)), fuse.OK
}

func xattrToSet(in *fuse.SetXAttrIn, name string, value []byte) *filewire.Xattr {
	return &filewire.Xattr{Name: name, Value: string(value), Create: in.Flags&unix.XATTR_CREATE != 0, Replace: in.Flags&unix.XATTR_REPLACE != 0}
}

func (m *fileSystem) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return m.changeXattr(&in.InHeader, xattrToSet(in, name, value))
}

func (m *fileSystem) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if d := m.nodes[in.NodeId].draft; d != nil && d.probe != nil && name == idleAttribute {
		d.unfinished = nil
	}
	return m.changeXattr(in, &filewire.Xattr{Name: name, Remove: true})
}

func (m *fileSystem) changeXattr(in *fuse.InHeader, change *filewire.Xattr) fuse.Status {
	if !blob.UserAttribute(change.Name) { // cp and tar try an ACL on every file
		return fuse.ENOTSUP
	}
	n := m.nodes[in.NodeId]
	return m.status(m.amend(n, filewire.Edit{Xattr: change}, func() (err error) {
		changed := *n.file
		if changed.Xattrs, err = change.Apply(changed.Xattrs); err == nil {
			n.file = &changed
		}
		return err
	}))
}
