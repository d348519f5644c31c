package sharedfs

import (
	"slices"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A mount compares the new branch with the files as it last saw them, since the old branch is gone by then. So another mount's
// commit looks like a change that the move has made, and would end connections for nothing. Blobs tell the two apart: each names the branch that wrote it.

// descends reports whether a move has only carried over commits that the branch itself made to a database, after this mount last looked.
// Its connections then find those as they would have without the move.
func (m *FS) descends(p *preview, database *node, name string) bool {
	if p.reset || !database.file.Is(p.files[name].file) {
		return false
	}
	parts := []string{name, name + sqlite.Log, name + sqlite.Journal}
	known := blobsOf(database.file)
	for _, path := range parts[1:] {
		if n := m.paths[path]; n != nil {
			known = append(known, blobsOf(n.file)...)
		}
	}
	slices.Sort(known)
	var lastOwn blob.ID
	for _, id := range known {
		if m.branches[id.Owner()] {
			lastOwn = id
		}
	}
	later, onlyJournal := false, false
	for _, path := range parts {
		for _, id := range blobsOf(p.files[path].file) {
			if _, seen := slices.BinarySearch(known, id); seen {
				continue
			}
			if !m.branches[id.Owner()] { // main's edit, or another's that main has taken
				return false
			}
			later = later || id > lastOwn // or it may be an earlier state of the branch's, to which main has gone back
			onlyJournal = path == name+sqlite.Journal
		}
	}
	// A journal is older than the pages that its transaction has written.
	log := m.paths[name+sqlite.Log]
	onlyJournal = onlyJournal && !m.differs(database, p.files[name].file) && !log.isInHand() && !p.files[name+sqlite.Log].matters
	return later || onlyJournal
}

func blobsOf(file *filewire.File) (ids []blob.ID) {
	if file == nil {
		return nil
	}
	for _, extent := range file.Extents {
		ids = append(ids, extent.Blob, extent.Patch)
	}
	return slices.DeleteFunc(ids, func(id blob.ID) bool { return id == "" })
}
