package mount

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/local"
)

// A fresh mount's kernel knows nothing, and a program would wait for one request at a time while it learns. Scouts
// teach it ahead of the program, many requests at once. They make ordinary system calls, so nothing they do can be stale.

const (
	// eagerEntries is how much of a tree is listed as soon as it is mounted, and scannedEntries how much once a program scans it.
	eagerEntries   = 32_000
	scannedEntries = 1_000_000
	errandsAtOnce  = 16
	listingSize    = 32 << 10
	errandPause    = 5 * time.Millisecond

	// A program that reads so many files of one directory is taken to be reading the tree. Scouts then read
	// a window of the files that follow, bar its markers. Each time it reads one of those the next window is larger.
	readRun      = 4
	firstWindow  = 32
	maxWindow    = 1024
	markerGap    = 48
	filesInBatch = 16
	maxReadAhead = 1 << 20 // of a file
)

// guide is a local mount's dealings with scouts.
type guide struct {
	at      *handed // nil if they cannot reach the mount
	errands int     // under way
	paused  bool    // until other mounts' errands leave room

	unlisted []*local.Node
	listed   int // entries
	budget   int // of entries
	lookups  int

	runIn   *local.Node // the directory of the last file to be read
	run     int
	unread  []string // errands
	window  int
	markers []*local.Node
	next    position // after the last window
}

// position is a place in a directory, in the order in which grep -r walks.
type position struct {
	dir    *local.Node
	cookie uint64
}

// walk has directories listed, from the top down, until there have been so many entries.
func (m *localFS) walk(budget int) {
	g := &m.guide
	if g.budget == 0 {
		g.unlisted = []*local.Node{m.tree.Node(local.RootID)}
	}
	g.budget = budget
	m.dispatch()
}

func (m *localFS) noteLookup(*local.Node) {
	m.guide.lookups++
	if m.guide.lookups == 4*longScan {
		m.walk(scannedEntries)
	}
}

// dispatch starts what errands it can.
func (m *localFS) dispatch() {
	g := &m.guide
	for g.at != nil && !g.paused && g.errands < errandsAtOnce {
		switch {
		case len(g.unread) > 0:
			if m.send(readErrand, g.unread[0], 0, func() {}) {
				g.unread = g.unread[1:]
			}
		case len(g.unlisted) > 0 && g.listed < g.budget:
			dir := g.unlisted[0]
			path, _ := dir.Listed()
			if m.send(listErrand, path, listingSize, func() { m.noteListed(dir) }) {
				g.unlisted = g.unlisted[1:]
			}
		default:
			return
		}
	}
}

func (m *localFS) noteListed(dir *local.Node) {
	_, entries := dir.Listed()
	m.guide.listed += entries
	m.guide.unlisted = append(m.guide.unlisted, dir.Subdirs()...)
}

// send starts an errand, or else pauses the mount's errands.
func (m *localFS) send(kind errandKind, path string, size int, done func()) bool {
	g := &m.guide
	sent := m.host.scouts.send(kind, g.at, path, size, func(found bool) {
		m.tree.Lock()
		defer m.tree.Unlock()
		g.errands--
		if !found {
			g.at = nil
		}
		done()
		m.dispatch()
	})
	if sent {
		g.errands++
		return true
	}
	g.paused = true
	time.AfterFunc(errandPause, func() {
		m.tree.Lock()
		defer m.tree.Unlock()
		g.paused = m.host.scouts.failed()
		m.dispatch()
	})
	return false
}

// scoutSyncs reports whether a scout has called syncfs.
func (m *localFS) scoutSyncs() (synced bool) {
	at, back := m.guide.at, make(chan bool, 1)
	if at == nil {
		return false
	}
	m.unlocked(func() {
		if m.host.scouts.send(syncErrand, at, "", 0, func(found bool) { back <- found }) {
			select {
			case synced = <-back:
			case <-time.After(lateScout):
			}
		}
	})
	return synced
}

// noteRead follows a program that is about to read the start of a file.
func (m *localFS) noteRead(n *local.Node, thread uint32) {
	g := &m.guide
	if g.at == nil || n.Paged || n.Marked || m.host.scouts.has(thread) {
		return
	}
	dir, cookie := n.Place()
	if dir != g.runIn {
		g.runIn, g.run = dir, 0
	}
	g.run++
	switch {
	case slices.Contains(g.markers, n):
		g.window = min(2*g.window, maxWindow)
	case g.run == readRun && dir != nil:
		g.window, g.next, g.unread = firstWindow, position{dir, cookie}, nil
	default:
		return
	}
	g.markers = nil
	m.planWindow()
	m.dispatch()
}

// planWindow turns the files that come next into errands. It goes only through directories that have been listed.
func (m *localFS) planWindow() {
	g := &m.guide
	var names []string
	size, in := 0, g.next.dir
	finish := func() {
		if names != nil {
			path, _ := in.Listed()
			g.unread = append(g.unread, path+"\x00"+strings.Join(names, "\x00"))
		}
		names, size = nil, 0
	}
	for files, steps := 0, 0; files < g.window && steps < 8*g.window; steps++ {
		dir := g.next.dir
		name, n := g.next.advance()
		if g.next.dir == nil {
			break
		}
		if n == nil || !n.File.Mode.IsRegular() || n.File.Size == 0 || n.Paged || n.Marked {
			continue
		}
		files++
		if files%markerGap == 1 {
			g.markers = append(g.markers, n)
			continue
		}
		if dir != in || len(names) == filesInBatch || size+len(name) >= unix.PathMax {
			finish()
		}
		n.Marked, in, names, size = true, dir, append(names, name), size+len(name)+1
	}
	finish()
}

// advance takes one step, and returns the entry that it has passed, if any. At the end of the tree dir is nil.
func (p *position) advance() (string, *local.Node) {
	if p.dir == nil {
		return "", nil
	}
	name, n, cookie := p.dir.After(p.cookie)
	switch {
	case n == nil:
		p.dir, p.cookie = p.dir.Place()
	case n.File.Mode.IsDir():
		p.dir, p.cookie = n, 0
	default:
		p.cookie = cookie
	}
	return name, n
}

// readFiles is a scout's part in a window. A read voids a file's attributes, which a program would then have to ask for.
func readFiles(dir int, names string, buf []byte) {
	for name := range strings.SplitSeq(names, "\x00") {
		file, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		_, _ = unix.Pread(file, buf[:min(len(buf), maxReadAhead)], 0) // a failure only leaves the file to its reader
		_ = unix.Fstat(file, new(unix.Stat_t))
		_ = unix.Close(file)
	}
}
