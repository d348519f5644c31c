package shard

import (
	"slices"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// ErrApplied means that the branch has already applied a request with that id.
var ErrApplied = &branch.Error{Code: "applied", Message: "already applied"}

// Commit is a transaction that ran elsewhere, on the branch as it was at Base.
// It is applied if no later change touched Reads, and at most once however
// often it is delivered: an earlier delivery would be among those changes.
type Commit struct {
	Branch  branch.ID      `cbor:"1,keyasint"`
	Attempt uint64         `cbor:"2,keyasint"` // random
	Base    branch.Version `cbor:"3,keyasint,omitempty"`
	Reads   Spans          `cbor:"4,keyasint,omitempty"`
	Writes  []Version      `cbor:"5,keyasint,omitempty"` // one for each key
	// Uploads are the blobs in Writes that no version in Reads points into.
	Uploads []blob.ID      `cbor:"6,keyasint,omitempty"`
	Bytes   int64          `cbor:"7,keyasint,omitempty"` // to add to Branch.Written
	Limit   int64          `cbor:"8,keyasint,omitempty"` // on Branch.Written; zero for none
	Holder  Holder         `cbor:"9,keyasint,omitempty"`
	Request string         `cbor:"10,keyasint,omitempty"` // the client's id, if it gave one
	Merge   branch.MergeID `cbor:"11,keyasint,omitempty"` // if set, stage the writes
	Parts   int            `cbor:"12,keyasint,omitempty"` // how many have gone ahead with more of a merge's writes
	Answer  []byte         `cbor:"13,keyasint,omitempty"` // for repeats of Request
	Young   []Young        `cbor:"14,keyasint,omitempty"` // the contents of some of Uploads
	// Carried is set only in the log, where contents follow their command. It has the length of each of Young's.
	Carried []int `cbor:"15,keyasint,omitempty"`
	Defer   bool  `cbor:"16,keyasint,omitempty"` // it may join the branch's tail
	Frees   int64 `cbor:"17,keyasint,omitempty"` // about how many bytes of the branch's contents it makes garbage
	// Steps is how many more have gone ahead, each to be revealed at a version of its own. Some write follows them, and none points into Uploads.
	Steps int `cbor:"18,keyasint,omitempty"`

	Passes bool `cbor:"80,keyasint,omitempty"` // see Still
	Repeat bool `cbor:"81,keyasint,omitempty"` // an earlier attempt at Request may still be on its way
	Anew   bool `cbor:"82,keyasint,omitempty"` // its answer replaces that of an earlier request with the same id
}

func (s *step) commit(c *Commit) Result {
	b := s.Branch(c.Branch)
	var earlier *Result
	conflict, followed := false, len(b.Followers(c.Holder)) > 0
	whole := s.chain(c.Branch, &b, c.Base, func(at branch.Version, change *Change) bool {
		if change.Attempt == c.Attempt {
			earlier = &Result{Version: at, Prev: change.Prev, Followed: followed}
		}
		conflict = conflict || c.Reads.ContainsAny(change.Keys)
		return earlier == nil
	})
	result := Result{Version: s.now, Prev: b.Head, Followed: followed}
	switch {
	case earlier != nil:
		return *earlier
	case !b.wrote.lacks(c.Request) && s.applied(c.Branch, &b, c.Repeats()):
		result.Err = ErrApplied
	case b.Fenced:
		result.Err = branch.ErrDiscarded
	case !whole:
		result.Err = branch.ErrUnavailable.Withf("a write was delayed for minutes, and its outcome is no longer known")
	case conflict:
		result.Err = ErrConflict
	case c.Merge != 0:
		s.settle(c.Branch, &b)
		result.Err = s.stage(&b, c)
	default:
		result.Err = s.write(&b, c)
		result.Open = result.Err == nil && !b.Closed
	}
	return result
}

func (s *step) write(b *Branch, c *Commit) error {
	if (b.Frozen != 0 || s.meta.Hold.Stands()) && slices.ContainsFunc(c.Writes, func(v Version) bool { return v.Key[0] < FileLedger }) {
		return branch.ErrDetaching
	}
	if b.Still.Stands() && !c.Passes {
		return ErrStill
	}
	if b.Merge != 0 && s.lock(c.Branch).bars(c, b.Closed) {
		return ErrLocked
	}
	if err := CheckLimit(c.Limit, b.Written, c.Bytes); err != nil {
		return err
	}
	deferred := s.joinsTail(b, c)
	if err := s.admit(b, c); err != nil {
		return err
	}
	if deferred {
		s.deferCommit(b, c)
	} else {
		s.hold(b, c)
		s.applyWrites(b, c, s.now)
	}
	b.Repeated = b.Repeated || c.Repeat
	b.Written += c.Bytes
	s.save(c.Branch, b)
	return nil
}

// applyWrites stores a commit's versions and its request. The caller saves b.
func (s *step) applyWrites(b *Branch, c *Commit, at branch.Version) *Change {
	change := &Change{Branch: c.Branch, Attempt: c.Attempt, Request: s.remember(b, c)}
	s.changeAt(at, b, change, c.Writes, c.Uploads)
	b.wrote.add(c.Request)
	return change
}

// admit checks what writes and merges have in common.
func (s *step) admit(b *Branch, c *Commit) error {
	firstOpen := s.meta.firstOpen()
	for _, id := range c.Uploads {
		if (id < firstOpen || id <= b.Newest && s.closed(id, firstOpen) || c.lacksContents(id)) && !s.has(refKey(id)) {
			return branch.ErrInvalid.Withf("upload %s has expired; send the contents again", id)
		}
	}
	if len(b.LeasesAgainst(c.Holder)) > 0 && slices.ContainsFunc(c.Writes, func(v Version) bool { return v.Key[0] == Files }) {
		return ErrLeased
	}
	return nil
}

// CheckLimit refuses to take a branch's Written past a limit, unless that is zero.
func CheckLimit(limit, written, more int64) error {
	if limit != 0 && more > limit-written {
		return branch.ErrLimit.Withf("the branch has written %d bytes, and may write %d (--max-bytes), so %d more do not fit; go on in a fork of it", written, limit, more)
	}
	return nil
}
