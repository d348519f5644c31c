package shard

import (
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// ErrUnadmitted refuses a testimony from another process than the one that was admitted last.
var ErrUnadmitted = &branch.Error{Code: "unadmitted", Message: "the witness has admitted another process of the database server"}

// Admit makes a process of a database server the only one whose testimony is taken.
type Admit struct {
	Host   branch.HostID      `cbor:"1,keyasint"`
	Server branch.ServerStart `cbor:"2,keyasint"`
}

// Witnessed returns all that the shard has been told of a database server.
func (s State) Witnessed(host branch.HostID) branch.Testimony {
	kept, found := load[branch.Testimony](s, testimonies.key(uint64(host)))
	if !found {
		kept.Marker, _ = load[branch.RowCut](s, markers.key(uint64(host)))
	}
	return kept
}

// keepMarker applies a command of format 6, as that did. The first server to be admitted must have the marker.
func (s *step) keepMarker(marker *branch.RowCut) {
	if marker.Snapshot.Covers(s.Witnessed(marker.Host()).Marker.Snapshot) {
		s.w.Set(markers.key(uint64(marker.Host())), codec.Marshal(marker))
	}
}

func (s *step) admitServer(c *Admit) {
	kept := s.Witnessed(c.Host)
	kept.Server = c.Server
	s.w.Set(testimonies.key(uint64(c.Host)), codec.Marshal(&kept))
}

// witness takes testimonies in any order, since several nodes send them.
func (s *step) witness(given *branch.Testimony) error {
	host := given.Marker.Host()
	kept := s.Witnessed(host)
	if kept.Server != given.Server && !fault.Planted("skip-admission") {
		return ErrUnadmitted
	}
	s.w.Set(testimonies.key(uint64(host)), codec.Marshal(new(kept.Join(*given))))
	return nil
}
