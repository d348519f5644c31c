package branch

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
)

// Directory is how a door turns credentials into a branch. It answers from the
// node's copy of the manifest, which may lag behind a discard; the stores'
// fences, not the directory, keep a discarded branch from being read.
type Directory interface {
	// Open finds a branch by its user name, which is also its S3 access key id.
	// The caller must check the client's proof against Access.Secret. Open
	// returns ErrDenied for an unknown user and ErrDiscarded for a past one.
	// While a move has not settled, it returns the old branch, with Gone closed.
	Open(ctx context.Context, user string) (Access, error)
	// Follow is for a caller who has found a branch gone or fenced. If the branch's handle has
	// moved, it returns the one that has it, once that may be used. Otherwise it returns ErrDiscarded.
	Follow(ctx context.Context, from *View) (Access, error)
}

// Access is one open branch.
type Access struct {
	View   *View
	Secret string          // the SQL password, S3 secret key and file door secret
	Gone   <-chan struct{} // closed when this node learns of the branch's discard, or its handle's move
	// Scope is what the user's name limits it to, which the door must enforce. Follow knows no user, so it gives the whole branch's Scope and Secret.
	Scope Scope
	// Doubted, if not nil, is true while a rebase could fence the branch's rows before Gone is closed.
	Doubted *atomic.Bool
}

// IsGone reports whether Gone is closed.
func (a Access) IsGone() bool {
	select {
	case <-a.Gone:
		return true
	default:
		return false
	}
}

// Vouched reports whether the branch has no fence that the discards which this node knew of before the call would account for.
func (a Access) Vouched() bool { return (a.Doubted == nil || !a.Doubted.Load()) && !a.IsGone() }

const userPrefix = "tine"

// User returns the user name that opens the branch on every door.
func (id ID) User() string { return userPrefix + strconv.FormatUint(uint64(id), 10) }

// ParseUser is the inverse of ID.User.
func ParseUser(user string) (ID, bool) {
	n, err := strconv.ParseUint(strings.TrimPrefix(user, userPrefix), 10, 64)
	return ID(n), err == nil && ID(n).User() == user
}
