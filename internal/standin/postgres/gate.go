package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/base/expiry"
	"github.com/tinedb/tine/internal/base/rpc"
)

// standbyGreeting and an epoch open a relayed connection. The primary answers with one byte.
const standbyGreeting = "tinewal1"

// gate is a keeper's one port. The first bytes tell other keepers, standbys and
// clients apart. A client gets an answer only if the lease held at some time after the
// server gave it, so a primary that wakes from a pause leaks no stale read.
type gate struct {
	peers   *rpc.Server
	local   *local
	current atomic.Pointer[term]
}

// term is this server's time as the primary of one epoch.
type term struct {
	epoch      uint64
	ctx        context.Context
	end        context.CancelFunc
	promoted   atomic.Bool // standbys may connect
	replicated atomic.Bool // clients may too

	mu     sync.Mutex
	lease  context.Context // ends leaseGrace after expiry, and takes the clients with it
	lapse  *time.Timer
	expiry atomic.Pointer[time.Time]
}

func (g *gate) begin(epoch uint64) *term {
	t := &term{epoch: epoch}
	t.ctx, t.end = context.WithCancel(context.Background())
	t.extend(time.Now())
	g.current.Store(t)
	return t
}

func (t *term) extend(until time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expiry.Store(&until)
	if t.lapse != nil && t.lapse.Stop() {
		t.lapse.Reset(time.Until(until) + leaseGrace)
		return
	}
	lease, cancel := context.WithCancel(t.ctx)
	t.lease, t.lapse = lease, time.AfterFunc(time.Until(until)+leaseGrace, cancel)
}

func (t *term) valid() bool { return expiry.Left(*t.expiry.Load()) > 0 && t.ctx.Err() == nil }

// awaitPromotion keeps a client for as long as a promotion usually takes, which spares it a round of the other servers and a pause.
func (t *term) awaitPromotion() {
	for began := time.Now(); t != nil && !t.replicated.Load() && time.Since(began) < time.Second && pause(t.ctx, glance/5); {
	}
}

// admit returns the context that a client's connection lasts for, or nil.
func (t *term) admit() context.Context {
	if t == nil || !t.replicated.Load() || !t.valid() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lease
}

func (g *gate) serve(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(glance)
			continue
		}
		go g.greet(peeked{conn, bufio.NewReaderSize(conn, 16)})
	}
}

type peeked struct {
	net.Conn
	reader *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.reader.Read(b) }

func (g *gate) greet(conn peeked) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	start, _ := conn.reader.Peek(len(standbyGreeting))
	t := g.current.Load()
	switch string(start) {
	case rpc.Protocol:
		g.peers.ServeConn(conn)
	case standbyGreeting:
		var greeting [16]byte
		if _, err := io.ReadFull(conn, greeting[:]); err == nil && t != nil && t.promoted.Load() && t.ctx.Err() == nil &&
			t.epoch == binary.BigEndian.Uint64(greeting[8:]) {
			_, _ = conn.Write([]byte{1})
			g.pass(t.ctx, conn, conn)
		}
	default:
		t.awaitPromotion()
		if lease := t.admit(); lease != nil {
			g.pass(lease, conn, leased{conn, lease, t, g.local.doubts})
		} else {
			turnAway(conn)
		}
	}
}

func (g *gate) pass(ctx context.Context, conn net.Conn, answers io.Writer) {
	if server, err := g.local.dial(ctx); err == nil {
		_ = conn.SetDeadline(time.Time{})
		splice(ctx, conn, server, answers)
	}
}

type leased struct {
	io.Writer
	ctx    context.Context
	term   *term
	doubts *doubts
}

func (l leased) Write(p []byte) (int, error) {
	if err := l.doubts.settle(l.ctx); err != nil {
		return 0, err
	}
	for !l.term.valid() { // a later renewal shows that nobody had taken over either
		if !pause(l.ctx, glance/5) {
			return 0, errOvertaken
		}
	}
	return l.Writer.Write(p)
}

// turnAway gives the one error after which libpq tries its next host.
func turnAway(conn net.Conn) {
	backend := pgproto3.NewBackend(conn, conn)
	for {
		message, _ := backend.ReceiveStartupMessage()
		switch message.(type) {
		case *pgproto3.SSLRequest, *pgproto3.GSSEncRequest:
			_, _ = conn.Write([]byte("N"))
			continue
		case *pgproto3.StartupMessage:
			backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: cannotConnectNow, Message: "this server is not the primary"})
			_ = backend.Flush()
		}
		return
	}
}

// splice copies from client to server, and from server to answers, until either
// fails or ctx ends. It closes both connections.
func splice(ctx context.Context, client, server net.Conn, answers io.Writer) {
	hangUp := func() { _, _ = client.Close(), server.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	var copying sync.WaitGroup
	copying.Go(func() {
		_, _ = io.Copy(server, client)
		hangUp()
	})
	_, _ = io.Copy(answers, server)
	hangUp()
	copying.Wait()
}
