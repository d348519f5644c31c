package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	checkAfter   = 500 * time.Millisecond // a call this slow has its node checked, and again each time this passes
	checkTimeout = 5 * time.Second
	shunFor      = 5 * time.Second
)

// node is one entry of TINE_URL.
type node struct {
	url    string
	failed atomic.Pointer[time.Time]
	checks singleflight.Group // a thousand slow calls cost the node one check
}

func (n *node) shun() { n.failed.Store(new(time.Now())) }

// shunned holds from a failure until the node passes a check, so that no call has to find out whether it is still silent.
func (n *node) shunned(client *http.Client) bool {
	failed := n.failed.Load()
	if failed == nil {
		return false
	}
	if checked := new(time.Now()); checked.Sub(*failed) >= shunFor && n.failed.CompareAndSwap(failed, checked) {
		go func() {
			if n.await(context.Background(), client) == nil {
				n.failed.CompareAndSwap(checked, nil)
			}
		}()
	}
	return true
}

// watch returns once the node at turn should be given up, or ctx ends.
func (c *Client) watch(ctx context.Context, turn int) error {
	for {
		better, err := retry.Judge(ctx, turn, len(c.nodes), func(ctx context.Context, i int) error { return c.nodes[i].await(ctx, c.checks) })
		if errors.Is(err, retry.ErrOutrun) {
			for ; turn != better; turn = (turn + 1) % len(c.nodes) {
				c.nodes[turn].shun()
			}
			c.nodes[better].failed.Store(nil)
		}
		if err != nil || !retry.Sleep(ctx, checkAfter) {
			return cmp.Or(err, ctx.Err())
		}
	}
}

func (n *node) await(ctx context.Context, client *http.Client) error {
	select {
	case result := <-n.checks.DoChan("", func() (any, error) { return nil, n.check(client) }):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (n *node) check(client *http.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("the node does not answer: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError {
		return fmt.Errorf("the node is unhealthy: %s", response.Status)
	}
	return nil
}
