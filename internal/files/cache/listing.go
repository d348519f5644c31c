package filecache

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	maxListed   = 500_000 // entries that one Cache keeps
	maxOwn      = 50_000  // changes that it remembers, to lay over inherited listings
	firstCookie = 3       // after "." and ".."
)

// Listing is a whole directory, in the order of a hash of the names. The hash is
// the offset that readdir resumes from, so that needs no state, and names that
// come and go meanwhile do not shift the others.
type Listing struct {
	Entries []Entry
	Subdirs int
	shared  bool // with other branches or with a reader, so it must be copied before a change
}

// Entry is one name in a Listing.
type Entry struct {
	Cookie uint64
	File   *filewire.File
}

func cookieOf(name string) uint64 { return max(xxhash.Sum64String(name)>>2, firstCookie) }

func compareEntry(e Entry, cookie uint64, name string) int {
	if e.Cookie != cookie {
		return cmp.Compare(e.Cookie, cookie)
	}
	return strings.Compare(e.File.Name, name)
}

func (l *Listing) search(cookie uint64, name string) (int, bool) {
	return slices.BinarySearchFunc(l.Entries, cookie, func(e Entry, cookie uint64) int { return compareEntry(e, cookie, name) })
}

// Freeze keeps the listing as it is. The cache makes its changes in a copy.
func (l *Listing) Freeze() {
	if !l.shared { // or others may be reading the field
		l.shared = true
	}
}

// Digest is the same for listings of the same names.
func (l *Listing) Digest() (sum uint64) {
	for _, e := range l.Entries {
		sum += e.Cookie
	}
	return sum
}

// After returns the entries whose cookies are greater.
func (l *Listing) After(cookie uint64) []Entry {
	i, _ := l.search(cookie+1, "")
	return l.Entries[i:]
}

// Find returns where a name is, or would be.
func (l *Listing) Find(name string) (int, bool) { return l.search(cookieOf(name), name) }

// Get returns what has the name, or nil.
func (l *Listing) Get(name string) *filewire.File {
	if i, found := l.Find(name); found {
		return l.Entries[i].File
	}
	return nil
}

func subdirs(file *filewire.File) int {
	if file != nil && file.Mode.IsDir() {
		return 1
	}
	return 0
}

// with returns the listing, or a copy if it is shared, with a file in place of what has the name. Nil removes it.
func (l *Listing) with(name string, file *filewire.File) *Listing {
	if l.shared {
		l = &Listing{Entries: slices.Clone(l.Entries), Subdirs: l.Subdirs}
	}
	l.Subdirs += subdirs(file) - subdirs(l.Get(name))
	switch i, found := l.Find(name); {
	case found && file != nil:
		l.Entries[i].File = file
	case found:
		l.Entries = slices.Delete(l.Entries, i, i+1)
	case file != nil:
		l.Entries = slices.Insert(l.Entries, i, Entry{cookieOf(name), file})
	}
	return l
}

func (c *Cache) dropListings() {
	c.listings, c.listed, c.large = map[string]*Listing{}, 0, map[string]bool{}
}

func (c *Cache) keep(dir string, l *Listing) {
	if c.listed > maxListed {
		c.dropListings()
	}
	c.listings[dir] = l
	c.listed += 1 + len(l.Entries)
}

// Made notes that the client's commit at that ticket made an empty directory.
func (c *Cache) Made(dir string, asked Ticket) {
	if c.Current(asked) {
		c.keep(dir, &Listing{})
	}
}

// derives reports whether a directory is the one that the branch inherits, but for the changes in own. It is for a cache with a lease.
func (c *Cache) derives(dir string) bool { return c.own != nil && c.touched.Spares(dir) }

// Cached returns a directory as it is now, or nil.
func (c *Cache) Cached(dir string) *Listing {
	if !c.Leased() {
		return nil
	}
	if l := c.listings[dir]; l != nil || !c.derives(dir) {
		return l
	}
	l, ok := c.host.listings.GetIfPresent(c.nameOf(dir))
	if !ok {
		return nil
	}
	for name, file := range c.own[dir] {
		l = l.with(name, file)
	}
	if len(l.Entries) == 0 { // the directory itself may have gone
		return nil
	}
	c.keep(dir, l)
	return l
}

