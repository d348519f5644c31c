package client

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// ErrMoved refuses a write of files that a reset or rebase has overtaken. Nothing was changed.
var ErrMoved = branch.ErrMoved

// Reset makes a branch show just what a snapshot does. Whatever opened the branch goes on working.
func (c *Client) Reset(ctx context.Context, request api.ResetRequest) (api.Branch, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.Branch](ctx, c, "reset", request)
}

// Rebase puts a branch's changes on today's main. Whatever opened the branch goes on working. A conflict is no error, and changes nothing.
func (c *Client) Rebase(ctx context.Context, request api.RebaseRequest) (api.MergeReply, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.MergeReply](ctx, c, "rebase", request)
}
