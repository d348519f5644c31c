package branch

import "slices"

// A ServerStart tells one process of a database server from all others: it is the microsecond at which that began.
type ServerStart int64

// A Testimony is what a database server must have, to have every commit that was acknowledged. See journal/witness.md.
//
// The log is written in order, so a server with the marker has every commit that preceded the marker's transaction id.
// It also never hands out a lower id again. So what it says of the Commits, whose ids are no higher, is true of those very transactions.
type Testimony struct {
	Server  ServerStart `cbor:"1,keyasint"` // that gave it; in a witness, the only one that may add to it
	Marker  RowCut      `cbor:"2,keyasint"`
	Xid     uint64      `cbor:"3,keyasint"`           // of the marker's transaction
	Commits []uint64    `cbor:"4,keyasint,omitempty"` // that the marker may precede
}

// Join returns a testimony that asks for all that either does. They must be of one history.
func (t Testimony) Join(other Testimony) Testimony {
	commits := slices.Concat(t.Commits, other.Commits)
	if other.Xid > t.Xid {
		t.Marker, t.Xid = other.Marker, other.Xid
	}
	slices.Sort(commits)
	t.Commits = slices.DeleteFunc(slices.Compact(commits), t.Marker.Snapshot.Sees)
	return t
}
