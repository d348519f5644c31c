package rpc_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	stdrpc "net/rpc"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/base/socket"
)

type caller func(ctx context.Context, text *string) error

// BenchmarkTransports compares this package with the standard library's ways to make a call.
// Both ends are in this process, so its CPU is that of a whole call.
func BenchmarkTransports(b *testing.B) {
	for _, transport := range []struct {
		name  string
		start func(*testing.B) caller
	}{{"own", ownTransport(true)}, {"own-plain-sockets", ownTransport(false)}, {"net-rpc", netRPC}, {"http2", http2}} {
		text := strings.Repeat("x", 512)
		b.Run(transport.name+"/spaced", func(b *testing.B) {
			call := transport.start(b)
			defer reportCPU(b)()
			for range b.N {
				require.NoError(b, call(b.Context(), &text))
				time.Sleep(200 * time.Microsecond)
			}
		})
		b.Run(transport.name+"/crowded", func(b *testing.B) {
			call := transport.start(b)
			b.SetParallelism(16)
			defer reportCPU(b)()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					require.NoError(b, call(b.Context(), &text))
				}
			})
		})
	}
}

func reportCPU(b *testing.B) (report func()) {
	used := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	return func() { b.ReportMetric(float64(used()-before)/1e3/float64(b.N), "cpu-µs/op") }
}

// opaque hides a socket's type, so that nothing gives it raw calls.
type opaque struct{ net.Conn }

type opaqueListener struct{ net.Listener }

func (l opaqueListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return opaque{conn}, err
}

func ownTransport(raw bool) func(*testing.B) caller {
	return func(b *testing.B) caller {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		server, client := rpc.NewServer(rpc.Security{}), dial(b, listener.Addr().String(), rpc.Security{})
		if raw {
			listener = socket.Listener(listener)
		} else {
			listener = opaqueListener{listener}
			client.Dial = new(net.Dialer).DialContext
		}
		echo.Handle(server, func(_ context.Context, text *string) (*string, error) { return text, nil })
		go func() { _ = server.Serve(listener) }()
		b.Cleanup(server.Close)
		return func(ctx context.Context, text *string) error {
			_, err := echo.Call(ctx, client, text)
			return err
		}
	}
}

type Echo struct{}

func (Echo) Echo(text, reply *string) error {
	*reply = *text
	return nil
}

func netRPC(b *testing.B) caller {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	client, err := stdrpc.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	b.Cleanup(func() { client.Close() })
	conn, err := listener.Accept()
	require.NoError(b, err)
	server := stdrpc.NewServer()
	require.NoError(b, server.Register(Echo{}))
	go server.ServeConn(conn)
	return func(_ context.Context, text *string) error { return client.Call("Echo.Echo", text, new(string)) }
}

func http2(b *testing.B) caller {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	recode := func(from io.Reader) ([]byte, error) {
		body, err := io.ReadAll(from)
		var text string
		if err == nil {
			err = codec.Unmarshal(body, &text)
		}
		return body, err
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := recode(r.Body)
		_, _ = w.Write(body)
	}))
	server.Config.Protocols = protocols
	server.Start()
	b.Cleanup(server.Close)
	client := &http.Client{Transport: &http.Transport{Protocols: protocols, MaxConnsPerHost: 1}}
	b.Cleanup(client.CloseIdleConnections)
	return func(ctx context.Context, text *string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, bytes.NewReader(codec.Marshal(text)))
		if err != nil {
			return err
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = recode(response.Body)
		return err
	}
}
