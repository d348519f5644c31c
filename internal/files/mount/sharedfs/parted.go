package sharedfs

import (
	"slices"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A client that is limited to a path makes two files of one whose hard links cross it. An open file must then stay with the name by which it
// was opened. The kernel does not say which that is, so it may be any that it had been given by then. If those are parted, the file is left nameless.

// linkNames is kept only for a file with hard links.
type linkNames struct {
	given  []string // to the kernel
	opened []string // those that it had when it opened the file
}

func (m *FS) noteGiven(n *node, path string) {
	if names := &n.own().linkNames; !slices.Contains(names.given, path) {
		gone := func(given string) bool { return !slices.Contains(n.file.Links, given) }
		names.given = append(slices.DeleteFunc(names.given, gone), path)
		m.note(n)
	}
}

func (names *linkNames) noteOpen(first bool) {
	if first {
		names.opened = nil
	}
	names.opened = slices.Compact(slices.Sorted(slices.Values(slices.Concat(names.opened, names.given))))
}

// noteLinks precedes a node's update to a file.
func (n *node) noteLinks(file *filewire.File) {
	switch {
	case file.Links == nil && n.isOrdinary():
	case file.Links == nil:
		n.own().linkNames = linkNames{}
	case n.file.Links == nil:
		n.own().linkNames = linkNames{given: []string{n.path}, opened: []string{n.path}}
	}
}

// openedAs returns the names by which a file may be open, or its path if it is not.
func (n *node) openedAs() []string {
	if n.file.Links == nil || n.opens == 0 {
		return []string{n.path}
	}
	opened := n.linkNames.opened
	if len(opened) == 0 || slices.ContainsFunc(opened, func(name string) bool { return !slices.Contains(n.file.Links, name) }) {
		return n.file.Links // one has been renamed or removed
	}
	return opened
}

// updates returns the ops for an edit. They fail with ErrStale if one of those names has become another file's.
func (n *node) updates(time int64, edit filewire.Edit) (ops []filewire.Op) {
	for _, path := range n.openedAs() {
		ops = append(ops, filewire.Op{Verb: filewire.Update, Path: path, Time: time, Inode: n.file.Inode})
	}
	ops[0].Edit = edit
	return ops
}

// mayBeParted reports whether only locate can tell which file a node is now.
func (m *FS) mayBeParted(n *node) bool {
	return m.astray(n) && n.file.Links != nil && !m.cache.Current(n.asked)
}

// agreed returns where a file is, given where each of its names has led.
func agreed(found []filewire.Tracked) filewire.Tracked {
	now := found[0]
	for _, other := range found {
		if now.File != nil && !now.File.Is(other.File) {
			now.File = nil
		}
	}
	return now
}
