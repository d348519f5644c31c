package sharedfs

import (
	"cmp"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// newFile is the Op that makes a file in dir for a caller, but for its path.
func (m *FS) newFile(dir *node, caller *fuse.InHeader, mode fs.FileMode) filewire.Op {
	mode, uid, gid := m.users.Creation(dir.file, caller, mode)
	op := filewire.Op{Verb: filewire.Create, Exclusive: true, Inode: filewire.NewInode(), UID: uid}
	op.Mode, op.GID = dir.file.Bequeath(mode, gid)
	return op
}

// name commits the ops that give dir a new name, and returns its node, referenced.
// That is nameless, if the caller has one.
func (m *FS) name(request uint64, dir *node, name string, nameless *node, opsFor func(path string) ([]filewire.Op, error)) (n *node, err error) {
	if n := m.uncount(request); n != nil {
		return n, nil
	}
	var path string
	c := &change{kind: naming, request: request, subject: &nameless, prepare: func() ([]filewire.Op, error) {
		if path, err = dir.child(name); err != nil {
			return nil, err
		}
		if err := m.checkChange(path); err != nil {
			return nil, err
		}
		ops, err := opsFor(path)
		for i := range ops {
			ops[i].Time = time.Now().UnixNano()
		}
		return ops, err
	}}
	c.done = func(reply *filewire.ApplyReply, err error) {
		if err == nil {
			n = m.named(request, c.ops[0], nameless, reply, c.asked)
		}
	}
	if err := m.commit(c); err != nil {
		return nil, err
	}
	if n == nil {
		return nil, filewire.ErrStale
	}
	return n, nil
}

// named follows the commit of a new name. It returns nil if another client has taken that away already.
func (m *FS) named(request uint64, op filewire.Op, nameless *node, reply *filewire.ApplyReply, asked filecache.Ticket) *node {
	path := op.Path
	if op.Verb == filewire.Link {
		path = op.To
	}
	if reply.At(path) == nil {
		return nil
	}
	if nameless != nil {
		nameless.removed = false
		m.dropScratch(nameless)
		m.place(nameless, path)
	}
	n := m.learn(path, reply.At(path), asked)
	m.refer(n)
	m.device.Note(request, kernel.Progress{Node: n.id})
	if n.file.Mode.IsDir() && !reply.Repeated {
		m.cache.Made(path, asked)
	}
	return n
}

func (m *FS) make(in *fuse.InHeader, name string, mode fs.FileMode, target string) (*node, error) {
	dir := m.nodes.get(in.NodeId)
	op := m.newFile(dir, in, mode)
	return m.name(in.Unique, dir, name, nil, func(path string) ([]filewire.Op, error) {
		op.Path, op.To = path, target
		return []filewire.Op{op}, nil
	})
}

func (m *FS) makeEntry(in *fuse.InHeader, name string, mode fs.FileMode, target string, out *fuse.EntryOut) fuse.Status {
	n, err := m.make(in, name, mode, target)
	if err == nil {
		m.introduce(in, name, n, n.asked, out)
	}
	return m.status(err)
}

func (m *FS) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return m.makeEntry(&in.InHeader, name, fs.ModeDir|kernel.FileMode(in.Mode), "", out)
}

func (m *FS) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return m.makeEntry(&in.InHeader, name, kernel.FileMode(in.Mode), "", out)
}

func (m *FS) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return m.makeEntry(in, name, fs.ModeSymlink|fs.ModePerm, target, out)
}

func (m *FS) Link(_ <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	n, err := m.link(in.Unique, m.nodes.get(in.Oldnodeid), m.nodes.get(in.NodeId), name)
	if err == nil {
		m.introduce(&in.InHeader, name, n, n.asked, out)
	}
	return m.status(err)
}

