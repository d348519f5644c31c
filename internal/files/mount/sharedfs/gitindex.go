package sharedfs

import (
	"cmp"
	"maps"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Git commit reads the index before it takes index.lock, and then writes back what it read. On a disk, whoever
// replaces the index meanwhile holds that lock for far longer than the gap, so git fails and is run again. A merge
// takes no such lock, and git waits it out. It would then undo the merge in the index, and its next commit would
// undo it in the history. So a thread that has just read an index is refused its lock, once, if
// someone outside this mount has replaced that index since. To git that is the lock that the other held.
// Git reset moves HEAD after it has let go of the index, to the commit that it read before. It writes ORIG_HEAD just before, so a
// thread that has been overtaken by then is refused the lock of HEAD. Git reads HEAD before the index, so its first reading counts from then, if HEAD has moved meanwhile.

const (
	gitIndexLock = "index.lock"
	gitHeadLock  = "HEAD.lock"
	gitOrigLock  = "ORIG_HEAD.lock"
	gitReflog    = "logs/HEAD"
	readingLife  = time.Minute // a program that locks later than this reads again
	maxReadings  = 1024
)

// gitIndex is what a mount knows of one. Git makes each version as a file of its own, renamed from the lock. A checkout sends it as an edit.
type gitIndex struct {
	seen, lock uint64             // the inodes of the latest version, and of this mount's latest lock
	contents   uint64             // a hash of the latest version's extents
	readings   map[uint32]reading // by thread
}

type reading struct {
	at        time.Time
	overtaken bool
	resets    bool // it has locked ORIG_HEAD since
	// These are for a git that has opened HEAD, and a takeover forgets them. Its start tells it from an earlier thread of its number.
	started  uint64
	headOnly bool
	reflog   filewire.Version // of HEAD, then
}

// see notes what the index is now.
func (g *gitIndex) see(file *filewire.File) {
	if file == nil {
		return
	}
	contents := xxhash.Sum64(codec.Marshal(file.Extents))
	if file.Inode == g.seen && contents != g.contents || file.Inode != g.seen && file.Inode != g.lock {
		for thread, r := range g.readings {
			r.overtaken = true
			g.readings[thread] = r
		}
	}
	g.seen, g.contents = file.Inode, contents
}

// gitIndexIn returns that of a directory, or nil if that is not git's.
func (m *FS) gitIndexIn(dir string) *gitIndex {
	if m.gitIndexes[dir] == nil && strings.Contains(dir+"/", ".git/") {
		if len(m.gitIndexes) == maxReadings {
			clear(m.gitIndexes)
		}
		m.gitIndexes[dir] = &gitIndex{readings: map[uint32]reading{}}
	}
	return m.gitIndexes[dir]
}

// gitIndexBehind returns the index that a name is a lock of, or nil. Git may lock one before it first reads it.
func (m *FS) gitIndexBehind(dir *node, name string) *gitIndex {
	if name != gitIndexLock && name != gitHeadLock && name != gitOrigLock {
		return nil
	}
	return m.gitIndexIn(dir.path)
}

// noteReading records that a thread opens a file, if that is a git index or its HEAD.
func (m *FS) noteReading(thread uint32, n *node) error {
	dir, name := filewire.Split(n.path)
	if name != "index" && (name != "HEAD" || strings.HasSuffix(dir, "/logs")) || m.gitIndexIn(dir) == nil {
		return nil
	}
	g, r := m.gitIndexIn(dir), reading{at: time.Now(), started: kernel.GitStart(thread), headOnly: name == "HEAD"}
	met := g.readings[thread].started == r.started
	var err error
	switch {
	case !r.headOnly:
		g.see(n.file)
		if met && g.readings[thread].headOnly {
			r.overtaken, err = m.isOvertaken(dir, g.readings[thread])
		}
	case met || r.started == 0:
		return nil
	default:
		err = cmp.Or(m.lookIn(dir, "index", g.see), m.lookIn(dir, gitReflog, func(log *filewire.File) { r.reflog = log.Version() }))
	}
	if err != nil {
		return err
	}
	if len(g.readings) >= maxReadings {
		maps.DeleteFunc(g.readings, func(_ uint32, r reading) bool { return time.Since(r.at) > time.Second })
	}
	g.readings[thread] = r
	m.recordGitIndex(dir, g)
	return nil
}

// isOvertaken reports whether a thread has read something that is gone. Another mount's git status replaces the index, and moves no ref.
func (m *FS) isOvertaken(dir string, r reading) (moved bool, _ error) {
	if !r.overtaken || !r.headOnly {
		return r.overtaken, nil
	}
	err := m.lookIn(dir, gitReflog, func(log *filewire.File) { moved = log == nil || log.Version() != r.reflog })
	return moved, err
}

func (m *FS) lookIn(dir, inside string, use func(*filewire.File)) error {
	where := func() (string, error) { return filewire.Join(dir, inside), nil }
	return m.cache.Look(m.ctx, where, func(_ string, file *filewire.File, _ filecache.Ticket) { use(file) })
}

// lockGit makes the lock of an index or of its HEAD or ORIG_HEAD. It looks at the index afterwards, when no merge can replace that.
func (m *FS) lockGit(in *fuse.CreateIn, name string, g *gitIndex) (*node, error) {
	dir := m.nodes.get(in.NodeId)
	n, err := m.make(&in.InHeader, name, kernel.FileMode(in.Mode), "")
	if err != nil {
		return nil, err
	}
	err = m.cache.Look(m.ctx, func() (string, error) { return dir.child("index") }, func(_ string, file *filewire.File, _ filecache.Ticket) { g.see(file) })
	r := g.readings[in.Pid]
	if err == nil {
		r.overtaken, err = m.isOvertaken(dir.path, r)
	}
	defer func() { // not before the lock is gone again, in case this process dies first
		if name == gitIndexLock && (err != nil || r.overtaken) { // git tries the others again at once
			delete(g.readings, in.Pid)
		}
		m.recordGitIndex(dir.path, g)
	}()
	refused := r.resets && name == gitHeadLock
	if name == gitIndexLock {
		g.lock, refused = n.file.Inode, r.overtaken
	} else if name == gitOrigLock && r.overtaken {
		r.resets = true
		g.readings[in.Pid] = r
	}
	if err == nil && (n.removed || refused && time.Since(r.at) < readingLife) {
		err = branch.ErrExists
	}
	if err != nil {
		if !n.removed {
			m.remove(filewire.Unlink, &fuse.InHeader{NodeId: in.NodeId}, name)
		}
		m.Forget(n.id, 1)
		return nil, err
	}
	return n, nil
}
