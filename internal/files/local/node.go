package local

import (
	"io/fs"
	"os"
	"slices"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Node is one inode. It stays for as long as it has a name, or the kernel knows it.
type Node struct {
	ID uint64
	// File has its attributes as they are now. Its name, links and extents mean nothing.
	File  *filewire.File
	Links int // how many names it has, in listed directories or not

	// These are the mount's own notes: the kernel may have its pages; a scout has been sent for it.
	Paged, Marked bool
	// Unsettled is above zero while the kernel may have names or pages of it from before a move.
	Unsettled int
	Resized   bool // by a move, since the kernel was last known to have its size
	Straddled bool // an overwrite from before a reset may have yet to arrive

	shared      bool     // File is a listing's, and must be copied before a change
	inherited   bool     // base is an ancestor's, which is kept for as long as the branch
	dirty       bool     // the open batch will send its attributes
	lost        bool     // a rebase has removed it, or a move has restored it, and so it takes no change; see admitTo
	undone      bool     // a reset has removed it; see SyncFile
	overwritten bool     // a write has gone into the kernel's pages, or is about to
	formerly    []string // paths that it has lost while the kernel knew it; see restored.go
	preserved   bool     // it has a scratch file, which the journal keeps
	falseNames  []string // that the kernel may have in it, while it is unsettled
	was         *Node    // as in Outdated, while it is unsettled
	refills     int      // how many moves have given it other contents
	lookups     uint64
	names       []*entry // those in listed directories
	dir         *directory

	// These are for SQLite; see replace.go.
	headed, sought        bool // it has a database's header; a program has looked for its journal
	unreadable, condemned bool
	renumbered            bool
	fence                 *fence // of a database that has been replaced

	// Contents are the drafts, oldest first, over base. Only the last draft can be open.
	base     *filewire.File
	drafts   []*draft
	measured extentSizes // of base, or of an earlier one
	scratch  *os.File    // stands in for base; see orphan.go
	// born is one more than the place in the open batch of the Create that can carry all its changes, or zero.
	born int
}

func (t *Tree) newNode(file *filewire.File) *Node {
	t.lastID++
	n := &Node{ID: t.lastID, File: file, base: file, shared: true, Links: max(1, len(file.Links))}
	if file.Mode.IsDir() {
		n.dir = &directory{}
	}
	t.noted.Note(n)
	return n
}

// Node returns one that the kernel knows.
func (t *Tree) Node(id uint64) *Node { return t.known[id] }

// Known yields every node that the kernel knows.
func (t *Tree) Known(yield func(*Node) bool) {
	for _, n := range t.known {
		if !yield(n) {
			return
		}
	}
}

// Refer counts one more of the kernel's references.
func (t *Tree) Refer(n *Node) {
	n.lookups++
	t.recordLookups(n)
	if n.lookups == 1 {
		t.known[n.ID] = n
	}
}

// Forget takes back some of them.
func (t *Tree) Forget(id, count uint64) {
	n := t.known[id]
	if n == nil || n == t.root {
		return
	}
	n.lookups -= min(count, n.lookups)
	t.recordLookups(n)
	if n.lookups == 0 {
		delete(t.known, id)
		t.dropScratch(n)
		delete(t.stirred, n)
		delete(t.replaced, n)
		delete(t.ousted, n)
		n.Paged = false
		if n.Links > 0 && (n.overwritten || n.Straddled || n.formerly != nil) {
			n.overwritten, n.Straddled, n.formerly = false, false, nil
			t.noted.Note(n)
		}
	}
}

// Unsettle notes that notices are due for a node: for some of its names, and for its pages, which may be of another size.
func (t *Tree) Unsettle(n *Node, names []string, resized bool) {
	n.Unsettled++
	n.falseNames, n.Resized = append(n.falseNames, names...), n.Resized || resized
	t.noted.Note(n)
}

// Settle notes that they have been sent.
func (t *Tree) Settle(n *Node) {
	n.Unsettled--
	if n.Unsettled == 0 {
		n.falseNames, n.was = nil, nil
	}
	t.noted.Note(n)
}

// misnames reports whether the kernel may have a name in a directory from before a move. Its checks of a call
// may rest on that, so a change of the name is refused as stale, after which the kernel makes the call again.
func (n *Node) misnames(name string) bool { return slices.Contains(n.falseNames, name) }

// ExpectWrite notes that the kernel may put a write into a file's pages.
func (t *Tree) ExpectWrite(n *Node) {
	if !n.overwritten && n.File.Mode.IsRegular() {
		n.overwritten, t.stirred[n] = true, true
		t.noted.Note(n)
	}
}

// Straddled returns the files in which an overwrite from before a reset may have yet to arrive.
func (t *Tree) Straddled() (files []*Node) {
	for n := range t.stirred {
		if n.Straddled {
			files = append(files, n)
		}
	}
	return files
}

// EndStraddle notes that no overwrite from before a reset is left.
func (t *Tree) EndStraddle(n *Node) {
	n.Straddled = false
	t.noted.Note(n)
}

// Sized notes that the kernel has a node's size.
func (t *Tree) Sized(n *Node) {
	n.Resized = false
	t.noted.Note(n)
}

// path returns one of the node's, which has a name.
func (n *Node) path() string {
	if n.dir != nil {
		return n.dir.path
	}
	return n.names[0].path()
}

// touch returns the attributes to change, and has the open batch send them.
func (t *Tree) touch(n *Node, now int64) *filewire.File {
	if n.shared {
		n.File, n.shared = new(*n.File), false
	}
	n.File.Changed = now
	t.noted.Note(n)
	if n.dir == nil { // to git a directory's path would stand for all that is below it
		t.diary.noteFile(n)
	}
	if !n.dirty && n.Links > 0 {
		n.dirty = true
		t.open.dirty = append(t.open.dirty, n)
		t.weigh(n.weight(), 0)
	}
	return n.File
}

// Attributes is a change of some of them, in the order of its fields.
type Attributes struct {
	Size        *int64
	Mode        *fs.FileMode
	Unprivilege bool // clear the set-id bits, as a write by an ordinary user does
	UID, GID    *uint32
	Modified    *int64
	Touch       bool // Modified is now
}

// Set changes attributes for a thread.
func (t *Tree) Set(n *Node, a Attributes, thread uint32) error {
	k := ordinary
	if a.Size != nil && *a.Size == 0 {
		k = rewriting
	}
	if a.Size != nil && *a.Size > filewire.MaxSize {
		return filewire.ErrTooLarge
	}
	growth := 0
	switch {
	case k == rewriting:
		growth = -int(n.extents().all)
	case a.Size != nil:
		growth = n.pieceBytes()
	}
	now, err := t.admitTo(n, k, growth)
	if err != nil {
		return err
	}
	if k == rewriting {
		t.rewrites.begin(n, thread)
	}
	if a.Size != nil {
		t.edit(n, now, piece{}, func(d *draft) { d.truncate(*a.Size) })
	}
	file := t.touch(n, now)
	if a.Mode != nil {
		file.Mode = file.Mode.Type() | *a.Mode&filewire.Permissions
	}
	if a.Unprivilege {
		file.Mode = filewire.Unprivileged(file.Mode)
	}
	if a.UID != nil {
		file.UID = *a.UID
	}
	if a.GID != nil {
		file.GID = *a.GID
	}
	if a.Modified != nil {
		file.Modified = *a.Modified
	}
	if a.Touch {
		file.Modified = now
	}
	t.noteChange()
	return nil
}

// SetXattr changes one extended attribute.
func (t *Tree) SetXattr(n *Node, change *filewire.Xattr) error {
	now, err := t.admitTo(n, ordinary, len(change.Name)+len(change.Value))
	if err != nil {
		return err
	}
	changed, err := change.Apply(n.File.Xattrs)
	if err != nil {
		return err
	}
	t.touch(n, now).Xattrs, n.born = changed, 0
	if n.Links > 0 {
		t.log(filewire.Op{Verb: filewire.Update, Path: n.path(), Time: now, Edit: filewire.Edit{Xattr: change}}, n.weight()+len(change.Value)/opBytes)
	}
	t.noteChange()
	return nil
}

func (n *Node) dropName(e *entry) {
	n.names = slices.DeleteFunc(n.names, func(other *entry) bool { return other == e })
}