// List returns a directory. Unless whole is set, it gives up on one that takes
// more than a page, and returns nil. The caller has begun asking.
func (c *Cache) List(ctx context.Context, dir string, whole bool) (*Listing, error) {
	if l := c.Cached(dir); l != nil || c.large[dir] && !whole {
		return l, nil
	}
	if c.Leased() && c.derives(dir) {
		if land, wait := c.host.listing.join(ctx, c.nameOf(dir), c.hasListing(dir)); land != nil {
			defer land()
		} else {
			c.owner.Unlocked(wait)
			if l := c.Cached(dir); l != nil {
				return l, nil
			}
		}
	}
	return c.listAfresh(ctx, dir, whole)
}

func (c *Cache) listAfresh(ctx context.Context, dir string, whole bool) (*Listing, error) {
	asked, in := c.Tick(), c.Branch.Branch
	pages := 1
	if whole {
		pages = filewire.AllPages
	}
	l, err := c.fetchListing(ctx, filewire.ListRequest{Dir: dir}, pages, c.owner.Unlocked)
	switch {
	case c.overtaken(ctx, in, &err):
		return c.listAfresh(ctx, dir, whole)
	case err != nil:
	case l == nil:
		c.large[dir] = true
	case c.Current(asked):
		c.keep(dir, l)
	}
	return l, err
}

// fetchListing asks a door, inside slowly, and shares the answer if that is inherited. It returns nil for a directory of more than so many pages.
func (c *Cache) fetchListing(ctx context.Context, request filewire.ListRequest, pages int, slowly func(func())) (*Listing, error) {
	in := c.Branch.Branch
	all, err := filewire.ListAll(request, pages, func(request filewire.ListRequest) (page *filewire.ListReply, err error) {
		slowly(func() { page, err = filewire.Call(ctx, c.Session, filewire.ListCall, request) })
		return page, err
	})
	if all == nil {
		return nil, err
	}
	l := &Listing{Entries: make([]Entry, len(all.Files)), shared: c.Branch.Branch == in && c.Branch.Base.Parent != 0 && all.Inherited}
	for i, file := range all.Files {
		l.Entries[i] = Entry{cookieOf(file.Name), file}
		l.Subdirs += subdirs(file)
	}
	slices.SortFunc(l.Entries, func(a, b Entry) int { return compareEntry(a, b.Cookie, b.File.Name) })
	// Removing an empty directory changes no entry of its own, so main's history would not show it.
	if l.shared && len(l.Entries) > 0 {
		c.host.listings.Set(c.nameOf(request.Dir), l)
	}
	return l, nil
}

// takeIn brings the listings up to date with the client's own commit.
func (c *Cache) takeIn(reply *filewire.ApplyReply) {
	for _, moved := range reply.Moved {
		c.own = nil
		maps.DeleteFunc(c.listings, func(dir string, _ *Listing) bool { return filewire.Within(dir, moved) })
	}
	c.changes += len(reply.Changes)
	if c.changes > maxOwn {
		c.own = nil
	}
	for _, change := range reply.Changes {
		if subdirs(change.File) == 0 {
			delete(c.listings, change.Path)
		}
		if change.Path == "" {
			continue
		}
		dir, name := filewire.Split(change.Path)
		if l := c.listings[dir]; l != nil {
			c.listings[dir] = l.with(name, change.File)
		}
		if c.own != nil {
			if c.own[dir] == nil {
				c.own[dir] = map[string]*filewire.File{}
			}
			c.own[dir][name] = change.File
		}
	}
}

func (c *Cache) hasListing(dir string) func() bool {
	return func() bool { return c.Untouched(dir, true) != nil }
}

// Listed is how many entries the cache keeps.
func (c *Cache) Listed() int { return c.listed }
