package client

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/tinedb/tine/api"
)

// CreateToken makes a token with fewer rights than the admin's.
func (c *Client) CreateToken(ctx context.Context, request api.TokenRequest) (api.TokenReply, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.TokenReply](ctx, c, "create-token", request)
}

// RevokeToken ends the token that has the request's name, or has that as its secret.
func (c *Client) RevokeToken(ctx context.Context, request api.TokenRequest) error {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, "revoke-token", request)
	return err
}

// Tokens lists the tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) (api.TokensReply, error) {
	return call[api.TokensReply](ctx, c, "tokens", struct{}{})
}
