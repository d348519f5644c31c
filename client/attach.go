package client

import (
	"context"

	"github.com/tinedb/tine/api"
)

// Rescan adopts into main what has been changed at the real paths outside Tine.
func (c *Client) Rescan(ctx context.Context, request api.RescanRequest) (api.RescanReply, error) {
	return call[api.RescanReply](ctx, c, "rescan", request)
}

// Detach finishes write-back, ends every branch and removes Tine from its stores, for good.
func (c *Client) Detach(ctx context.Context, request api.DetachRequest) (api.DetachReply, error) {
	return call[api.DetachReply](ctx, c, "detach", request)
}
