package sharedfs

import (
	"maps"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
)

// The kernel checks a file's attributes before read(2), but not before sendfile, splice or a fault in a mapping.
// So it is given pages only under a lease, and a recall drops those of open files. On a busy branch that makes each write wait for
// a recall, so there files are opened to be read without pages. Nor does the kernel ask whether a file has grown: see growth.go.
// Writers stop waiting for a mount that was cut off or paused, so without a lease it also keeps looking.

const (
	// lookEvery is how often it does.
	lookEvery = 50 * time.Millisecond
	// pagesLimit is how long a recall waits for pages that are being read from a slow store, or written behind a commit that
	// the recall holds up. A read waits as long for a lease. If none comes, as while a local mount is at work, reads go without for leaseless.
	pagesLimit = time.Second
	leaseless  = 10 * time.Second
	// dropWait is how long a read waits for a recall to drop the file's pages, which may be waiting for that read.
	dropWait = 2 * time.Millisecond
)

// pageWatch is the open files whose pages and size no lease covers.
type pageWatch struct {
	nodes    map[*node]bool
	watching bool
	vacating map[*node]int // by how many recalls that have yet to drop their pages
	gaveUp   time.Time     // on a lease
}

// calm reports whether pages are likely to stay true for long.
func (m *FS) calm() bool {
	return m.cache.Branch.ReadOnly || m.cache.Leased() && !m.cache.Resting()
}

// coverPages waits until pages that the kernel is now given will be dropped before another client's write.
func (m *FS) coverPages(n *node) {
	w, began := &m.pages, time.Now()
	for pause := time.Millisecond; !m.cache.Branch.ReadOnly && !n.removed && !m.unborn[n] && !m.cache.Leased(); pause = min(2*pause, 4*dropWait) {
		switch waited := time.Since(began); {
		case w.vacating[n] > 0:
			if waited > dropWait {
				n.refilled = true
				return
			}
		case !m.cache.Insist() || time.Since(w.gaveUp) < leaseless:
			return
		case waited > pagesLimit:
			w.gaveUp = time.Now()
			return
		}
		m.Unlocked(func() { time.Sleep(pause) })
	}
}

// readyToRead brings a file up to date.
func (m *FS) readyToRead(n *node) error {
	if m.unborn[n] || m.cache.Current(n.asked) {
		return nil
	}
	return m.refresh(n)
}

func (m *FS) watchPages(n *node) {
	w := &m.pages
	if !m.opened[n] || n.removed {
		return
	}
	w.nodes[n] = true
	if !w.watching {
		w.watching = true
		time.AfterFunc(lookEvery, func() { m.inBackground(m.lookAtPages) })
	}
}

// lookAtPages takes at most a tenth of the time, however many files there are.
func (m *FS) lookAtPages() {
	const rest = 9
	w, began := &m.pages, time.Now()
	m.follow()
	for _, n := range slices.Collect(maps.Keys(w.nodes)) {
		if m.opened[n] && m.refresh(n) != nil {
			continue
		}
		if !m.opened[n] || n.nameless && !m.astray(n) || m.cache.Current(n.asked) {
			delete(w.nodes, n)
		}
		if m.opened[n] && n.paged != n.version {
			m.renewPages(n)
		}
	}
	w.watching = len(w.nodes) > 0 && m.ctx.Err() == nil
	if w.watching {
		time.AfterFunc(max(lookEvery, rest*min(time.Since(began), trackEvery/rest)), func() { m.inBackground(m.lookAtPages) })
	}
}

func (m *FS) renewPages(n *node) {
	for version := uint64(0); version != n.version; {
		version = n.version
		if n.sized != version {
			m.lengthen(m.ctx, n)
		}
	}
	m.dropPages(n)
}

// dropPages also has the kernel send what has been stored through mappings.
func (m *FS) dropPages(n *node) {
	version, forget := n.version, m.device.ForgetPages
	if n.file.Mode.IsDir() {
		forget = m.device.ForgetListing
	}
	m.Unlocked(func() { _ = forget(n.id) })
	n.paged = max(n.paged, version)
}

// vacatePages drops those of some open files. None waits for another, whose pages a truncation may be holding back.
func (m *FS) vacatePages(nodes []*node) {
	if len(nodes) == 0 {
		return
	}
	dropped, began, left := make(chan struct{}), time.Now(), len(nodes)
	for _, n := range nodes {
		m.pages.vacating[n]++
		go m.inBackground(func() {
			for again := true; again; again = n.refilled && time.Since(began) < pagesLimit {
				n.refilled, n.uncovered = false, false
				m.dropPages(n)
			}
			m.pages.vacating[n]--
			if m.pages.vacating[n] == 0 {
				delete(m.pages.vacating, n)
			}
			left--
			if left == 0 {
				close(dropped)
			}
		})
	}
	m.Unlocked(func() {
		select {
		case <-dropped:
		case <-time.After(fault.Wait("PAGES", pagesLimit)):
		}
	})
}

// launder has the kernel send what has been stored through mappings of a file.
func (m *FS) launder(n *node) {
	if n.writers > 0 {
		m.dropPages(n)
	}
}

func (m *FS) openNodes() []*node { return slices.Collect(maps.Keys(m.opened)) }
