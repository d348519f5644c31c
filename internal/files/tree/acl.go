package tree

import (
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
)

// passACL gives a file the real ACL of the one that it replaces, if it has copied that one's group bits, as sed -i does. Those are the
// ACL's mask. On a disk the program would have copied the ACL too, which a mount does not show, and without which they are the group's rights.
func (w *writer) passACL(path string, entry, replaced *index.Entry) {
	acl := replaced.Meta[blob.AccessACL]
	if acl != "" && entry.Meta[blob.AccessACL] == "" && entry.Mode.IsRegular() && entry.Mode&0o070 == replaced.Mode&0o070 {
		heir := *entry
		heir.Meta = blob.WithACL(entry.Meta, acl)
		w.putLinked(path, &heir)
	}
}
