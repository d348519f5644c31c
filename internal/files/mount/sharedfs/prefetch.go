package sharedfs

import (
	"errors"
	"sync"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	smallFile   = filecache.SmallFile
	aheadBytes  = 8 << 20
	sweepLength = 3
	sweepFiles  = 64
)

var preloadBuffers = sync.Pool{New: func() any { return new([kernel.NoticeRoom + smallFile]byte) }}

// sweep is a run of files of one directory that were opened for the first time.
type sweep struct {
	dir    string
	length int
}

// preload hands the kernel a small file as it is first opened, to save a READ.
// It reports only that the file has been replaced and reclaimed since it was
// looked up, on which the kernel looks again. A READ reports any other failure.
func (m *FS) preload(n *node) error {
	file := n.file
	if file.Size == 0 || file.Size > smallFile || n.removed {
		return nil
	}
	m.followSweep(n)
	room := preloadBuffers.Get().(*[kernel.NoticeRoom + smallFile]byte)
	defer preloadBuffers.Put(room)
	buf := room[:kernel.NoticeRoom+int(file.Size)]
	err := m.cache.ReadAt(m.ctx, file, buf[kernel.NoticeRoom:], 0, m.Unlocked)
	// With no other handle, no read is under way for the store to wait for.
	if err == nil && n.file == file && n.draft == nil && !n.used && n.mapping == nil && n.paged == n.version && m.calm() {
		m.see(n, 0, buf[kernel.NoticeRoom:])
		_ = m.device.Store(n.id, buf)
	}
	if errors.Is(err, filewire.ErrStale) {
		return err
	}
	return nil
}

// followSweep fetches the files that come next to a program that reads through a directory.
func (m *FS) followSweep(n *node) {
	dir, name := filewire.Split(n.path)
	if m.sweep.dir != dir {
		m.sweep = sweep{dir: dir}
	}
	m.sweep.length++
	l := m.cache.Cached(dir)
	if l == nil || m.sweep.length%sweepFiles != sweepLength {
		return
	}
	at, _ := l.Find(name)
	m.cache.Gather(func(yield func(*filewire.File) bool) {
		for i := range min(sweepFiles, len(l.Entries)) {
			if !yield(l.Entries[(at+i)%len(l.Entries)].File) {
				return
			}
		}
	}, sweepFiles)
}

// readAhead keeps ahead of a sequential reader by as much as it has read, within a limit.
func (m *FS) readAhead(n *node, off, size int64) {
	end := off + size
	if off != n.readTo {
		n.own().readFrom, n.own().fetchedTo = off, end
	}
	n.own().readTo = end
	if from, to := max(n.fetchedTo, end), end+min(off-n.readFrom, aheadBytes); from < to {
		m.cache.Prefetch(n.file, from, to)
		n.own().fetchedTo = to
	}
}
