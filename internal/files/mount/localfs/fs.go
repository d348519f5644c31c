// Package localfs is the local mount's file system: it shows the kernel a local.Tree.
package localfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/scout"
	"github.com/tinedb/tine/internal/files/mount/setup"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// FS shows the kernel a branch that it owns. Nobody else changes that, so the kernel keeps names,
// attributes and pages for ever, grants locks by itself, and opens and closes files without a request.
type FS struct {
	fuse.RawFileSystem
	tree   *local.Tree // whose lock the device holds for each request
	host   *setup.Host
	users  kernel.Users
	device *kernel.Device
	guide  guide
	lost   atomic.Bool // the branch is no longer this mount's

	session filewire.Session
	unread  map[uint64]string // answers to askChanges, by the number of the question

	retrying map[uint32]bool // threads whose changes a move has refused; nil once its notices are sent
	// replacedIndexes has, by the node of a git directory, the tick in which a move last changed its index.
	replacedIndexes map[uint64]uint64

	oldPages map[*local.Node]*oldPages                  // that a move has outdated; nil once all are gone
	noticed  map[*local.Node]*atomic.Pointer[time.Time] // by directory: when the notice that is under way began

	watches []*watch // of the move that is under way; see sqlite.go

	paged       bool // the kernel may have some file's pages
	pagedWrites int  // so far, from mappings
	syncedAt    int  // that count, at the last fsync of a directory
	// passed has, by node, a write that has gone past the page cache, until the pages that may lack it are gone. If one is dirty, it must not undo the write.
	passed map[uint64]filewire.Write
}

var localOptions = fuse.MountOptions{
	MaxWrite:                 kernel.MaxTransfer,
	MaxBackground:            1 << 14, // so that writes from mappings are not overtaken in the kernel
	EnableSymlinkCaching:     true,
	ExplicitDataCacheControl: true,
	ExtraCapabilities:        fuse.CAP_NO_OPENDIR_SUPPORT | fuse.CAP_HANDLE_KILLPRIV_V2,
	DisabledCapabilities:     fuse.CAP_PASSTHROUGH,
}

// Open takes a branch, and readies it to be served on a FUSE device.
func Open(ctx context.Context, r *setup.Mount) (*FS, error) {
	m := &FS{RawFileSystem: fuse.NewDefaultRawFileSystem(), host: r.Host, users: r.Users, session: r.Session, guide: guide{at: &r.Place}}
	m.noticed = map[*local.Node]*atomic.Pointer[time.Time]{}
	m.passed = map[uint64]filewire.Write{}
	m.replacedIndexes = map[uint64]uint64{}
	if !r.Journal.Resumed {
		machine, _ := os.Hostname()
		var err error
		m.tree, err = local.Own(ctx, r.Journal, r.Host.Caches, r.Session, filewire.Owner(r.Key), r.Scratch, fmt.Sprintf("%.64s:%.400s", machine, r.Place.Dir))
		if err != nil {
			return nil, err
		}
	}
	if err := m.connect(r); err != nil {
		return nil, errors.Join(err, m.tree.Close(ctx))
	}
	m.tree.Start(m)
	return m, nil
}

func (m *FS) connect(r *setup.Mount) (err error) {
	r.Journal.Lock()
	defer r.Journal.Unlock()
	if r.Journal.Resumed {
		m.tree = local.Resume(r.Journal, r.Host.Caches, r.Session, r.Scratch)
		m.paged = true
	}
	m.device, err = kernel.NewDevice(r.Device, r.Heir, m, r.Journal, &m.session, func() {}, localOptions)
	return err
}

// Serve returns once the branch has been unmounted, and has every change. It stops waiting for the cluster a minute after ctx ends.
func (m *FS) Serve(ctx context.Context) error {
	defer m.device.Close()
	m.device.Serve()
	m.tree.Lock()
	m.guide.at = nil
	m.tree.Unlock()
	if err := m.tree.Close(ctx); err != nil {
		return fmt.Errorf("the local mount's last changes were not sent: %w", err)
	}
	return nil
}

// Abandon stops serving a branch that is still mounted. Every call that reaches the mount then fails.
func (m *FS) Abandon() {
	const lastWrites = 10 * time.Second // for which mappings' pages wait for a rebase
	defer time.AfterFunc(lastWrites, m.tree.StopWaiting).Stop()
	m.WriteBack()
	m.Lost()
	m.device.Close()
}

// Leave sends every change and gives the branch up, while the mount may still be in use.
func (m *FS) Leave() {
	m.WriteBack()
	m.tree.Lock()
	defer m.tree.Unlock()
	_ = m.tree.Leave() // Close tries again
}

