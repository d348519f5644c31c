package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/branch"
)

const (
	dialTimeout = 2 * time.Second
	redialPause = 20 * time.Millisecond
)

// ErrUntrusted comes with the ErrDenied that is the client's own, for a certificate that does not verify.
var ErrUntrusted = errors.New("the server is not trusted")

// Client calls one server. It dials when first used, and again after a failure.
type Client struct {
	// Dial opens the connection. It may be replaced before the first use.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)

	carry    carrier // nil for a connection of frames
	addr     string
	security Security
	ctx      context.Context
	cancel   context.CancelFunc
	current  atomic.Pointer[session]
	breaks   atomic.Uint64
}

// carrier is another way to make a call. It takes the body.
type carrier func(ctx context.Context, name string, body *buffer) (*buffer, error)

// session is one attempt to connect, and the calls made on that connection.
type session struct {
	dialed  chan struct{} // closed once wire or dialErr is set
	wire    *wire
	dialErr error
	over    atomic.Bool

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan outcome
}

type outcome struct {
	body *buffer
	err  error
}

var outcomes = sync.Pool{New: func() any { return make(chan outcome, 1) }}

// NewClient returns a client of the server at addr, which is a host and port, or else the URL under which it serves calls over HTTP.
func NewClient(addr string, security Security) *Client {
	c := &Client{Dial: socket.Dial, addr: addr, security: security}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	if strings.Contains(addr, "://") {
		c.carry = c.byPost()
	}
	return c
}

// BulkSize is the size beyond which a message would hold up the small ones behind it for
// longer than they take. Callers who send both kinds keep a second Client for these.
const BulkSize = 128 << 10

// Addr returns the server's address.
func (c *Client) Addr() string { return c.addr }

// Breaks counts the connections that have failed, each of which may have lost notices.
func (c *Client) Breaks() uint64 { return c.breaks.Load() }

// Close fails the calls in progress, and all later ones.
func (c *Client) Close() { c.cancel() }

// Flush sends the notices that have been queued, in one write. It does not wait.
func (c *Client) Flush() {
	if s := c.current.Load(); s != nil {
		if w := s.connected(); w != nil {
			w.start()
		}
	}
}

// connected returns nil unless the session's dial has succeeded.
func (s *session) connected() *wire {
	select {
	case <-s.dialed:
		return s.wire
	default:
		return nil
	}
}

// begin returns the current session, starting one if the last is over.
func (c *Client) begin() *session {
	for {
		last := c.current.Load()
		if last != nil && !last.over.Load() {
			return last
		}
		s := &session{dialed: make(chan struct{}), waiting: map[uint64]chan outcome{}}
		if c.current.CompareAndSwap(last, s) {
			go c.run(s, last != nil && last.dialErr != nil)
			return s
		}
	}
}

func (c *Client) run(s *session, pause bool) {
	if pause {
		time.Sleep(redialPause)
	}
	s.wire, s.dialErr = c.connect()
	s.over.Store(s.dialErr != nil)
	close(s.dialed)
	defer c.breaks.Add(1)
	if s.dialErr != nil {
		return
	}
	defer context.AfterFunc(c.ctx, func() { _ = s.wire.close(net.ErrClosed) })()
	err := s.wire.close(s.readReplies())
	s.over.Store(true)

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, reply := range s.waiting {
		reply <- outcome{err: err}
	}
	clear(s.waiting)
}

func (c *Client) connect() (*wire, error) {
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	conn, err := c.Dial(ctx, "tcp", c.addr)
	if err == nil {
		var secured net.Conn
		secured, err = c.security.connect(conn, c.addr)
		if err == nil {
			return newWire(secured, nil), nil
		}
		_ = conn.Close()
	}
	if errors.As(err, new(*tls.CertificateVerificationError)) {
		return nil, fmt.Errorf("%w: %w", branch.ErrDenied.Withf("cannot connect to %s: %v", c.addr, err), ErrUntrusted)
	}
	kind := branch.ErrUnavailable
	errors.As(err, &kind)
	return nil, dialError{kind.Withf("cannot connect to %s: %v", c.addr, err), errors.Is(err, syscall.ECONNREFUSED)}
}

// Unsent reports whether a call failed before any of it had left this process.
func Unsent(err error) bool { return errors.As(err, new(dialError)) }

// A dialError is also syscall.ECONNREFUSED if nothing listens at the address.
type dialError struct {
	error
	refused bool
}

func (e dialError) Unwrap() error { return e.error }

func (e dialError) Is(target error) bool { return e.refused && target == syscall.ECONNREFUSED }

func (s *session) readReplies() error {
	for {
		f, err := s.wire.receive(func(int) bool { return false })
		if err != nil {
			return err
		}
		result := outcome{body: f.held}
		switch f.kind {
		case kindReply:
		case kindError:
			failure := new(branch.Error)
			if err := codec.Unmarshal(f.body, failure); err != nil {
				return err
			}
			result = outcome{err: failure}
		default:
			continue
		}
		if reply := s.take(f.id); reply != nil {
			reply <- result
		}
	}
}

// take hands the right to answer a call to exactly one goroutine.
func (s *session) take(id uint64) chan outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := s.waiting[id]
	delete(s.waiting, id)
	return reply
}

func (c *Client) call(ctx context.Context, name string, body *buffer) (*buffer, error) {
	if c.carry != nil {
		return c.carry(ctx, name, body)
	}
	s := c.begin()
	select {
	case <-s.dialed:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, c.abandoned(ctx)
	}
	if s.dialErr != nil {
		return nil, s.dialErr
	}

	reply := outcomes.Get().(chan outcome)
	s.mu.Lock()
	s.lastID++
	id := s.lastID
	s.waiting[id] = reply
	s.mu.Unlock()

	err := s.wire.send(frame{kind: kindCall, id: id, name: name, body: body.bytes})
	body.release()
	if err != nil {
		s.take(id)
		return nil, err
	}
	select {
	case result := <-reply:
		outcomes.Put(reply)
		return result.body, result.err
	case <-ctx.Done():
		s.take(id)
		_ = s.wire.send(frame{kind: kindCancel, id: id})
		return nil, c.abandoned(ctx)
	}
}

func (c *Client) abandoned(ctx context.Context) error {
	return fmt.Errorf("%w: %w", branch.ErrUnavailable.Withf("no answer from %s", c.addr), ctx.Err())
}
