package tree

import (
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// NoRoot is the error for credentials whose path leads to no directory.
func NoRoot(path string) error {
	return branch.ErrNotFound.Withf("the credentials are limited to %q (--path), which is not a directory of the branch", path)
}

// confine precedes each op of a writer who sees only what is in root. A file that the op names, and that has hard links
// elsewhere, first becomes two files. Refusing instead would stop a local mount, which has accepted the change and cannot see those links.
func (w *writer) confine(op *filewire.Op, root string, own []filewire.Claim) error {
	if root == "" {
		return nil
	}
	if !isDir(get(w.txn, root)) { // or the op might make it, and its parents
		return NoRoot(root)
	}
	for _, path := range op.Paths() {
		entry := get(w.txn, *path)
		if entry == nil {
			continue
		}
		var inside, outside []string
		for _, link := range entry.Links {
			if filewire.Within(link, root) {
				inside = append(inside, link)
			} else {
				outside = append(outside, link)
			}
		}
		if outside != nil {
			other := *entry
			other.Inode = filewire.PartInode(entry.Inode) // the writer knows its own by number; see Locate
			dropClaims(w.txn, entry.Inode, own)
			w.now = entry.Changed
			w.relink(&other, outside)
			w.relink(entry, inside)
		}
	}
	return nil
}
