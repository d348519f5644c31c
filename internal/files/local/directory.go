package local

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// firstCookie is the highest. Each new name goes before the others, so a listing that has begun has an end.
	firstCookie = 1 << 62
	// listsAtOnce bounds the calls that list a directory's descendants.
	listsAtOnce = 16
)

type directory struct {
	path    string
	entries map[string]*entry // nil until it is listed or sampled
	order   []*entry          // by falling cookie, with some that have been removed
	cookies uint64            // given so far
	listing bool
	sampled bool // it has only some of its entries; see sample.go
	samples uint
	misses  int  // files in it whose first bytes were not cached
	browsed bool // a program has read its names
	// diverged means that the listing which the branch inherits at this path will not do, since the mount may have changed it and forgotten how.
	diverged bool
}

// entry is one name. Its cookie is where readdir resumes, so names that come and go do not shift the others.
type entry struct {
	parent *Node
	name   string
	node   *Node // nil once removed
	cookie uint64
}

func (e *entry) path() string { return filewire.Join(e.parent.dir.path, e.name) }

// enter gives n a name in a listed directory.
func enter(parent *Node, name string, n *Node) *entry {
	d := parent.dir
	e := &entry{parent: parent, name: name, node: n, cookie: firstCookie - d.cookies}
	d.cookies++
	d.entries[name], d.order = e, append(d.order, e)
	return e.give(n)
}

// give makes the name n's. It keeps its place, so that a listing neither misses nor repeats a file that is saved by a rename.
func (e *entry) give(n *Node) *entry {
	e.node.dropName(e)
	e.node, n.names = n, append(n.names, e)
	if n.dir != nil {
		n.dir.path = e.path()
	}
	return e
}

// leave undoes enter.
func (e *entry) leave() {
	d := e.parent.dir
	e.node.dropName(e)
	e.node = nil
	delete(d.entries, e.name)
	if len(d.order) > 2*len(d.entries)+16 {
		d.order = slices.DeleteFunc(d.order, func(e *entry) bool { return e.node == nil })
	}
}

// inherits reports whether a directory that has not been listed is as in the branch's Base.
func (t *Tree) inherits(d *directory) bool {
	return !d.diverged && (t.pristine || t.touched.Spares(d.path))
}

// list makes sure that a directory has its entries.
func (t *Tree) list(n *Node) error { return t.listWithin(n, filewire.AllPages) }

// listWithin is list, unless that takes more than so many pages.
func (t *Tree) listWithin(n *Node, pages int) error {
	d := n.dir
	for d.listing {
		t.wait()
	}
	if d.whole() {
		return nil
	}
	l, err := t.cache.Untouched(d.path, t.inherits(d)), error(nil)
	t.namesAhead.earn()
	if l == nil {
		t.walkAhead(&t.namesAhead, d, leastForNames)
		d.listing = true
		defer func() {
			d.listing = false
			t.changed.Broadcast()
		}()
		for again := true; again && !d.whole(); {
			in, path, spared := t.cache, d.path, t.inherits(d)
			t.unlocked(func() { l, err = in.ListUntouched(t.ctx, path, t.owner, spared, pages) })
			again = t.awaitPassage(in, err)
		}
		if d.whole() { // a move has removed or compared it
			return nil
		}
	}
	if err == nil && fits(l, pages) {
		t.fill(n, l)
	}
	return err
}

func (t *Tree) fill(n *Node, l *filecache.Listing) {
	d := n.dir
	if d.entries == nil {
		d.entries, d.order = make(map[string]*entry, len(l.Entries)), make([]*entry, 0, len(l.Entries))
	}
	t.noted.Note(n)
	for _, listed := range slices.Backward(l.Entries) {
		if !d.sampled || d.entries[listed.File.Name] == nil {
			t.adopt(n, listed.File)
		}
	}
	d.sampled = false
}

// adopt gives a directory an entry of the branch's.
func (t *Tree) adopt(dir *Node, file *filewire.File) {
	child := t.linked[file.Inode] // which is newer than any listing
	if child == nil {
		child = t.newNode(file)
		child.inherited = t.pristine && !dir.dir.diverged
		if child.dir != nil {
			child.dir.diverged = dir.dir.diverged
		}
	}
	if file.Links != nil {
		t.linked[file.Inode] = child
	}
	enter(dir, file.Name, child)
	t.noted.Note(child)
	t.names++
}

