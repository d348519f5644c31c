package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
)

var _ api.Operator = (*Client)(nil)

// Drain returns once a node's groups and leadership have moved to others.
func (c *Client) Drain(ctx context.Context, request api.NodeRequest) error {
	_, err := call[struct{}](ctx, c, "drain", request)
	return err
}

// Resume lets a drained node take groups and leadership again.
func (c *Client) Resume(ctx context.Context, request api.NodeRequest) error {
	_, err := call[struct{}](ctx, c, "resume", request)
	return err
}

// Remove drains a node, running or dead, and takes it out of the cluster.
func (c *Client) Remove(ctx context.Context, request api.NodeRequest) error {
	_, err := call[struct{}](ctx, c, "remove", request)
	return err
}

// Activity returns what each node says of itself.
func (c *Client) Activity(ctx context.Context) (api.Activity, error) {
	return call[api.Activity](ctx, c, "activity", struct{}{})
}

// Tree returns a part of the branch tree.
func (c *Client) Tree(ctx context.Context, request api.TreeRequest) (api.TreeReply, error) {
	return call[api.TreeReply](ctx, c, "tree", request)
}

// Backup takes one step of a backup. WriteBackup takes them all.
func (c *Client) Backup(ctx context.Context, request api.BackupRequest) (api.BackupReply, error) {
	return call[api.BackupReply](ctx, c, "backup", request)
}

// WriteBackup writes Tine's own state to w. It calls backUpStores while that
// state stands still; forks, merges, and writes of files and objects wait meanwhile.
func (c *Client) WriteBackup(ctx context.Context, w io.Writer, backUpStores func(context.Context) error) error {
	id := rand.Text()
	step := func(ctx context.Context, step api.BackupStep, cursor []byte) ([]byte, error) {
		reply, err := c.Backup(ctx, api.BackupRequest{ID: id, Step: step, Cursor: cursor})
		if err == nil && len(reply.Data) > 0 {
			_, err = w.Write(reply.Data)
		}
		return reply.Cursor, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkTimeout)
		defer cancel()
		_, _ = step(ctx, api.BackupEnd, nil) // or else it lapses
	}()

	clock := bucketClock(func(ctx context.Context) (time.Time, error) {
		reply, err := c.Backup(ctx, api.BackupRequest{ID: id, Step: api.BackupClock})
		if errors.Is(err, ErrInvalid) { // nodes that have yet to be upgraded do not know the step
			return time.Now().Truncate(time.Second), nil
		}
		return reply.BucketTime, err
	})
	if _, err := clock.read(ctx); err != nil { // so that a refusal holds nobody up
		return err
	}
	if _, err := step(ctx, api.BackupFreeze, nil); err != nil {
		return err
	}
	frozen, during := errgroup.WithContext(ctx)
	done := make(chan struct{})
	frozen.Go(func() error {
		defer close(done)
		return clock.surround(during, backUpStores)
	})
	frozen.Go(func() (err error) {
		for err == nil {
			select {
			case <-done:
				return nil
			case <-time.After(time.Second):
				_, err = step(during, api.BackupRenew, nil)
			}
		}
		return err
	})
	if err := frozen.Wait(); err != nil {
		return err
	}
	cursor, err := step(ctx, api.BackupThaw, nil)
	for more := true; more && err == nil; more = cursor != nil {
		cursor, err = step(ctx, api.BackupRead, cursor)
	}
	return err
}
