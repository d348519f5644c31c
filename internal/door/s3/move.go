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
	if _, err := c.directory.Follow(c.ctx, c.view); err != nil {
		return err
	}
	return branch.ErrUnavailable.Withf("the branch was reset or rebased during the request, which changed nothing; repeat it")
}
