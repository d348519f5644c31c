package shard

import (
	"bytes"

	"github.com/tinedb/tine/internal/branch"
)

// A commit may carry its client's id for the request. The shard then refuses a repeat, and keeps the answer
// for it, until the commit's change is forgotten. A lasting request has a record of its own, and a longer life,
// even if it is refused as a repeat: an attempt between the two may still be on its way.

func requestKey(id branch.ID, request string) []byte { return append(requests.of(id), request...) }

func lastingKey(id branch.ID, request string) []byte { return append(requestKey(id, request), 0) }

func (s State) applied(id branch.ID, request string) bool {
	return request != "" && (s.has(requestKey(id, request)) || s.has(lastingKey(id, request)))
}

// Answer returns what was committed with a request, if that is remembered.
func (s State) Answer(id branch.ID, request string) []byte {
	answer, found := s.KV.Get(requestKey(id, request))
	if !found {
		answer, _ = s.KV.Get(lastingKey(id, request))
	}
	return bytes.Clone(answer)
}

// remember records a commit's request, and returns it if it is to be forgotten with the change.
func (s *step) remember(c *Commit) string {
	switch {
	case c.Lasting:
		s.keep(c, c.Answer)
		return ""
	case c.Request != "":
		s.w.Set(requestKey(c.Branch, c.Request), c.Answer)
	}
	return c.Request
}

// keep makes the record of a lasting request, unless it has one.
func (s *step) keep(c *Commit, answer []byte) {
	if key := lastingKey(c.Branch, c.Request); !s.has(key) {
		s.w.Set(key, answer)
		s.w.Set(lasting.key(uint64(s.now)), key)
	}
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
