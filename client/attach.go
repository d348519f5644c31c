package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"

	"github.com/tinedb/tine/api"
)

// Rescan adopts into main what has been changed at the real paths outside Tine.
func (c *Client) Rescan(ctx context.Context, request api.RescanRequest) (api.RescanReply, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.RescanReply](ctx, c, "rescan", request)
}

// Detach finishes write-back, ends every branch and removes Tine from its stores, for good.
func (c *Client) Detach(ctx context.Context, request api.DetachRequest) (api.DetachReply, error) {
	return call[api.DetachReply](ctx, c, "detach", request)
}

// ExportRows writes a branch's schema and rows to w, as a script that psql loads
// into an empty database. Once it has begun to write, it does not try again.
func (c *Client) ExportRows(ctx context.Context, request api.ExportRequest, w io.Writer) error {
	_, err := callInto[struct{}](ctx, c, "export", request, w)
	return err
}