func (m *FS) link(request uint64, old, dir *node, name string) (*node, error) {
	switch err := m.flush(old); {
	case err != nil:
		return nil, err
	case old.removed && old.scratch != nil: // the kernel lets only a file from Tmpfile get this far
		n, err := m.reveal(request, old, dir, name)
		if err == nil && old.opens > 0 {
			delete(m.opened, old)
			_ = m.noteOpen(old) // the link has been made all the same
		}
		return n, err
	}
	return m.name(request, dir, name, nil, func(path string) ([]filewire.Op, error) {
		if old.nameless {
			return nil, filewire.ErrStale
		}
		return []filewire.Op{{Verb: filewire.Link, Path: old.path, Inode: old.file.Inode, To: path}}, nil
	})
}

// Create leaves the new file unborn, to be committed with its contents, unless
// the caller has to know that nobody else made it and the name cannot be reserved.
func (m *FS) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	n := m.uncount(in.Unique)
	var err error
	exclusive, since := in.Flags&syscall.O_EXCL != 0, m.past()
	if index := m.gitIndexBehind(m.nodes.get(in.NodeId), name); exclusive && index != nil {
		n, err = m.lockGit(in, name, index)
	} else if exclusive && !m.reserves(in.Pid, m.nodes.get(in.NodeId), name) || name == blob.Reserved {
		n, err = m.make(&in.InHeader, name, kernel.FileMode(in.Mode), "")
	} else if n == nil {
		n, err = m.conceive(in, name)
	}
	if err != nil {
		return m.status(err)
	}
	if s := m.streaks[in.Pid]; exclusive && s != nil {
		s.open = n
	}
	m.created(n, name, since, in, out)
	return fuse.OK
}

// created opens a file that was made after that version.
func (m *FS) created(n *node, name string, since branch.Version, in *fuse.CreateIn, out *fuse.CreateOut) {
	n.opens++
	n.writers++
	n.readable = in.Flags&syscall.O_ACCMODE != syscall.O_WRONLY
	m.opened[n], n.since, n.sized = true, since, n.version
	if !m.cache.Current(n.asked) {
		m.trackIn(trackSoon)
		m.watchPages(n)
		defer m.follow()
	}
	out.Fh, out.OpenFlags = m.newWriter(in.Flags, in.Pid)
	out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	if m.unborn[n] {
		n.draft.writers = []writer{{out.Fh, in.Pid}}
	}
	m.countMapper(n, out.Fh, 1)
	n.used = true // only now, since it has no bare pages
	m.noteHandle(in.Unique, n, out.Fh)
	m.introduce(&in.InHeader, name, n, n.asked, &out.EntryOut)
}

func (m *FS) conceive(in *fuse.CreateIn, name string) (*node, error) {
	dir := m.nodes.get(in.NodeId)
	_ = m.awaitFence(filewire.Join(dir.path, name)) // the directory may move meanwhile
	path, err := dir.child(name)
	if err == nil {
		err = cmp.Or(m.writable(), m.checkChange(path))
	}
	if err != nil {
		return nil, err
	}
	file := m.blankFile(dir, in)
	n := m.learn(path, file, m.cache.Tick())
	m.refer(n)
	m.unborn[n], n.reserved = true, in.Flags&syscall.O_EXCL != 0
	if l := m.cache.Cached(dir.path); l != nil && l.Get(name) != nil { // since the kernel looked
		n.asked = 0
	}
	d, err := m.edit(n, anyDraft)
	if err != nil {
		return nil, err
	}
	d.author, d.changed = in.Pid, file.Changed
	if n.reserved {
		d.timer.Reset(reservedLife)
	}
	if in.Flags&syscall.O_TRUNC != 0 {
		m.truncate(n, 0)
	}
	// Such a caller means to share the file, and its number would change if another client made it first. SQLite makes a journal under a lock.
	if in.Flags&(syscall.O_ACCMODE|syscall.O_TRUNC|syscall.O_EXCL) == syscall.O_RDWR && !strings.HasSuffix(name, sqlite.Journal) {
		d.accepted = false
		if err := cmp.Or(m.flush(n), n.failRetired(), m.checkChange(path)); err != nil {
			m.Forget(n.id, 1)
			return nil, err
		}
	}
	return n, nil
}
