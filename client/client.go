// Package client is the Go SDK for Tine.
//
//	c, err := client.FromEnv()
//	forks, err := c.Branches(ctx, api.ForkRequest{From: "prepared", Count: 16})
//	near, err := forks[0].Relay(ctx)
//	conn, err := pgx.Connect(ctx, near.DatabaseURL)
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// The errors that callers act on, for errors.Is.
var (
	ErrInvalid     = branch.ErrInvalid
	ErrDenied      = branch.ErrDenied
	ErrNotFound    = branch.ErrNotFound
	ErrExists      = branch.ErrExists
	ErrDiscarded   = branch.ErrDiscarded
	ErrReadOnly    = branch.ErrReadOnly
	ErrLimit       = branch.ErrLimit
	ErrUnsupported = branch.ErrUnsupported
	ErrOwned       = branch.ErrOwned
	ErrOvertaken   = branch.ErrOvertaken
	ErrBusy        = branch.ErrBusy
	ErrUnavailable = branch.ErrUnavailable
)

// Config says how to reach a cluster.
type Config struct {
	URL   string      // one node's control URL, or several separated by commas
	Token string      // the admin token
	TLS   *tls.Config // for https URLs; nil trusts the system's roots
	// RetryFor is how long a call goes on trying after its first failure; default 30 s.
	RetryFor time.Duration
	// ConnectFor replaces RetryFor while no node has even accepted a connection.
	ConnectFor time.Duration
}

// Client calls the control API. It is safe for concurrent use. It gives every
// change a request id, and repeats it on other nodes until one answers.
type Client struct {
	nodes      []*node
	turn       atomic.Uint32
	token      string
	retryFor   time.Duration
	connectFor time.Duration
	http       *http.Client
	checks     *http.Client // for health checks, which must not queue behind calls
}

// callsPerNode keeps a burst from using up a node's open files. Further calls queue in the client.
const callsPerNode = 256

var _ api.Service = (*Client)(nil)

// FromEnv returns a client for $TINE_URL and $TINE_TOKEN.
func FromEnv() (*Client, error) { return New(EnvConfig()) }

// EnvConfig reads $TINE_URL and $TINE_TOKEN.
func EnvConfig() Config { return Config{URL: os.Getenv("TINE_URL"), Token: os.Getenv("TINE_TOKEN")} }

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if config.URL == "" || config.Token == "" {
		return nil, errors.New("no cluster given: set TINE_URL and TINE_TOKEN ('tine dev --dir DIR' writes both to DIR/env)")
	}
	if strings.ContainsFunc(config.Token, func(r rune) bool { return r < ' ' || r == 0x7f }) {
		return nil, errors.New("the admin token holds a control character; check TINE_TOKEN")
	}
	c := &Client{
		token:    config.Token,
		retryFor: cmp.Or(config.RetryFor, 30*time.Second),
		http: &http.Client{Transport: &http.Transport{
			TLSClientConfig:     config.TLS,
			MaxConnsPerHost:     callsPerNode,
			MaxIdleConnsPerHost: callsPerNode,
			IdleConnTimeout:     time.Minute,
		}},
		checks: &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}},
	}
	c.connectFor = cmp.Or(config.ConnectFor, c.retryFor)
	for address := range strings.SplitSeq(config.URL, ",") {
		address = strings.TrimRight(strings.TrimSpace(address), "/")
		u, err := url.Parse(address)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a node's URL; TINE_URL takes http://HOST:PORT, or several separated by commas", address)
		}
		c.nodes = append(c.nodes, &node{url: address})
	}
	c.turn.Store(mathrand.Uint32())
	return c, nil
}

// Close releases idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Fork makes forks or snapshots that share one cut.
func (c *Client) Fork(ctx context.Context, request api.ForkRequest) (api.ForkReply, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.ForkReply](ctx, c, "fork", request)
}

// Open returns a live branch's credentials.
func (c *Client) Open(ctx context.Context, request api.OpenRequest) (api.OpenReply, error) {
	return call[api.OpenReply](ctx, c, "open", request)
}

// Renew gives branches a new time to live.
func (c *Client) Renew(ctx context.Context, request api.RenewRequest) error {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, "renew", request)
	return err
}

// Discard discards branches. Their descendants live on, unless the request says otherwise or a token under one of them made those.
func (c *Client) Discard(ctx context.Context, request api.DiscardRequest) error {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	_, err := call[struct{}](ctx, c, "discard", request)
	return err
}

// List returns one page of live branches.
func (c *Client) List(ctx context.Context, request api.ListRequest) (api.ListReply, error) {
	return call[api.ListReply](ctx, c, "list", request)
}

// ListAll returns every live branch that carries all the labels, oldest first.
func (c *Client) ListAll(ctx context.Context, labels map[string]string) ([]api.Branch, error) {
	all := []api.Branch{}
	request := api.ListRequest{Labels: labels}
	for {
		page, err := c.List(ctx, request)
		if err != nil {
			return nil, err
		}
		all = append(all, page.Branches...)
		if page.Next == 0 {
			return all, nil
		}
		request.After = page.Next
	}
}

// Diff lists what a branch has changed.
func (c *Client) Diff(ctx context.Context, request api.DiffRequest) (api.DiffReply, error) {
	return call[api.DiffReply](ctx, c, "diff", request)
}

// Merge merges a branch into another. A refusal is not an error: the reply lists the conflicts.
func (c *Client) Merge(ctx context.Context, request api.MergeRequest) (api.MergeReply, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.MergeReply](ctx, c, "merge", request)
}

// Log returns one page of the merges that a branch has taken, newest first.
func (c *Client) Log(ctx context.Context, request api.LogRequest) (api.LogReply, error) {
	return call[api.LogReply](ctx, c, "log", request)
}

// Revert undoes a merge. As with Merge, a refusal is not an error.
func (c *Client) Revert(ctx context.Context, request api.RevertRequest) (api.MergeReply, error) {
	request.RequestID = cmp.Or(request.RequestID, rand.Text())
	return call[api.MergeReply](ctx, c, "revert", request)
}

// Status describes the cluster.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return call[api.Status](ctx, c, "status", struct{}{})
}

// Branch returns what opens the named branch.
func (c *Client) Branch(ctx context.Context, name string) (Branch, error) {
	reply, err := c.Open(ctx, api.OpenRequest{Branch: name})
	return newBranch(reply.Fork, reply.Doors), err
}

// Branches forks, and returns what opens each new branch.
func (c *Client) Branches(ctx context.Context, request api.ForkRequest) ([]Branch, error) {
	reply, err := c.Fork(ctx, request)
	if err != nil {
		return nil, err
	}
	branches := make([]Branch, len(reply.Branches))
	for i, fork := range reply.Branches {
		branches[i] = newBranch(fork, reply.Doors)
	}
	return branches, nil
}
