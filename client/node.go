package client

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	checkAfter   = 500 * time.Millisecond // a call this slow has its node checked, and again each time this passes
	checkTimeout = 2 * time.Second
	shunFor      = 5 * time.Second
)

// node is one entry of TINE_URL.
type node struct {
	url    string
	failed atomic.Pointer[time.Time]
	checks singleflight.Group // a thousand slow calls cost the node one check
}

func (n *node) shun() { n.failed.Store(new(time.Now())) }

func (n *node) shunned() bool {
	failed := n.failed.Load()
	return failed != nil && time.Since(*failed) < shunFor
}

// watch returns once the node fails a health check, or ctx ends.
func (n *node) watch(ctx context.Context, client *http.Client) error {
	for {
		if _, err, _ := n.checks.Do("", func() (any, error) { return nil, n.check(client) }); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(checkAfter):
		}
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
