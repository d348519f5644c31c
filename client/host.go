package client

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/tinedb/tine/api"
)

// AddHost adds a row host, or gives one a new URL. It takes branches once it has copied main.
func (c *Client) AddHost(ctx context.Context, request api.HostRequest) error {
	_, err := call[struct{}](ctx, c, "add-host", request)
	return err
}

// DrainHost gives a row host no new branches.
func (c *Client) DrainHost(ctx context.Context, request api.HostRequest) error {
	_, err := call[struct{}](ctx, c, "drain-host", request)
	return err
}

// EvacuateHost moves a row host's live branches to the others, and says which stay.
func (c *Client) EvacuateHost(ctx context.Context, request api.EvacuateRequest) (api.EvacuateReply, error) {
	return call[api.EvacuateReply](ctx, c, "evacuate-host", request)
}

// ResumeHost lets a drained row host take branches again.
func (c *Client) ResumeHost(ctx context.Context, request api.HostRequest) error {
	_, err := call[struct{}](ctx, c, "resume-host", request)
	return err
}

// RemoveHost returns once a row host has left the cluster.
func (c *Client) RemoveHost(ctx context.Context, request api.HostRequest) error {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, "remove-host", request)
	return err
}

// Hosts lists the row hosts.
func (c *Client) Hosts(ctx context.Context) (api.HostsReply, error) {
	return call[api.HostsReply](ctx, c, "hosts", struct{}{})
}
