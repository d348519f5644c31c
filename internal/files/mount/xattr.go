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
	if !blob.UserAttribute(name) {
		if name == "security.capability" { // the kernel asks before a write
			return 0, fuse.ENOATTR
		}
		return 0, fuse.ENOTSUP // on which ls asks no more
	}
	return m.readXattrs(in, buf, func(all map[string]string) (string, bool) {
		value, ok := all[name]
		return value, ok
	})
}

func (m *fileSystem) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, buf []byte) (uint32, fuse.Status) {
	return m.readXattrs(in, buf, func(all map[string]string) (names string, _ bool) {
		for _, name := range slices.Sorted(maps.Keys(blob.UserAttributes(all))) {
			names += name + "\x00"
		}
		return names, true
	})
}

func (m *fileSystem) readXattrs(in *fuse.InHeader, buf []byte, read func(map[string]string) (string, bool)) (uint32, fuse.Status) {
	n := m.nodes[in.NodeId]
	if err := m.refresh(n); err != nil {
		return 0, m.status(err)
	}
	switch value, ok := read(n.file.Xattrs); {
	case !ok:
		return 0, fuse.ENOATTR
	case len(value) > len(buf):
		return uint32(len(value)), fuse.Status(syscall.ERANGE)
	default:
		return uint32(copy(buf, value)), fuse.OK
	}
}

func (m *fileSystem) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return m.changeXattr(&in.InHeader, &filewire.Xattr{
		Name: name, Value: string(value), Create: in.Flags&unix.XATTR_CREATE != 0, Replace: in.Flags&unix.XATTR_REPLACE != 0,
	})
}

func (m *fileSystem) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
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
