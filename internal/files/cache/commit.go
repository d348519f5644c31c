package filecache

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/journal"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Commit is a request that is ready to be sent, by this process or by one that carries on for it.
type Commit struct {
	Request filewire.ApplyRequest
	in      branch.ID
	made    int64     // Unix nanoseconds
	sent    time.Time // by another process, or zero
}

// Code leaves out the Ops.
func (commit *Commit) Code(c *journal.Coder) {
	request := commit.Request
	request.Ops = nil
	journal.Value(c, &request)
	journal.Ints(c, &commit.in)
	journal.Ints(c, &commit.made)
	if c.Reads {
		commit.Request, commit.sent = request, time.Unix(0, commit.made)
	}
}

// Prepare readies a request for Send. The caller has begun a commit.
func (c *Cache) Prepare(request filewire.ApplyRequest) *Commit {
	request.Holder, request.Announces = c.tenancy.holder, c.Edited != nil
	if c.lease.ended {
		request.Holder = filewire.NewSecret() // the tenancy may have another cache of the branch by now
	}
	_, _ = rand.Read(request.ID[:])
	return &Commit{Request: request, in: c.Branch.Branch, made: time.Now().UnixNano()}
}

// Apply is Prepare and Send.
func (c *Cache) Apply(ctx context.Context, request filewire.ApplyRequest) (*filewire.ApplyReply, error) {
	return c.Send(ctx, c.Prepare(request), func() {})
}

// Send commits a request, and brings the listings up to date. It calls refused as Session.Reapply does, with the lock.
// After ErrMoved nothing has been committed, and the cache may have passed to the new branch.
func (c *Cache) Send(ctx context.Context, commit *Commit, refused func()) (reply *filewire.ApplyReply, err error) {
	c.owner.Unlocked(func() {
		reply, err = c.Session.Pinned(commit.in).Reapply(ctx, commit.Request, commit.sent, func() { c.locked(refused) })
	})
	c.NoteCommit(reply)
	switch {
	case c.overtaken(ctx, commit.in, &err):
		c.DropLease() // if it was committed, that was in the old branch
	case errors.Is(err, branch.ErrUnavailable):
		c.Disown()
	case err != nil:
	case reply.Repeated:
		c.own = nil
		c.DropLease()
	default:
		c.takeIn(reply)
	}
	return reply, err
}
