package shard

import (
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// Witnessed returns the latest marker of a database server that the shard has been told of, or zero.
func (s State) Witnessed(host branch.HostID) branch.RowCut {
	marker, _ := load[branch.RowCut](s, markers.key(uint64(host)))
	return marker
}

// witness keeps the marker that follows most commits. Several nodes send them, in any order.
func (s *step) witness(marker *branch.RowCut) {
	if marker.Snapshot.Covers(s.Witnessed(marker.Host()).Snapshot) {
		s.w.Set(markers.key(uint64(marker.Host())), codec.Marshal(marker))
	}
}