// listBelow lists a directory and all those below it, unless they have more than limit entries.
func (t *Tree) listBelow(top *Node, limit int) error {
	for level := []*Node{top}; len(level) > 0; {
		var calls errgroup.Group
		calls.SetLimit(listsAtOnce)
		unlisted := slices.DeleteFunc(slices.Clone(level), func(n *Node) bool { return n.dir.whole() })
		var err error
		if len(unlisted) > 0 {
			t.unlocked(func() {
				for _, n := range unlisted {
					calls.Go(func() error {
						return mishap.Contain(func() error {
							t.Lock()
							defer t.Unlock()
							return t.list(n)
						})
					})
				}
				err = calls.Wait()
			})
		}
		if err != nil {
			return err
		}
		var next []*Node
		for _, n := range level {
			limit -= len(n.dir.entries)
			next = append(next, n.Subdirs()...)
		}
		if limit < 0 {
			return filewire.ErrTooManyMoves
		}
		level = next
	}
	return nil
}

// listNames finds a file's other names, so that it can still be sent once it has lost one. Those that are not known have not moved.
func (t *Tree) listNames(n *Node) error {
	defer t.walk()()
	for _, path := range n.base.Links {
		at := t.root
		for name := range strings.SplitSeq(path, "/") {
			if len(n.names) >= n.Links {
				return nil
			}
			if at == nil || at.dir == nil {
				break
			}
			var err error
			if at, err = t.Lookup(at, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// Lookup returns what has a name in a directory, or nil.
func (t *Tree) Lookup(dir *Node, name string) (*Node, error) {
	if len(name) > filewire.MaxName {
		return nil, filewire.ErrNameTooLong
	}
	if err := t.learn(dir, name); err != nil {
		return nil, err
	}
	if e := dir.dir.entries[name]; e != nil {
		return e.node, nil
	}
	return nil, nil
}

// lookupToChange is Lookup in a directory whose names are about to change.
func (t *Tree) lookupToChange(dir *Node, name string) (*Node, error) {
	if err := t.list(dir); err != nil {
		return nil, err
	}
	return t.Lookup(dir, name)
}

// existing returns an entry of a directory that has been listed.
func existing(dir *Node, name string) (*entry, error) {
	if dir.misnames(name) {
		return nil, filewire.ErrStale
	}
	if e := dir.dir.entries[name]; e != nil {
		return e, nil
	}
	return nil, branch.ErrNotFound
}

// ReadDir passes add the entries after a cookie, without the dots, until it returns false.
func (t *Tree) ReadDir(dir *Node, after uint64, add func(name string, n *Node, cookie uint64) bool) error {
	if err := t.list(dir); err != nil {
		return err
	}
	dir.dir.browsed = true
	for _, e := range dir.dir.after(after) {
		if e.node != nil && !add(e.name, e.node, e.cookie) {
			break
		}
	}
	return nil
}

func (d *directory) after(cookie uint64) iter.Seq2[int, *entry] {
	return slices.Backward(d.order[:d.find(cookie)])
}

// find returns a cookie's place in the order.
func (d *directory) find(cookie uint64) int {
	at, _ := slices.BinarySearchFunc(d.order, cookie, func(e *entry, cookie uint64) int { return cmp.Compare(cookie, e.cookie) })
	return at
}

// Parent returns the directory that has one of the node's names. It returns nil for the root, or a node with no name.
func (n *Node) Parent() *Node {
	if len(n.names) == 0 {
		return nil
	}
	return n.names[0].parent
}

// Path returns one of those of a node that has a name.
func (n *Node) Path() string { return n.path() }

// Names yields the node's in listed directories, each with its directory.
func (n *Node) Names(yield func(*Node, string) bool) {
	for _, e := range n.names {
		if !yield(e.parent, e.name) {
			return
		}
	}
}

// Child returns what has a name in a directory, if that is listed, or nil.
func (n *Node) Child(name string) *Node {
	if e := n.dir.entries[name]; e != nil {
		return e.node
	}
	return nil
}

// Listed returns a directory's path, and how many entries it has if it has been listed.
func (n *Node) Listed() (path string, entries int) {
	if n.dir.whole() {
		entries = len(n.dir.entries)
	}
	return n.dir.path, entries
}

// Subdirs returns those of a directory, if it has been listed.
func (n *Node) Subdirs() (found []*Node) {
	for _, e := range n.dir.after(0) {
		if e.node != nil && e.node.dir != nil {
			found = append(found, e.node)
		}
	}
	return found
}
