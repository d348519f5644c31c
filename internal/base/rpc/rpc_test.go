package rpc_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

const (
	echo rpc.Method[string, string]     = "echo"
	hang rpc.Method[struct{}, struct{}] = "hang"
)

func serve(t testing.TB, addr string, security rpc.Security) (*rpc.Server, string) {
	listener, err := net.Listen("tcp", addr)
	require.NoError(t, err)
	server := rpc.NewServer(security)
	echo.Handle(server, func(_ context.Context, text *string) (*string, error) {
		if *text == "fail" {
			return nil, fmt.Errorf("echo: %w", branch.ErrDiscarded)
		}
		return text, nil
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func dial(t testing.TB, addr string, security rpc.Security) *rpc.Client {
	client := rpc.NewClient(addr, security)
	t.Cleanup(client.Close)
	return client
}

func TestAPanicFailsOnlyItsCall(t *testing.T) {
	server, addr := serve(t, "127.0.0.1:0", rpc.Security{})
	const broken rpc.Method[struct{}, struct{}] = "broken"
	broken.Handle(server, func(context.Context, *struct{}) (*struct{}, error) { panic("a bug") })
	client := dial(t, addr, rpc.Security{})
	_, err := broken.Call(t.Context(), client, &struct{}{})
	require.ErrorIs(t, err, branch.ErrInternal)
	reply, err := echo.Call(t.Context(), client, new("alive"))
	require.NoError(t, err)
	require.Equal(t, "alive", *reply)
}

func TestCallsShareAConnection(t *testing.T) {
	_, addr := serve(t, "127.0.0.1:0", rpc.Security{})
	client := dial(t, addr, rpc.Security{})
	var calls errgroup.Group
	for i := range 500 {
		calls.Go(func() error {
			text := strings.Repeat(fmt.Sprint("\xff", i), i*i/10)
			reply, err := echo.Call(t.Context(), client, &text)
			if err == nil && *reply != text {
				return fmt.Errorf("call %d got another's reply", i)
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())

	_, err := echo.Call(t.Context(), client, new("fail"))
	require.ErrorIs(t, err, branch.ErrDiscarded)
	require.EqualError(t, err, "echo: branch discarded")
	_, err = echo.Call(t.Context(), client, new(strings.Repeat("x", rpc.MaxMessage)))
	require.ErrorIs(t, err, branch.ErrLimit)
	_, err = rpc.Method[int, string](echo).Call(t.Context(), client, new(7))
	require.ErrorIs(t, err, branch.ErrInvalid)
	_, err = hang.Call(t.Context(), client, &struct{}{})
	require.ErrorIs(t, err, branch.ErrUnavailable)
}

func TestHandlerEndsWithItsCaller(t *testing.T) {
	server, addr := serve(t, "127.0.0.1:0", rpc.Security{})
	began, ended := make(chan struct{}), make(chan struct{})
	hang.Handle(server, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		began <- struct{}{}
		<-ctx.Done()
		ended <- struct{}{}
		return nil, ctx.Err()
	})
	client := dial(t, addr, rpc.Security{})
	ctx, cancel := context.WithCancel(t.Context())
	for _, step := range []struct {
		ctx    context.Context
		giveUp func()
	}{{ctx, cancel}, {t.Context(), client.Close}} {
		go func() { <-began; step.giveUp() }()
		_, err := hang.Call(step.ctx, client, &struct{}{})
		require.ErrorIs(t, err, branch.ErrUnavailable)
		<-ended
	}
}

// deafConn loses all that is written once it has been told to.
type deafConn struct {
	net.Conn
	deaf <-chan struct{}
}

func (c deafConn) Write(p []byte) (int, error) {
	select {
	case <-c.deaf:
		return len(p), nil
	default:
		return c.Conn.Write(p)
	}
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	_, addr := serve(t, "127.0.0.1:0", rpc.Security{})
	client, deaf := dial(t, addr, rpc.Security{}), make(chan struct{})
	next := deaf
	client.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		defer func() { next = nil }()
		return deafConn{conn, next}, err
	}
	_, err := echo.Call(t.Context(), client, new("a"))
	require.NoError(t, err)
	close(deaf)
	_, err = echo.Call(t.Context(), client, new("b"))
	require.ErrorIs(t, err, branch.ErrUnavailable)
	_, err = echo.Call(t.Context(), client, new("c"))
	require.NoError(t, err)
}

func TestBothEndsProveThemselves(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	trusting := &tls.Config{RootCAs: x509.NewCertPool()}
	trusting.RootCAs.AddCert(issuer.Certificate())
	_, addr := serve(t, "127.0.0.1:0", rpc.Security{Token: "right", TLS: &tls.Config{Certificates: issuer.TLS.Certificates}})
	for want, security := range map[string]rpc.Security{
		"":                 {Token: "right", TLS: trusting},
		"different tokens": {Token: "wrong", TLS: trusting},
		"certificate":      {Token: "right", TLS: &tls.Config{}},
		"cannot connect":   {Token: "right"},
	} {
		_, err := echo.Call(t.Context(), dial(t, addr, security), new("a"))
		if want == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, want)
		}
	}
}

func TestNoticesArriveInOrder(t *testing.T) {
	const note rpc.Notice = "note"
	server, addr := serve(t, "127.0.0.1:0", rpc.Security{})
	got := make(chan byte, 256)
	note.Handle(server, func(body []byte) { got <- body[0] })
	client := dial(t, addr, rpc.Security{})
	for i := range 256 {
		for !note.Send(client, []byte{byte(i)}) {
			time.Sleep(time.Millisecond)
		}
	}
	for i := range 256 {
		require.EqualValues(t, i, <-got)
	}
}

func TestARunOfNoticesEndsAfterItsLast(t *testing.T) {
	const note rpc.Notice = "note"
	server, addr := serve(t, "127.0.0.1:0", rpc.Security{})
	heard, ends := 0, make(chan int, 16)
	note.HandleRuns(server, func([]byte) { heard++ }, func() { ends <- heard })
	client := dial(t, addr, rpc.Security{})
	for want := 5; want <= 15; want += 5 {
		for range 5 {
			for !note.Queue(client, []byte("x")) {
				time.Sleep(time.Millisecond)
			}
		}
		client.Flush()
		require.Equal(t, want, <-ends)
	}
}

func BenchmarkCall(b *testing.B) {
	_, addr := serve(b, "127.0.0.1:0", rpc.Security{})
	client := dial(b, addr, rpc.Security{})
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := echo.Call(b.Context(), client, new("hello")); err != nil {
				b.Error(err)
			}
		}
	})
}
