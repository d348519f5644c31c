package tree

import (
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// The root is never absent. A tree that has no record of it, as none had before 0.6.0 unless it had changed it, shows emptyRoot.

func isRoot(entry *index.Entry) bool { return isDir(entry) && entry.Inode == filewire.RootInode }

// withRoots returns two versions of one key as they are shown.
func withRoots(a, b *index.Entry) (_, _ *index.Entry) {
	switch {
	case a == nil && isRoot(b):
		return emptyRoot, b
	case b == nil && isRoot(a):
		return a, emptyRoot
	}
	return a, b
}

// AsDiffed returns two versions of one key as a diff compares them. That an upgrade has recorded the real root is nobody's change.
func AsDiffed(a, b *index.Entry) (_, _ *index.Entry) {
	asAdopted := func(entry *index.Entry) bool { return isRoot(entry) && entry.Owned && entry.Changed == entry.Modified }
	if a == nil && asAdopted(b) || b == nil && asAdopted(a) {
		return nil, nil
	}
	return withRoots(a, b)
}
