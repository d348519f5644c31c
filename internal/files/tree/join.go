package tree

import (
	"maps"
	"time"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Blobs returns the store of the tree's contents.
func (t *Tree) Blobs() *blob.Store { return t.blobs }

// Join returns the entry of a file that has new contents and both sides' changes to its
// attributes, or nil if those meet. It is a new file, as when an editor saves one.
func Join(base, ours, theirs *index.Entry, _ []byte) *index.Entry {
	if ours.Links != nil || theirs.Links != nil {
		return nil
	}
	joined, clash := *theirs, false
	if ours.Mode != base.Mode {
		joined.Mode, clash = ours.Mode, theirs.Mode != base.Mode && theirs.Mode != ours.Mode
	}
	if owner := ownerOf(ours); owner != ownerOf(base) {
		joined.UID, joined.GID, joined.Owned = ours.UID, ours.GID, ours.Owned
		clash = clash || ownerOf(theirs) != ownerOf(base) && ownerOf(theirs) != owner
	}
	if !sameLabels(ours, base) {
		joined.Meta, joined.Relabeled = ours.Meta, true
		clash = clash || !sameLabels(theirs, base) && !sameLabels(theirs, ours)
	}
	if clash {
		return nil
	}
	now := time.Now().UnixNano()
	joined.Inode, joined.Modified, joined.Changed, joined.Vouched = filewire.NewInode(), now, now, false
	return &joined
}

func ownerOf(e *index.Entry) [2]uint32 { return [2]uint32{e.UID, e.GID} }

func sameLabels(a, b *index.Entry) bool {
	return maps.Equal(blob.UserAttributes(a.Meta), blob.UserAttributes(b.Meta))
}
