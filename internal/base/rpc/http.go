package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
)

// A call can also be one POST, to a URL that ends in its name. That costs more than a frame, and passes any proxy.
// The types tell the server's own answers from a proxy's.
const bodyType, errorType = "application/cbor", "application/vnd.tine.error+cbor"

// postLimit bounds each direction of a POST, since it has no pings to show that the other end lives.
const postLimit = 5 * time.Minute

// ServeHTTP answers a call whose name is the request's path. It checks no token, so it is for servers that have none.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, err := s.answerPost(w, r)
	if err == nil && !s.hasRoom(len(reply.bytes)) {
		reply.release()
		err = errUnread
	}
	status, kind := http.StatusOK, bodyType
	if err != nil {
		status, kind, reply = http.StatusUnprocessableEntity, errorType, encode(FailureOf(err))
	}
	defer reply.release()
	connection := http.NewResponseController(w)
	_ = connection.SetWriteDeadline(time.Now().Add(postLimit))
	w.Header().Set("Content-Type", kind)
	w.Header().Set("Content-Length", strconv.Itoa(len(reply.bytes)))
	w.WriteHeader(status)
	unread := s.holdFor(w, len(reply.bytes))
	defer unread.Release()
	_ = unread.Write(w, reply.bytes) // the caller tries again
}

func (s *Server) answerPost(w http.ResponseWriter, r *http.Request) (*buffer, error) {
	size := r.ContentLength
	if size < 0 { // a proxy may send it in chunks
		size = MaxMessage
	}
	switch {
	case r.Method != http.MethodPost || s.security.Token != "":
		return nil, branch.ErrInvalid.Withf("a call is a POST, to a server that needs no token")
	case size > MaxMessage:
		return nil, tooLarge(int(size))
	}
	sender := &poster{http.NewResponseController(w)}
	_ = sender.SetReadDeadline(time.Now().Add(postLimit))
	if !s.reserve(sender, int(size)) {
		_, _ = io.CopyN(io.Discard, r.Body, size) // or the caller may see a broken connection, and not know that nothing ran
		return nil, errCrowded
	}
	defer s.bytes.Add(-size)
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, size))
	s.arriving.Delete(sender)
	if err != nil {
		return nil, branch.ErrBusy.Withf("the call did not arrive whole: %v", err)
	}
	_ = sender.SetReadDeadline(time.Time{})
	return s.invoke(r.Context(), r.URL.Path, &buffer{bytes: body})
}

// poster is the sender of a POST whose body is arriving.
type poster struct{ *http.ResponseController }

func (p *poster) Close() error { return p.SetReadDeadline(time.Now()) }

// byPost returns what carries calls to a URL, through the proxy that the environment names.
func (c *Client) byPost() carrier {
	web := &http.Client{
		Timeout: postLimit,
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: handshakeTimeout}).DialContext,
			TLSHandshakeTimeout: 2 * handshakeTimeout, MaxIdleConnsPerHost: 32, IdleConnTimeout: time.Minute,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }, // a call may hold a secret
	}
	return func(ctx context.Context, name string, body *buffer) (*buffer, error) {
		if len(body.bytes) > MaxMessage {
			return nil, tooLarge(len(body.bytes))
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.addr+name, bytes.NewReader(body.bytes))
		if err != nil {
			return nil, branch.ErrInvalid.Withf("%v", err)
		}
		request.Header.Set("Content-Type", bodyType)
		response, err := web.Do(request)
		switch {
		case errors.As(err, new(*tls.CertificateVerificationError)):
			return nil, fmt.Errorf("%w: %w", branch.ErrDenied.Withf("%v", err), ErrUntrusted)
		case err != nil && ctx.Err() != nil:
			return nil, c.abandoned(ctx)
		case err != nil:
			return nil, branch.ErrUnavailable.Withf("%v", err)
		}
		defer response.Body.Close()
		return c.replyIn(response)
	}
}

func (c *Client) replyIn(response *http.Response) (*buffer, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, MaxMessage+1))
	kind, status, failure := response.Header.Get("Content-Type"), response.StatusCode, new(branch.Error)
	switch {
	case err != nil:
		return nil, branch.ErrUnavailable.Withf("the reply of %s broke off: %v", c.addr, err)
	case kind == bodyType && status == http.StatusOK:
		return &buffer{bytes: body}, nil
	case kind == errorType && codec.Unmarshal(body, failure) == nil:
		return nil, failure
	case status == http.StatusRequestEntityTooLarge:
		return nil, branch.ErrLimit.Withf("a proxy before %s refuses so large a request", c.addr)
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout:
		return nil, branch.ErrUnavailable.Withf("%s answered %s", c.addr, response.Status)
	}
	return nil, branch.ErrUnsupported.Withf("%s answered %s, and not as a Tine node of this release would", c.addr, response.Status)
}
