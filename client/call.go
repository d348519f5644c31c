package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"syscall"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
)

const firstBackoff, longestBackoff = 10 * time.Millisecond, time.Second

// call sends one request until some node gives an answer that a retry would not change.
func call[Reply any](ctx context.Context, c *Client, name string, request any) (Reply, error) {
	return callInto[Reply](ctx, c, name, request, nil)
}

// callInto is call for a reply that, if into is not nil, is copied there.
func callInto[Reply any](ctx context.Context, c *Client, name string, request any, into io.Writer) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, ErrInvalid.Withf("%v", err)
	}
	var (
		failing  time.Time
		patience = c.connectFor
		unknown  bool // some attempt may have taken effect
		backoff  = firstBackoff
		turn     = int(c.turn.Add(1) % uint32(len(c.nodes)))
	)
	for attempt := 1; ; attempt++ {
		turn = c.pick(turn)
		answer, err := c.attempt(ctx, turn, name, body, into)
		switch {
		case err == nil:
			return reply, json.Unmarshal(answer, &reply)
		case ctx.Err() != nil:
			return reply, ctx.Err()
		case errors.Is(err, syscall.ECONNREFUSED):
			c.nodes[turn].shun()
		case errors.Is(err, ErrUnavailable):
			patience, unknown = c.retryFor, true
			c.nodes[turn].shun()
		case errors.Is(err, ErrBusy):
			patience = c.retryFor
		default:
			return reply, err
		}

		if attempt == 1 {
			failing = time.Now()
		}
		turn++
		var pause time.Duration
		if overload, ok := errors.AsType[*api.OverloadError](err); ok { // every node would say the same
			pause = overload.RetryAfter + rand.N(overload.RetryAfter/2)
		} else if attempt%len(c.nodes) != 0 {
			continue
		}
		if time.Since(failing)+pause > patience {
			if unknown || !errors.Is(err, ErrBusy) {
				return reply, ErrUnavailable.Withf("no node completed the call in %v; check that the cluster is running and TINE_URL is right. Last error: %v", patience, err)
			}
			return reply, err
		}
		if !retry.Sleep(ctx, pause+backoff/2+rand.N(backoff/2)) {
			return reply, ctx.Err()
		}
		backoff = min(2*backoff, longestBackoff)
	}
}

// pick returns the first node from turn on that has not failed lately, or else turn's.
func (c *Client) pick(turn int) int {
	for i := range c.nodes {
		if n := (turn + i) % len(c.nodes); !c.nodes[n].shunned(c.checks) {
			return n
		}
	}
	return turn % len(c.nodes)
}

// attempt has no deadline, since a large merge may take minutes. It is
// abandoned when the node fails a health check.
func (c *Client) attempt(ctx context.Context, turn int, name string, body []byte, into io.Writer) ([]byte, error) {
	n := c.nodes[turn]
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	watchdog := time.AfterFunc(checkAfter, func() { abandon(c.watch(ctx, turn)) })
	defer watchdog.Stop()

	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url+"/v1/"+name, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.http.Do(request)
	if untrusted, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return nil, fmt.Errorf("%s: %w; set SSL_CERT_FILE to the cluster's certificate authority", n.url, untrusted)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil, err
	}
	if err != nil {
		return nil, ErrUnavailable.Withf("%v", err)
	}
	defer response.Body.Close()
	if into != nil && response.StatusCode == http.StatusOK {
		if _, err := io.Copy(into, response.Body); err != nil {
			return nil, fmt.Errorf("the reply of %s broke off; its log may say why: %w", n.url, err)
		}
		return []byte("{}"), nil
	}
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, ErrUnavailable.Withf("%s: %v", n.url, err)
	}
	if response.StatusCode == http.StatusOK {
		return answer, nil
	}
	var failure api.Failure
	if json.Unmarshal(answer, &failure) == nil && failure.Code != "" {
		return nil, failure.Err()
	}
	if response.StatusCode >= http.StatusInternalServerError {
		return nil, ErrUnavailable.Withf("%s answered %s", n.url, response.Status)
	}
	return nil, fmt.Errorf("%s answered %s, and not as a Tine node would; check TINE_URL", n.url, response.Status)
}
