package shard

import (
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// A client repeats a request with its handle's credentials, and the handle may have been reset or rebased since the
// first attempt. So a branch that a handle has left keeps its requests, even once it is dropped, until the handle has gone too.

// predecessor is what is left of such a branch.
type predecessor struct {
	Answered uint64 `cbor:"1,keyasint,omitempty"` // as in Branch
	Repeated bool   `cbor:"2,keyasint,omitempty"`
}

// Earlier is what a handle's earlier branches in one shard know of a request.
type Earlier struct {
	Applied  bool   `cbor:"1,keyasint,omitempty"`
	Answer   []byte `cbor:"2,keyasint,omitempty"`
	Repeated bool   `cbor:"3,keyasint,omitempty"` // of any of them, as in Branch
}

// Earlier looks for a request in the branches that a handle has left.
func (s State) Earlier(handle branch.ID, request string) (found Earlier) {
	for key, stored := range s.under(predecessors.of(handle)) {
		id, p := branch.ID(number(key, 1)), decode[predecessor](stored)
		found.Repeated = found.Repeated || p.Repeated
		if b := (&Branch{Answered: p.Answered}); s.applied(id, b, request) {
			found.Applied, found.Answer = true, append([]byte(nil), s.answerIn(id, b, request)...)
		}
	}
	return found
}

// leave records a branch that is being fenced because its handle has moved.
func (s *step) leave(handle, id branch.ID, b *Branch) {
	if b.Head != 0 {
		s.w.Set(predecessors.key(uint64(handle), uint64(id)), codec.Marshal(&predecessor{b.Answered, b.Repeated}))
		s.w.Set(spared.of(id), nil)
	}
}

// forgetHandles deletes the answers that were kept for handles that have been discarded.
func (s *step) forgetHandles(handles []branch.ID) {
	for _, handle := range handles {
		var ids []branch.ID
		for key := range s.under(predecessors.of(handle)) {
			ids = append(ids, branch.ID(number(key, 1)))
		}
		s.deleteUnder(predecessors.of(handle))
		for _, id := range ids {
			s.w.Delete(spared.of(id))
			if s.Branch(id).dropped {
				s.w.Set(dropping.of(id), nil)
			}
		}
	}
}