// Away implements local.Kernel.
func (m *FS) Away(slow func()) { m.device.Away(slow) }

// Lost implements local.Kernel. Without the root's attributes, no path into the mount can be followed.
func (m *FS) Lost() {
	m.lost.Store(true)
	_ = m.device.ForgetNames()
	_ = m.device.ForgetAttributes(local.RootID)
}

func (m *FS) status(err error) fuse.Status { return kernel.StatusOf(err, &m.session) }

func (*FS) String() string { return "tine" }

func (*FS) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = kernel.AmpleRoom
	return fuse.OK
}

// describe leaves a directory its one link, which tells programs that the number of its subdirectories is not known.
func (m *FS) describe(n *local.Node, out *fuse.Attr) {
	m.users.Describe(n.File, n.Stored(), uint32(n.Links), out)
	out.Ino = m.tree.Number(n)
}

func (m *FS) introduce(n *local.Node, out *fuse.EntryOut) {
	out.NodeId = n.ID
	m.describe(n, &out.Attr) // first, since its number is chosen while the kernel does not know it
	m.tree.Refer(n)
	out.SetEntryTimeout(kernel.Forever)
	out.SetAttrTimeout(attrLife(n))
}

func (m *FS) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer m.awaitOldPages()
	dir := m.tree.Node(in.NodeId)
	n, err := m.tree.Lookup(dir, name)
	if n != nil && (m.awaitScout(dir, n) || m.awaitOnTheWay(n, in.Pid)) { // without the lock
		n, err = m.tree.Lookup(dir, name)
	}
	if err == nil {
		err = m.tree.Gone()
	}
	if err != nil {
		return m.status(err)
	}
	if n != nil {
		m.introduce(n, out)
	}
	if m.seek(dir, name) {
		out.SetEntryTimeout(kernel.Forever) // of its absence too
	}
	return fuse.OK
}

func (m *FS) Forget(id, count uint64) { m.tree.Forget(id, count) }

func (m *FS) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	m.awaitOldPages()
	n := m.tree.Node(in.NodeId)
	err := m.passGuard(n, in.Pid)
	if n.Unreadable() { // SQLite asks before it would take the successor's journal for its own
		return m.status(filewire.ErrStale)
	}
	out.SetTimeout(kernel.Forever)
	m.describe(n, &out.Attr)
	return m.changeStatus(&in.InHeader, cmp.Or(m.tree.Gone(), err))
}

func (m *FS) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	m.users.Restrict(in, m.tree.Node(in.NodeId).File)
	change := local.Attributes{Unprivilege: in.Valid&fuse.FATTR_KILL_SUIDGID != 0, Touch: in.Valid&fuse.FATTR_MTIME_NOW != 0}
	if size, ok := in.GetSize(); ok {
		change.Size = new(int64(size))
	}
	if mode, ok := in.GetMode(); ok {
		change.Mode = new(kernel.FileMode(mode))
	}
	if uid, ok := in.GetUID(); ok {
		change.UID = &uid
	}
	if gid, ok := in.GetGID(); ok {
		change.GID = &gid
	}
	if modified, ok := in.GetMTime(); ok {
		change.Modified = new(filewire.Nanoseconds(modified))
	}
	n := m.tree.Node(in.NodeId)
	err := m.tree.Set(n, change, in.Pid)
	m.describe(n, &out.Attr)
	out.SetTimeout(attrLife(n))
	return m.changeStatus(&in.InHeader, err)
}

func (m *FS) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(m.tree.Node(in.NodeId).File.Target), fuse.OK
}

func (m *FS) make(in *fuse.InHeader, name string, mode fs.FileMode, target string, out *fuse.EntryOut) fuse.Status {
	dir := m.tree.Node(in.NodeId)
	mode, uid, gid := m.users.Creation(dir.File, in, mode)
	before := m.replacedIndexes[dir.ID]
	n, err := m.tree.Make(dir, name, filewire.File{Mode: mode, UID: uid, GID: gid, Target: target}, in.Pid)
	if err == nil && (name == gitIndexLock || name == gitHeadLock) && m.isOvertaken(dir.ID, in.Pid, before) { // only now has the call stopped waiting
		err = cmp.Or(m.tree.Remove(dir, name), error(branch.ErrExists))
	}
	if err == nil {
		m.introduce(n, out)
		m.seek(dir, name)
	}
	return m.changeStatus(in, err)
}

