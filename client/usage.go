package client

import (
	"context"

	"github.com/tinedb/tine/api"
)

// Usage returns what a live branch has asked of all nodes, and what they refused it.
func (c *Client) Usage(ctx context.Context, request api.UsageRequest) (api.BranchUsage, error) {
	return call[api.BranchUsage](ctx, c, "usage", request)
}

// Top returns the forks that have used the most.
func (c *Client) Top(ctx context.Context, request api.TopRequest) (api.TopReply, error) {
	return call[api.TopReply](ctx, c, "top", request)
}
