package mount

import (
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/local"
)

// A program that reads several files of one directory is taken to be reading the tree. Scouts then have the kernel read a
// window of the directories that follow, bar a marker here and there. Each time the program reads a marker, a larger window follows.
//
// The mount could put the pages in the kernel itself, at less cost. But it is not told of opens, so it might overwrite a mapping's.

const (
	readRun      = 4
	firstWindow  = 32 // files
	maxWindow    = 1024
	markerGap    = 64
	maxReadAhead = 256 << 10 // of a file
)

type localSweep struct {
	runIn   *local.Node // the directory of the last file to be read
	run     int
	window  int
	markers map[*local.Node]bool
	next    position // after the last window
	errands []sweepErrand
}

type sweepErrand struct {
	names  string // a directory's path, and those of its files
	relist int    // the size of a buffer with which to list it afterwards, or zero
}

// noteRead follows a program that is about to read the start of a file.
func (m *localFS) noteRead(n *local.Node) {
	s := &m.guide.sweep
	dir, _ := n.Place()
	if m.guide.at == nil || n.Paged || n.Marked || dir == nil {
		return
	}
	if dir != s.runIn {
		s.runIn, s.run = dir, 0
	}
	s.run++
	switch {
	case s.markers[n]:
		s.window = min(2*s.window, maxWindow)
	case s.run == readRun && !dir.Swept:
		s.window, s.next = firstWindow, position{dir: dir}
	default:
		return
	}
	s.markers = map[*local.Node]bool{}
	files := 0
	for steps := 0; files < s.window && steps < 16*s.window && s.next.dir != nil; steps++ {
		if !s.next.dir.Swept {
			files = s.plan(s.next.dir, files)
		}
		s.next.advance()
	}
	m.dispatch()
}

// plan turns a directory's files into errands, and adds them to a count. It passes over a directory that has not been listed.
func (s *localSweep) plan(dir *local.Node, files int) int {
	path, entries := dir.Listed()
	dir.Swept = entries > 0
	var names strings.Builder
	planned := 0
	for name, n, cookie := dir.After(0); n != nil && planned < 4*maxWindow; name, n, cookie = dir.After(cookie) {
		if !n.File.Mode.IsRegular() || n.File.Size == 0 || n.Paged {
			continue
		}
		files++
		if files%markerGap == 1 {
			s.markers[n] = true
			continue
		}
		if names.Len()+len(name) >= unix.PathMax {
			s.errands = append(s.errands, sweepErrand{names: path + names.String()})
			names.Reset()
		}
		n.Marked = true
		names.WriteString("\x00" + name)
		planned++
	}
	last := sweepErrand{names: path + names.String()}
	if planned > worthScouting && strings.Count(names.String(), "\x00") == planned {
		last.relist = listingSize
	}
	if planned > 0 {
		s.errands = append(s.errands, last)
	}
	return files
}

// position is a place in a directory, in the order in which grep -r walks.
type position struct {
	dir    *local.Node // nil at the end of the tree
	cookie uint64
}

// advance enters the next subdirectory, or else leaves for the parent.
func (p *position) advance() {
	_, n, cookie := p.dir.After(p.cookie)
	for n != nil && !n.File.Mode.IsDir() {
		_, n, cookie = p.dir.After(cookie)
	}
	if n != nil {
		*p = position{dir: n}
		return
	}
	p.dir, p.cookie = p.dir.Place()
}

// readFiles is a scout's part. The kernel asks for all the files before it waits for any. Each answer voids a file's
// attributes, which a program would have to ask for again. Given a buffer, one listing renews them all.
func readFiles(dir int, names string, buf []byte) {
	// A failure only leaves a file to its reader.
	each := func(names []string, use func(file int)) {
		for _, name := range names {
			file, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			if err == nil {
				use(file)
				_ = unix.Close(file)
			}
		}
	}
	all := strings.Split(names, "\x00")
	await := func(file int) { _, _ = unix.Pread(file, make([]byte, 1), 0) }
	each(all, func(file int) { _ = unix.Fadvise(file, 0, maxReadAhead, unix.FADV_WILLNEED) })
	if len(buf) > 0 {
		each(all[len(all)-1:], await)
		_ = unix.Fadvise(dir, 0, 0, unix.FADV_DONTNEED) // or the kernel answers the listing itself
		listFiles(dir, buf, func() {})
		return
	}
	each(all, func(file int) {
		await(file)
		_ = unix.Fstat(file, new(unix.Stat_t))
	})
}
