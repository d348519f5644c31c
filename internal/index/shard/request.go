package shard

import (
	"bytes"

	"github.com/tinedb/tine/internal/branch"
)

// A commit may carry its client's id for the request. The shard then refuses a repeat, and keeps the answer
// for it, until the commit's change is forgotten. A lasting request has a record of its own, and a longer life.

func requestKey(id branch.ID, request string) []byte { return append(requests.of(id), request...) }

func (s State) applied(id branch.ID, request string) bool {
	return request != "" && s.has(requestKey(id, request))
}

// Answer returns what was committed with a request, if that is remembered.
func (s State) Answer(id branch.ID, request string) []byte {
	answer, _ := s.KV.Get(requestKey(id, request))
	return bytes.Clone(answer)
}

// remember records a commit's request, and returns it if it is to be forgotten with the change.
func (s *step) remember(c *Commit) string {
	if c.Request == "" {
		return ""
	}
	key := requestKey(c.Branch, c.Request)
	s.w.Set(key, c.Answer)
	if !c.Lasting {
		return c.Request
	}
	s.w.Set(lasting.key(uint64(s.now)), key)
	return ""
}

func (s State) hasLapsed(through branch.Version) bool {
	for range s.between(lasting.key(), lasting.key(uint64(through)+1)) {
		return true
	}
	return false
}

func (s *step) lapse(left *budget, through branch.Version) (done bool) {
	for key, request := range s.between(lasting.key(), lasting.key(uint64(through)+1)) {
		if !left.spend(1) {
			return false
		}
		s.w.Delete(request)
		s.w.Delete(key)
	}
	return true
}