func (m *FS) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return m.make(&in.InHeader, name, fs.ModeDir|kernel.FileMode(in.Mode), "", out)
}

func (m *FS) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return m.make(&in.InHeader, name, kernel.FileMode(in.Mode), "", out)
}

func (m *FS) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return m.make(in, name, fs.ModeSymlink|fs.ModePerm, target, out)
}

// Create keeps a descriptor that only writes out of the page cache, which would cut each write in two at a partial page.
func (m *FS) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	if in.Flags&syscall.O_ACCMODE == syscall.O_WRONLY {
		out.Fh, out.OpenFlags = directHandle, out.OpenFlags|fuse.FOPEN_DIRECT_IO
	}
	return m.make(&in.InHeader, name, kernel.FileMode(in.Mode), "", &out.EntryOut)
}

func (m *FS) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	n := m.tree.Node(in.Oldnodeid)
	err := m.tree.Link(n, m.tree.Node(in.NodeId), name)
	if err == nil {
		m.introduce(n, out)
	}
	return m.changeStatus(&in.InHeader, err)
}

func (m *FS) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return m.changeStatus(in, m.tree.Remove(m.tree.Node(in.NodeId), name))
}

func (m *FS) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return m.changeStatus(in, m.tree.Remove(m.tree.Node(in.NodeId), name))
}

// Rename leaves RENAME_NOREPLACE to the kernel, which knows whether the name is taken.
func (m *FS) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	return m.changeStatus(&in.InHeader, m.tree.Rename(m.tree.Node(in.NodeId), oldName, m.tree.Node(in.Newdir), newName, in.Flags == unix.RENAME_EXCHANGE))
}

func (*FS) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

func (m *FS) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	defer m.awaitOldPages()
	dir := m.tree.Node(in.NodeId)
	parent := dir.Parent()
	if parent == nil {
		parent = dir
	}
	for i, n := range []*local.Node{dir, parent} {
		if cookie := uint64(i + 1); cookie > in.Offset {
			out.AddDirLookupEntry(fuse.DirEntry{Name: ".."[:cookie], Mode: fuse.S_IFDIR, Ino: n.File.Inode, Off: cookie})
		}
	}
	return m.status(m.tree.ReadDir(dir, in.Offset, func(name string, n *local.Node, cookie uint64) bool {
		described := out.AddDirLookupEntry(fuse.DirEntry{Name: name, Mode: kernel.UnixMode(n.File.Mode), Ino: m.tree.Number(n), Off: cookie})
		if described != nil && !m.guide.awaited[n] {
			m.introduce(n, described)
		}
		return described != nil
	}))
}

func (m *FS) GetXAttr(_ <-chan struct{}, in *fuse.InHeader, name string, buf []byte) (uint32, fuse.Status) {
	if kernel.Asks(in, name) {
		return kernel.Answer(m.acknowledge(name), buf)
	}
	if strings.HasPrefix(name, askChanges) {
		return m.tellChanges(in, name, buf)
	}
	if name == "security.capability" { // which the kernel asks for itself, before a file's first write through its pages
		m.tree.ExpectWrite(m.tree.Node(in.NodeId))
	} else {
		m.awaitOldPages()
	}
	return kernel.GetXattr(m.tree.Node(in.NodeId).File, name, buf)
}

func (m *FS) ListXAttr(_ <-chan struct{}, in *fuse.InHeader, buf []byte) (uint32, fuse.Status) {
	m.awaitOldPages()
	return kernel.ListXattrs(m.tree.Node(in.NodeId).File, buf)
}

func (m *FS) SetXAttr(_ <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return m.changeStatus(&in.InHeader, m.tree.SetXattr(m.tree.Node(in.NodeId), kernel.XattrToSet(in, name, value)))
}

func (m *FS) RemoveXAttr(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if name == scout.IdleAttribute { // see straddle.go
		m.tree.EndStraddle(m.tree.Node(in.NodeId))
		return fuse.ENOATTR
	}
	return m.changeStatus(in, m.tree.SetXattr(m.tree.Node(in.NodeId), &filewire.Xattr{Name: name, Remove: true}))
}

func (m *FS) acknowledge(question string) error {
	m.unlocked(m.WriteBack)
	switch question {
	case kernel.AskLeave:
		return m.tree.Leave()
	case kernel.AskSent:
		return m.tree.Sent()
	}
	return cmp.Or(m.tree.Sync(), m.tree.Dropped())
}

// Owns reports whether the branch is still this mount's.
func (m *FS) Owns() bool { return !m.lost.Load() }
