package client

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// ErrIncomplete refuses to merge a branch that has Losses. Nothing was changed.
var ErrIncomplete = branch.ErrIncomplete

// AcceptLoss takes branches as they are, so that they can be merged and exported again.
func (c *Client) AcceptLoss(ctx context.Context, request api.AcceptLossRequest) error {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, "accept-loss", request)
	return err
}
