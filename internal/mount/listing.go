package mount

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/filewire"
)

const (
	maxListed   = 500_000 // entries that one mount keeps
	firstCookie = 3       // after "." and ".."
)

// listing is a whole directory, in the order of a hash of the names. The hash is
// the offset that readdir resumes from, so that needs no state, and names that
// come and go meanwhile do not shift the others.
type listing struct {
	entries []entry
	shared  bool // with other mounts, so entries must be copied before a change
}

type entry struct {
	cookie uint64
	file   *filewire.File
}

// inherited names a directory that is the same in every fork of one cut.
type inherited struct {
	base filewire.Base
	dir  string
}

func cookieOf(name string) uint64 { return max(xxhash.Sum64String(name)>>2, firstCookie) }

func compareEntry(e entry, cookie uint64, name string) int {
	if e.cookie != cookie {
		return cmp.Compare(e.cookie, cookie)
	}
	return strings.Compare(e.file.Name, name)
}

func (l *listing) search(cookie uint64, name string) (int, bool) {
	return slices.BinarySearchFunc(l.entries, cookie, func(e entry, cookie uint64) int { return compareEntry(e, cookie, name) })
}

func (l *listing) get(name string) *filewire.File {
	if i, found := l.search(cookieOf(name), name); found {
		return l.entries[i].file
	}
	return nil
}

// set replaces what has the name. A nil file removes it.
func (l *listing) set(name string, file *filewire.File) {
	if l.shared {
		l.entries, l.shared = slices.Clone(l.entries), false
	}
	cookie := cookieOf(name)
	switch i, found := l.search(cookie, name); {
	case found && file != nil:
		l.entries[i].file = file
	case found:
		l.entries = slices.Delete(l.entries, i, i+1)
	case file != nil:
		l.entries = slices.Insert(l.entries, i, entry{cookie, file})
	}
}

func (m *fileSystem) dropListings() { m.listings, m.listed = map[string]*listing{}, 0 }

func (m *fileSystem) keepListing(dir string, l *listing) {
	if m.listed > maxListed {
		m.dropListings()
	}
	m.listings[dir] = l
	m.listed += 1 + len(l.entries)
}

// cachedListing returns a directory as it is now, or nil.
func (m *fileSystem) cachedListing(dir string) *listing {
	if !m.leased() {
		return nil
	}
	l := m.listings[dir]
	if l == nil && m.touched != nil && !m.touched[dir] {
		if entries, ok := m.host.listings.GetIfPresent(inherited{m.branch.Base, dir}); ok {
			l = &listing{entries: entries, shared: true}
			m.keepListing(dir, l)
		}
	}
	return l
}

// list returns a directory. Unless whole is set, it gives up on one that takes
// more than a page, and returns nil. The caller has begun asking.
func (m *fileSystem) list(dir *node, whole bool) (*listing, error) {
	path := dir.path
	if l := m.cachedListing(path); l != nil {
		return l, nil
	}
	asked, l := m.tick(), &listing{shared: m.branch.Base.Parent != 0}
	for request, more := (filewire.ListRequest{Dir: path}), true; more; {
		page, err := ask(m, filewire.ListCall, request)
		if err != nil {
			return nil, err
		}
		if more = page.More; more && !whole {
			dir.large = true
			return nil, nil
		}
		l.shared = l.shared && page.Inherited
		l.entries = slices.Grow(l.entries, len(page.Files))
		for _, file := range page.Files {
			l.entries = append(l.entries, entry{cookieOf(file.Name), file})
			request.After = file.Name
		}
	}
	slices.SortFunc(l.entries, func(a, b entry) int { return compareEntry(a, b.cookie, b.file.Name) })
	if l.shared {
		m.host.listings.Set(inherited{m.branch.Base, path}, l.entries)
	}
	if m.current(asked) {
		m.keepListing(path, l)
	}
	return l, nil
}

// OpenDir declines, after which the kernel opens directories by itself and caches their entries.
func (*fileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (m *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir := m.nodes[in.NodeId]
	l, err := m.listingToRead(dir, in.Offset == 0)
	if err != nil {
		return m.status(err)
	}
	above, _ := filewire.Split(dir.path)
	for i, n := range []*node{dir, cmp.Or(m.paths[above], dir)} {
		if cookie := uint64(i + 1); cookie > in.Offset {
			out.AddDirEntry(fuse.DirEntry{Name: ".."[:cookie], Mode: fuse.S_IFDIR, Ino: n.file.Inode, Off: cookie})
		}
	}
	next, _ := l.search(in.Offset+1, "")
	if dir.listing = l; next == len(l.entries) && in.Offset > 0 {
		dir.listing = nil
	}
	for _, e := range l.entries[next:] {
		if !out.AddDirEntry(fuse.DirEntry{Name: e.file.Name, Mode: unixMode(e.file.Mode), Ino: e.file.Inode, Off: e.cookie}) {
			break
		}
	}
	return fuse.OK
}

func (m *fileSystem) listingToRead(dir *node, fromStart bool) (*listing, error) {
	for n := m.unbornIn(dir.path); n != nil && fromStart; n = m.unbornIn(dir.path) {
		_ = m.flush(n) // its writer hears of a failure
	}
	if dir.nameless {
		return &listing{}, nil
	}
	if l := m.cachedListing(dir.path); l != nil {
		return l, nil
	}
	if !fromStart && dir.listing != nil {
		return dir.listing, nil
	}
	m.beginAsking()
	defer m.wire.RUnlock()
	return m.list(dir, true)
}

// unbornIn returns a file in dir whose creation is still in its draft, or nil.
func (m *fileSystem) unbornIn(dir string) *node {
	for n := range m.unborn {
		if parent, _ := filewire.Split(n.path); parent == dir && !n.nameless {
			return n
		}
	}
	return nil
}
