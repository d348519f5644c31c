package sharedfs

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

var pageSize = int64(os.Getpagesize())

func pageOf(off int64) int64 { return off - off%pageSize }

// twins holds a file's twins, at their own offsets in a sparse file in memory which the heir has too. See stores.go.
// After them comes a mark for each page, which is not zero if the page has one. A twin may outlive its page, since the kernel drops those unseen.
type twins struct {
	file    *os.File       // nil until the first
	bytes   int64          // in allTwins
	renewed map[int64]bool // while they are being shed: the pages that the kernel has been given since that began
}

const (
	marksAt = filewire.MaxSize + 1<<20
	// twinsKey sets the heir's name for that file apart from the scratch file's.
	twinsKey = 1 << 62
	// leastTwins is what any file may keep, however much the process has.
	leastTwins = 8 << 20
)

var allTwins atomic.Int64

// recount brings allTwins up to date.
func (t *twins) recount() {
	var stat unix.Stat_t
	if t.file != nil {
		_ = unix.Fstat(int(t.file.Fd()), &stat) // it cannot fail for an open file in memory
	}
	allTwins.Add(stat.Blocks*512 - t.bytes)
	t.bytes = stat.Blocks * 512
}

// read returns what the kernel held in a range that begins a page, and the marks of its pages.
func (t *twins) read(off, length int64) (held filewire.Write, marks []byte, err error) {
	held, marks = filewire.Write{Offset: off, Data: make([]byte, length)}, make([]byte, (length+pageSize-1)/pageSize)
	if t.file == nil {
		return held, marks, nil
	}
	if _, err = t.file.ReadAt(held.Data, off); err == nil {
		_, err = t.file.ReadAt(marks, marksAt+off/pageSize)
	}
	return held, marks, err
}

// free forgets the pages between two offsets.
func (t *twins) free(from, to int64) {
	const punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	if from < to && unix.Fallocate(int(t.file.Fd()), punch, marksAt+from/pageSize, (to-from)/pageSize) == nil {
		_ = unix.Fallocate(int(t.file.Fd()), punch, from, to-from) // or they only keep their memory
	}
}

// amendTwins notes bytes that the kernel has in those of its pages that have twins.
func (m *FS) amendTwins(n *node, held filewire.Write) {
	if file := n.mapping.twins.file; file != nil {
		_, err := file.WriteAt(held.Data, held.Offset)
		m.checkTwins(n, err)
	}
}

// putTwins is amendTwins, and gives one to each page that the bytes fill.
func (m *FS) putTwins(n *node, held filewire.Write) {
	t, from, to := &n.mapping.twins, pageOf(held.Offset+pageSize-1), pageOf(held.End())
	if from < to && t.file == nil {
		m.checkTwins(n, m.createTwins(n))
	}
	m.amendTwins(n, held)
	if from >= to || t.file == nil {
		return
	}
	_, err := t.file.WriteAt(bytes.Repeat([]byte{1}, int((to-from)/pageSize)), marksAt+from/pageSize)
	m.checkTwins(n, err)
	for page := from; page < to && t.renewed != nil; page += pageSize {
		t.renewed[page] = true
	}
	t.recount()
	if t.bytes > leastTwins && allTwins.Load() > m.host.TwinBytes {
		m.shedTwins(n)
	}
}

func (m *FS) createTwins(n *node) error {
	fd, err := unix.MemfdCreate("tine-twins", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	if err := unix.Ftruncate(fd, marksAt+marksAt/pageSize); err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	n.mapping.twins.file, n.mapping.twinned = os.NewFile(uintptr(fd), "twins"), true
	m.journal.Keep(n.id|twinsKey, n.mapping.twins.file)
	m.note(n)
	return nil
}

// checkTwins drops them all after a failure to keep one. Reads and writes go on, and stores to those pages are refused.
func (m *FS) checkTwins(n *node, err error) {
	if err != nil {
		m.dropTwins(n, err)
	}
}

// dropTwins leaves a file with none, for a reason that a program is given if it has stored to one of their pages.
func (m *FS) dropTwins(n *node, why error) {
	t := &n.mapping.twins
	if t.file != nil {
		m.journal.Drop(n.id|twinsKey, t.file)
	}
	t.file, n.mapping.twinned, n.mapping.untwinned = nil, false, why
	t.recount()
	m.note(n)
}

// shedTwins has the kernel drop the pages of a file, or of any that has more twins, and then frees those.
func (m *FS) shedTwins(n *node) {
	for other := range m.opened {
		if other.mapping != nil && other.mapping.twins.bytes > n.mapping.twins.bytes {
			n = other
		}
	}
	c, t := n.mapping, &n.mapping.twins
	if t.renewed != nil {
		return
	}
	t.renewed = map[int64]bool{}
	go m.inBackground(func() {
		m.dropPages(n)
		m.Unlocked(m.device.AwaitQueued) // before Linux 6.16 a page can go while its copy is still on the way
		if t.file != nil {
			var from int64
			for _, page := range append(slices.Sorted(maps.Keys(t.renewed)), marksAt) {
				t.free(from, page)
				from = page + pageSize
			}
		}
		maps.DeleteFunc(c.readers, func(page int64, _ uint32) bool { return !t.renewed[page] })
		t.renewed = nil
		t.recount()
	})
}
