package sharedfs

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/kernel"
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
func (m *FS) name(dir *node, name string, nameless *node, opsFor func(path string) ([]filewire.Op, error)) (n *node, err error) {
	var path string
	c := &change{prepare: func() ([]filewire.Op, error) {
		if path, err = dir.child(name); err != nil {
			return nil, err
		}
		ops, err := opsFor(path)
		for i := range ops {
			ops[i].Time = time.Now().UnixNano()
		}
		return ops, err
	}}
	c.done = func(reply *filewire.ApplyReply, err error) {
		if err != nil || reply.At(path) == nil {
			return
		}
		if nameless != nil {
			nameless.removed = false
			nameless.dropScratch()
			m.place(nameless, path)
		}
		n = m.learn(path, reply.At(path), c.asked)
		n.lookups++
		if n.file.Mode.IsDir() && !reply.Repeated {
			m.cache.Made(path, c.asked)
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

func (m *FS) make(in *fuse.InHeader, name string, mode fs.FileMode, target string) (*node, error) {
	dir := m.nodes[in.NodeId]
	op := m.newFile(dir, in, mode)
	return m.name(dir, name, nil, func(path string) ([]filewire.Op, error) {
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
	n, err := m.link(m.nodes[in.Oldnodeid], m.nodes[in.NodeId], name)
	if err == nil {
		m.introduce(&in.InHeader, name, n, n.asked, out)
	}
	return m.status(err)
}

func (m *FS) link(old, dir *node, name string) (*node, error) {
	switch err := m.flush(old); {
	case err != nil:
		return nil, err
	case old.removed && old.scratch != nil: // the kernel lets only a file from Tmpfile get this far
		n, err := m.reveal(old, dir, name)
		if err == nil && old.opens > 0 {
			delete(m.opened, old)
			_ = m.noteOpen(old) // the link has been made all the same
		}
		return n, err
	}
	return m.name(dir, name, nil, func(path string) ([]filewire.Op, error) {
		if old.nameless {
			return nil, filewire.ErrStale
		}
		return []filewire.Op{{Verb: filewire.Link, Path: old.path, Inode: old.file.Inode, To: path}}, nil
	})
}

// Create leaves the new file unborn, to be committed with its contents, unless
// the caller has to know that nobody else made it and the name cannot be reserved.
func (m *FS) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	var n *node
	var err error
	exclusive, since := in.Flags&syscall.O_EXCL != 0, m.past()
	if index := m.gitIndexes[m.nodes[in.NodeId].path]; exclusive && name == gitIndexLock && index != nil {
		n, err = m.lockIndex(in, index)
	} else if exclusive && !m.reserves(in.Pid, m.nodes[in.NodeId], name) || name == blob.Reserved {
		n, err = m.make(&in.InHeader, name, kernel.FileMode(in.Mode), "")
	} else {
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
	n.used = true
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
	m.introduce(&in.InHeader, name, n, n.asked, &out.EntryOut)
}

func (m *FS) conceive(in *fuse.CreateIn, name string) (*node, error) {
	dir := m.nodes[in.NodeId]
	path, err := dir.child(name)
	if err == nil {
		err = m.writable()
	}
	if err != nil {
		return nil, err
	}
	file := m.blankFile(dir, in)
	n := m.learn(path, file, m.cache.Tick())
	n.lookups++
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
		d.truncate(0)
	}
	return n, nil
}
