// Package rpc carries calls between processes, multiplexed on one TCP
// connection, with bodies in package codec's encoding.
package rpc

import (
	"context"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// MaxMessage is the size limit of an encoded request or reply. A larger one is
// refused with branch.ErrLimit.
const MaxMessage = 64 << 20

// Method names a call, in at most 255 bytes, and fixes its types.
type Method[Req, Resp any] string

// Recycler is a reply that wants to know when its server has no more use for it.
type Recycler interface{ Encoded() }

// Handle serves m on s. The context of fn ends when the caller gives up or the
// connection drops.
func (m Method[Req, Resp]) Handle(s *Server, fn func(context.Context, *Req) (*Resp, error)) {
	m.handle(s, fn, false)
}

// HandleBorrowing is Handle for a request that is decoded by codec.Borrow. Its slices of bytes last only until the reply has been encoded.
func (m Method[Req, Resp]) HandleBorrowing(s *Server, fn func(context.Context, *Req) (*Resp, error)) {
	m.handle(s, fn, true)
}

func (m Method[Req, Resp]) handle(s *Server, fn func(context.Context, *Req) (*Resp, error), borrows bool) {
	s.calls.Store(string(m), callHandler(func(ctx context.Context, body *buffer) (_ *buffer, err error) {
		req := new(Req)
		if borrows {
			defer body.release()
			err = codec.Borrow(body.bytes, req)
		} else {
			err = body.decode(req)
		}
		if err != nil {
			return nil, branch.ErrInvalid.Withf("malformed %s request: %v", m, err)
		}
		resp, err := fn(ctx, req)
		if err != nil {
			return nil, err
		}
		if recycler, ok := any(resp).(Recycler); ok {
			defer recycler.Encoded()
		}
		return encode(resp), nil
	}))
}

// Call runs m on the server behind c, at most once. The handler's error arrives
// as a *branch.Error. A transport failure is branch.ErrUnavailable; so is the
// end of ctx, which also matches ctx.Err().
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, req *Req) (*Resp, error) {
	body, err := c.call(ctx, string(m), encode(req))
	if err != nil {
		return nil, err
	}
	resp := new(Resp)
	if err := body.decode(resp); err != nil {
		return nil, branch.ErrInternal.Withf("malformed %s reply: %v", m, err)
	}
	return resp, nil
}

// Notice names a one-way message of raw bytes, which may be lost.
type Notice string

// Handle serves n on s. A connection's notices reach fn in order and hold up
// its other traffic, so fn must not wait. It may keep the body.
func (n Notice) Handle(s *Server, fn func(body []byte)) { n.HandleRuns(s, fn, nil) }

// HandleRuns is Handle, and calls end after each run of notices that arrived together.
func (n Notice) HandleRuns(s *Server, fn func(body []byte), end func()) {
	s.notices.Store(string(n), &noticeHandler{fn, end})
}

// Send queues body without waiting. It reports false, having dropped it, if c
// is not connected or is too far behind.
func (n Notice) Send(c *Client, body []byte) bool {
	defer c.Flush()
	return n.Queue(c, body)
}

// Queue is Send, except that body may stay until c is flushed.
func (n Notice) Queue(c *Client, body []byte) bool {
	w := c.begin().connected()
	return w != nil && w.queue(frame{kind: kindNotice, name: string(n), body: body}) == nil
}
