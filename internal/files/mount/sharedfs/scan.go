package sharedfs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/scout"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A scan such as `git status` costs a LOOKUP for each file. The kernel takes many names
// at once only in the answer to a listing, and git lists last. So when a scan enters a
// directory, a scout lists that, and is told about its files.
//
// The kernel gives such names the epoch in which it gets round to them, so they
// can outlive a lease that ends meanwhile. If one does, no directory's guard is passed
// until those scouts are back and the kernel has forgotten every name once more.

const (
	// entryRoom is what a name of usual length takes in the answer to READDIRPLUS.
	entryRoom = 192
)

// scan is a mount's dealings with scouts.
type scan struct {
	at      *scout.Place // nil if they cannot reach the mount
	errands map[*node]*errand
	laden   int  // errands that have been given names, and are not back
	tainted bool // a lease has ended since then
}

type errand struct {
	awaited string // the name whose LOOKUP is waiting, and would hold the scout up in turn
	laden   bool
}

// scout has the kernel learn a directory's other files, if a scan has just come to its first.
func (m *FS) scout(dir *node, name string) {
	s := &m.scan
	if m.kernel.unopened < scout.LongScan || !m.kernel.epochs || s.at == nil || dir.scouted || dir.nameless {
		return
	}
	l := m.cache.Cached(dir.path)
	if l == nil || l.Get(name) == nil || l.Get(name).Mode.IsDir() {
		return
	}
	e, back := &errand{awaited: name}, make(chan struct{})
	dir.scouted, s.errands[dir] = true, e
	done := func(found bool) {
		m.device.Guarded(func() {
			m.Lock()
			defer m.Unlock()
			m.welcome(dir, e, found)
		})
		close(back)
	}
	at, path, size := s.at, dir.path, (len(l.Entries)+2)*entryRoom
	m.Unlocked(func() {
		if !m.host.Scouts.Send(scout.List, at, path, size, done) {
			done(true)
		}
		select {
		case <-back:
		case <-time.After(fault.Wait("SCOUT", scout.Wait)):
		}
	})
}

func (m *FS) welcome(dir *node, e *errand, found bool) {
	s := &m.scan
	delete(s.errands, dir)
	if !found {
		s.at = nil
	}
	if e.laden {
		s.laden--
	}
	if s.tainted && s.laden == 0 {
		m.forgetAllNames()
		s.tainted = false
		m.changed.Broadcast()
	}
}

// taint notes that a lease has ended, which names in scouts' hands may not show.
func (m *FS) taint() {
	if m.scan.laden == 0 || m.scan.tainted {
		return
	}
	m.scan.tainted = true
	time.AfterFunc(scout.Late, func() {
		m.Lock()
		defer m.Unlock()
		if m.scan.tainted {
			m.host.Scouts.Kill()
		}
	})
}

// ReadDirPlus is ReadDir for anyone but a scout, since nobody else says when the kernel has taken the names in.
func (m *FS) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	dir := m.nodes.get(in.NodeId)
	e := m.scan.errands[dir]
	if e != nil && (e.laden || in.Offset != 0 || !m.host.Scouts.Has(in.Pid)) {
		e = nil
	}
	return m.readDir(in, func(entry fuse.DirEntry, file *filewire.File) bool {
		described := out.AddDirLookupEntry(entry)
		if described != nil && file != nil && e != nil && m.scan.errands[dir] == e && file.Name != e.awaited {
			m.entrust(e, dir, file, described)
		}
		return described != nil
	})
}

// entrust describes a file that the kernel has never heard of. Directories are left out, since their guards must be renewed.
func (m *FS) entrust(e *errand, dir *node, file *filewire.File, out *fuse.EntryOut) {
	if file.Mode.IsDir() || file.Links != nil || m.inodes[file.Inode] != nil || m.scan.tainted {
		return
	}
	path := filewire.Join(dir.path, file.Name)
	if l := m.cache.Cached(dir.path); l == nil || l.Get(file.Name) != file || m.paths[path] != nil {
		return
	}
	if !e.laden {
		e.laden = true
		m.scan.laden++
	}
	n := m.newNodeAt(path, file, m.cache.Tick())
	n.lookups, n.unguarded, out.NodeId = 1, true, n.id
	m.tell(n, 0, &out.Attr)
	m.noteName(dir, file.Name, n)
	out.SetEntryTimeout(kernel.Forever)
	out.SetAttrTimeout(kernel.Forever)
}
