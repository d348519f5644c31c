package shard

import (
	"bytes"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

// A commit may carry its client's id for the request, and the shard then refuses a repeat.
//
// Tine's own clients give up within a minute, so their ids are forgotten with the commit's change. An S3 SDK may
// try again after any time, and does not say when it first tried. Its commits come with an answer, and those are
// kept by no clock: a branch files them in generations, and has the latest two until it is dropped.

// answersPerGeneration bounds what a branch keeps, at about 30 bytes for each put.
const answersPerGeneration = 1 << 24

func requestKey(id branch.ID, request string) []byte { return append(requests.of(id), request...) }

func answerKey(id branch.ID, generation uint64, request string) []byte {
	return append(answers.key(uint64(id), generation), request...)
}

// Repeats returns the request that refuses the commit if it has been applied, or nothing.
func (c *Commit) Repeats() string {
	if c.Anew {
		return ""
	}
	return c.Request
}

func (s State) applied(id branch.ID, b *Branch, request string) bool {
	if request == "" {
		return false
	}
	for _, c := range s.mentioning(id, b, request) {
		if c.Request == request && !fault.Planted("requests-skip-tail") {
			return true
		}
	}
	return s.has(requestKey(id, request)) || s.answerIn(id, b, request) != nil
}

// Answer returns what was committed with a request, if that is remembered.
func (s State) Answer(id branch.ID, request string) []byte {
	b := s.Branch(id)
	for _, c := range s.mentioning(id, &b, request) {
		if c.Request == request && len(c.Answer) > 0 {
			return c.Answer
		}
	}
	return bytes.Clone(s.answerIn(id, &b, request))
}

// answerIn leaves out the tail.
func (s State) answerIn(id branch.ID, b *Branch, request string) []byte {
	if b.Answered == 0 {
		return nil
	}
	latest := (b.Answered - 1) / answersPerGeneration
	answer, found := s.KV.Get(answerKey(id, latest, request))
	if !found && latest > 0 {
		answer, _ = s.KV.Get(answerKey(id, latest-1, request))
	}
	return answer
}

// remember records a commit's request, and returns it if it is to be forgotten with the change. The caller saves b.
func (s *step) remember(b *Branch, c *Commit) string {
	if len(c.Answer) == 0 {
		if c.Request != "" {
			s.w.Set(requestKey(c.Branch, c.Request), nil)
		}
		return c.Request
	}
	generation := b.Answered / answersPerGeneration
	if generation >= 2 && b.Answered%answersPerGeneration == 0 {
		s.w.DeleteRange(answers.of(c.Branch), answerKey(c.Branch, generation-1, ""))
	}
	s.w.Set(answerKey(c.Branch, generation, c.Request), c.Answer)
	b.Answered++
	return ""
}
