package shard

import (
	"encoding/binary"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// ref counts the versions in a shard that point into one blob. It also meters the
// blob, so that contents which many versions share are counted in Usage once: while
// some version points into it and none of main's current ones does.
//
// A shard meters the blobs that its own branches wrote or that a merge brought, and
// main's shard all of them. A blob that a branch merely inherits is its ancestor's.
type ref struct {
	versions uint64
	current  uint64 // main's
	space    byte   // under which the blob is metered; zero if it is not
	// unmetered marks a record from before 0.3.0, whose versions' sizes are counted instead.
	unmetered bool
}

func (s State) ref(id blob.ID) (r ref) {
	stored, ok := s.KV.Get(refKey(id))
	if !ok {
		return r
	}
	versions, width := binary.Uvarint(stored)
	if len(stored) == width {
		return ref{versions: versions, unmetered: true}
	}
	current, _ := binary.Uvarint(stored[width+1:])
	return ref{versions: versions, current: current, space: stored[width]}
}

// add counts a version, which is one of main's current ones or not.
func (r *ref) add(home Home, id blob.ID, v *Version, current bool) {
	r.versions++
	if r.unmetered {
		return
	}
	if current {
		r.current++
	}
	if r.space == 0 && (home.Shard == branch.MainShard || v.OriginBranch != 0 || home.holds(id.Owner())) {
		r.space = storeOf(v.Key[0])
	}
}

// storeOf returns Files or Objects: the space whose store holds another's blobs.
func storeOf(space byte) byte {
	if space == Files || space == FileLedger {
		return Files
	}
	return Objects
}

func (r ref) held() bool { return r.space != 0 && r.versions > 0 && r.current == 0 }

// setRef replaces a blob's record, and deletes one that counts nothing.
func (s *step) setRef(id blob.ID, old, now ref) {
	if old.held() {
		s.count(old.space, 0, -id.Size())
	}
	if now.held() {
		s.count(now.space, 0, id.Size())
	}
	if now.versions == 0 {
		s.w.Delete(refKey(id))
		return
	}
	stored := binary.AppendUvarint(nil, now.versions)
	if !now.unmetered {
		stored = binary.AppendUvarint(append(stored, now.space), now.current)
	}
	s.w.Set(refKey(id), stored)
}

// supersede notes that a version of main's, which points into a blob, is no longer current.
func (s *step) supersede(id blob.ID) {
	if old := s.ref(id); old.current > 0 {
		now := old
		now.current--
		s.setRef(id, old, now)
	}
}
