package local

import (
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A mount whose branch has been given up may pass to another branch, with what the kernel knows of its files. The next Tree inherits the nodes.
//
// It trusts nothing that it inherits. Each listed directory is compared with the listing that its own credentials show, and a file stays
// only if it is that very version, and nobody has tried to write it. So a program cannot tell such a Tree from a new one, but by its speed.
// No program has the mount meanwhile, which is why this needs none of a move's care.

// maxFetches bounds the listings that a door is asked for. Any more directories that the process does not know start cold.
const maxFetches = 256

// Root returns the tree's.
func (t *Tree) Root() *Node { return t.root }

// KnownCount is how many nodes the kernel knows.
func (t *Tree) KnownCount() int { return len(t.known) }

// IsKnown reports whether the kernel has a reference to the node.
func (n *Node) IsKnown() bool { return n.lookups > 0 }

// Reroot gives all of the root's entries to a new node, and returns the old one, which is then as if removed.
func (t *Tree) Reroot() *Node {
	old := t.root
	t.root = t.newNode(old.File)
	t.root.dir, old.dir = old.dir, &directory{entries: map[string]*entry{}}
	for _, e := range t.root.dir.entries {
		e.parent = t.root
		t.noted.Note(e.node)
	}
	t.blank(old)
	return old
}

// IsBequeathable reports whether the Tree has given its branch up in order, with nothing under way.
func (t *Tree) IsBequeathable() bool {
	moving := t.passing || t.arriving || t.overtaken
	return t.failure != nil && t.dropped == nil && len(t.queue) == 0 && !moving && t.root.dir.whole()
}

// comparison says that a directory's entries were found to be those of a listing, and that none has changed since. So a mount that passes
// among siblings compares only what each has touched. Whatever changes a node must tell the journal, which is when that is voided.
type comparison struct {
	listing *filecache.Listing
	subdirs []*Node
}

func (n *Node) voidComparisons() {
	if n.dir != nil {
		n.dir.compared = nil
	}
	for _, e := range n.names {
		e.parent.dir.compared = nil
	}
}

// inheritance is one Tree's taking over of another's nodes.
type inheritance struct {
	*Tree
	outdated map[*Node]*Outdated
	fetches  int
	compared map[*directory]*comparison
}

// Inherit gives a Tree from Take the nodes of one that has been closed. It returns what the kernel must forget before any program is let in.
func (t *Tree) Inherit(old *Tree, kernel Kernel) map[*Node]*Outdated {
	root := t.root.File
	t.kernel, t.root, t.known, t.lastID, t.noted = kernel, old.root, old.known, old.lastID, old.noted
	t.journal.Replace(old, t)
	defer t.walk()()
	h := &inheritance{Tree: t, outdated: map[*Node]*Outdated{}, compared: map[*directory]*comparison{}}
	for n := range old.stirred {
		if len(n.names) == 0 { // only an inotify watch keeps it known
			t.blank(n)
		}
	}
	h.keepDirectory(t.root, root)
	h.note(t.root)
	for level := []*Node{t.root}; len(level) > 0; {
		var next []*Node
		for i, l := range h.listAll(level) {
			if l == nil {
				h.startCold(level[i])
			} else {
				next = h.compare(level[i], l, next)
			}
		}
		level = next
	}
	t.RecordChanges()
	for d, c := range h.compared {
		d.compared = c
	}
	return h.outdated
}

// listAll returns the new branch's listing of each directory, or nil if that would be dear or has failed.
func (h *inheritance) listAll(dirs []*Node) []*filecache.Listing {
	listings := make([]*filecache.Listing, len(dirs))
	var fetches []func() error
	for i, dir := range dirs {
		if !dir.dir.whole() {
			continue
		}
		path, spared, pages := dir.dir.path, h.inherits(dir.dir), 2+len(dir.dir.entries)/pageEntries
		listings[i] = h.cache.Untouched(path, spared)
		if listings[i] == nil && h.fetches < maxFetches {
			h.fetches++
			fetches = append(fetches, func() (err error) {
				listings[i], err = h.cache.ListUntouched(h.ctx, path, h.owner, spared, pages)
				return err
			})
		}
	}
	if len(fetches) > 0 {
		h.unlocked(func() {
			var calls errgroup.Group
			calls.SetLimit(listsAtOnce)
			for _, fetch := range fetches {
				calls.Go(fetch)
			}
			if calls.Wait() != nil { // a program will hear why
				h.fetches = maxFetches
			}
		})
	}
	return listings
}

// compare makes a directory what fill would have, with the old nodes where they will do. It appends its subdirectories that have entries.
func (h *inheritance) compare(dir *Node, l *filecache.Listing, listed []*Node) []*Node {
	c := dir.dir.compared
	if c == nil || c.listing != l {
		c = &comparison{l, h.compareEach(dir, l)}
	}
	h.compared[dir.dir] = c
	if c != dir.dir.compared && slices.ContainsFunc(l.Entries, hasLinks) { // each Tree must find those again, to keep one node for all their names
		h.compared[dir.dir] = nil
	}
	h.names += len(l.Entries)
	for _, n := range c.subdirs {
		n.Marked, n.dir.browsed, n.dir.misses = false, false, 0
		if n.dir.entries != nil {
			listed = append(listed, n)
		}
	}
	return listed
}

func hasLinks(e filecache.Entry) bool { return e.File.Links != nil }

func (h *inheritance) compareEach(dir *Node, l *filecache.Listing) (subdirs []*Node) {
	d, last := dir.dir, len(l.Entries)-1
	same := len(d.order) == len(l.Entries)
	for i := 0; same && i <= last; i++ {
		same = d.order[i].isAlso(l.Entries[last-i].File)
	}
	if !same {
		h.refill(dir, l)
	}
	for i, e := range d.order {
		file := l.Entries[last-i].File
		if e.node.dir == nil {
			if e.node.File != file && file.Links == nil { // an equal one, of which the process need not keep two
				e.node.File, e.node.base = file, file
			}
			continue
		}
		h.keepDirectory(e.node, file)
		subdirs = append(subdirs, e.node)
	}
	return subdirs
}

func (h *inheritance) refill(dir *Node, l *filecache.Listing) {
	old, o := dir.dir.entries, h.note(dir)
	o.Pages = true
	*dir.dir = directory{path: dir.dir.path, entries: make(map[string]*entry, len(l.Entries))}
	for _, listed := range slices.Backward(l.Entries) {
		name := listed.File.Name
		if e := old[name]; e != nil && e.isAlso(listed.File) {
			delete(old, name)
			e.node.names = nil
			if enter(dir, name, e.node).cookie != e.cookie {
				h.noted.Note(e.node)
			}
		} else {
			h.adopt(dir, listed.File)
			h.names--                       // compare counts them all
			o.Names = append(o.Names, name) // or the kernel may have its absence
		}
	}
	h.dropAll(old, o)
}

// dropAll ends entries that are no longer in their directory.
func (h *inheritance) dropAll(entries map[string]*entry, o *Outdated) {
	for name, e := range entries {
		o.Names = append(o.Names, name)
		if e.node.headed { // see Seek
			o.Names = append(o.Names, name+sqlite.Journal)
		}
		h.blank(e.node)
	}
}

// startCold forgets all that is in a directory. Only with its own entry does the kernel lose the absences in it. The root is new, and has none.
func (h *inheritance) startCold(dir *Node) {
	if dir == h.root {
		o := h.note(dir)
		h.dropAll(dir.dir.entries, o)
		o.Pages, *dir.dir = true, directory{}
		return
	}
	e := dir.names[0]
	e.give(h.newNode(dir.File))
	delete(h.compared, e.parent.dir)
	e.parent.dir.compared = nil
	o := h.note(e.parent)
	o.Names = append(o.Names, e.name)
	h.blank(dir)
}

func (h *inheritance) keepDirectory(n *Node, file *filewire.File) {
	d := n.dir
	changed := !n.File.Equal(file)
	if changed {
		h.note(n)
	}
	if changed || !n.shared || n.base != n.File || d.diverged {
		h.noted.Note(n)
	}
	n.File, n.base, n.shared, d.diverged = file, file, true, false
}

func (h *inheritance) note(n *Node) *Outdated { return noteIn(h.outdated, h.Tree, n) }

// blank leaves nothing of a node, or of any below it, but the kernel's count. It has lost all its names.
func (t *Tree) blank(n *Node) {
	empty := Node{ID: n.ID, lookups: n.lookups, File: &filewire.File{}, shared: true}
	if n.dir != nil {
		for _, e := range n.dir.entries {
			t.blank(e.node)
		}
		empty.File.Mode, empty.dir = fs.ModeDir|0o700, &directory{entries: map[string]*entry{}}
	}
	if len(n.drafts) > 0 {
		t.recordNumber(noDraftsRecord, n.ID)
	}
	empty.base = empty.File
	*n = empty
	t.noted.Note(n)
}

// isAlso reports whether an entry of the last branch's can stand for a file of this one's.
func (e *entry) isAlso(file *filewire.File) bool {
	n := e.node
	switch {
	case n == nil || e.name != file.Name || n.Links != 1 || n.Unsettled > 0:
		return false
	case n.dir != nil:
		return n.File.Is(file)
	}
	return n.isUntouched() && n.File.Equal(file)
}

// isUntouched reports whether a file's node is as a listing made it, and the kernel's pages can hold only what the mount gave them.
func (n *Node) isUntouched() bool {
	edited := !n.shared || n.base != n.File || len(n.drafts) > 0
	tried := n.overwritten || n.Straddled // even a write that was refused may have stayed in the pages
	moved := n.formerly != nil || n.Resized || n.lost || n.undone
	database := n.headed || n.sought || n.renumbered || n.unreadable || n.condemned || n.fence != nil
	return !edited && !tried && !moved && !database
}
