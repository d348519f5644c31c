package s3

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/branch"
)

// explainMove turns the error of a request that a reset or rebase has overtaken into one after which clients try again. It has changed nothing.
func (c *call) explainMove(err error) error {
	if c.view == nil || !errors.Is(err, branch.ErrDiscarded) {
		return err
	}
	if _, err := c.directory.Follow(c.ctx, c.view); errors.Is(err, branch.ErrDiscarded) {
		return err
	}
	return branch.ErrUnavailable.Withf("the branch was reset or rebased during the request, which changed nothing; repeat it")
}

// outwaitRebase holds back a retry that a rebase under way would only overtake again, since SDKs make few. A first
// attempt does not wait here: the rebase may itself be waiting for a transaction of that client's.
func (c *call) outwaitRebase() {
	if access, err := c.directory.Open(c.ctx, c.view.Handle().User()); err != nil || access.Vouched() {
		return
	}
	if next, err := c.directory.Follow(c.ctx, c.view); err == nil { // or the rebase was refused
		c.view = next.View
	}
}

// maxReplayed bounds the body that the door keeps of a retry.
const maxReplayed = 1 << 20

// serveAcrossRebases runs a small retry again each time that a rebase overtakes it. Otherwise rebases in quick
// succession would use up an SDK's attempts. A first attempt gets the error, and so costs no copy.
func (c *call) serveAcrossRebases(r *http.Request) error {
	if asked := (&call{Request: &s3wire.Request{Request: r}}); !asked.isRetry() || r.ContentLength < 0 || r.ContentLength > maxReplayed {
		return c.serve(r)
	}
	var read bytes.Buffer
	for {
		attempt := r.Clone(c.ctx)
		attempt.Body = io.NopCloser(io.MultiReader(bytes.NewReader(read.Bytes()), io.TeeReader(r.Body, &read)))
		err := c.serve(attempt)
		if c.view == nil || !errors.Is(err, branch.ErrDiscarded) {
			return err
		}
		if next, gone := c.directory.Follow(c.ctx, c.view); gone != nil || next.View.Move != branch.Rebase {
			return err
		}
		c.used.End()
		c.used = nil
	}
}
