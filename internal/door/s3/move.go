package s3

import (
	"errors"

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
