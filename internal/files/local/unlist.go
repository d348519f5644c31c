package local

import "github.com/tinedb/tine/internal/base/fault"

// Names is how many the Tree keeps in memory.
func (t *Tree) Names() int { return t.names }

// walk is for a method that lets go of the lock while it relies on listings which the kernel may know nothing of. It calls the result when it has finished.
func (t *Tree) walk() (done func()) {
	t.walking++
	return func() { t.walking-- }
}

// Unlist forgets the entries of each directory that the kernel has forgotten, and that the branch has just as it is here.
func (t *Tree) Unlist() {
	if t.walking == 0 && !t.passing && !t.overtaken {
		t.unlist(t.root, len(t.queue) == 0 && len(t.open.ops) == 0 && len(t.open.dirty) == 0)
	}
}

// unlist reports whether a directory is now as if it had never been listed. Files with several names stay, since their other directories may.
func (t *Tree) unlist(n *Node, sent bool) bool {
	d := n.dir
	if d.entries == nil {
		return !d.listing
	}
	idle, diverged := n.lookups == 0, d.diverged || !n.shared
	for _, e := range d.entries {
		child := e.node
		if child.dir != nil && !t.unlist(child, sent) || child.lookups > 0 || child.Links > 1 || child.Unsettled > 0 {
			idle = false
		}
		diverged = diverged || !child.shared || child.dir != nil && child.dir.diverged
	}
	if !idle || diverged && !sent {
		return false
	}
	for _, e := range d.entries {
		e.node.names = nil
		t.noted.Note(e.node)
		delete(t.linked, e.node.File.Inode)
	}
	fault.Point("local.unlisted")
	t.names -= len(d.entries)
	*d = directory{path: d.path, diverged: diverged}
	t.noted.Note(n)
	return true
}
