package rpc_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

func TestUnreadRepliesAreBoundedAndTheirCallersGiveWay(t *testing.T) {
	const zeros rpc.Method[int, []byte] = "zeros"
	const huge, large = 24 << 20, 1 << 20 // the first is more than sockets hold
	body := codec.Marshal(huge)
	for name, leaveUnread := range map[string]func(*testing.T, *rpc.Server, *httptest.Server){
		"frame": func(t *testing.T, server *rpc.Server, _ *httptest.Server) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			go func() { _ = server.Serve(listener) }()
			conn := connect(t, listener)
			require.NoError(t, rpc.Greet(conn))
			header := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(len(body))), 1), 1, byte(len(zeros)))
			_, err = conn.Write(append(append(header, zeros...), body...))
			require.NoError(t, err)
			go func() { // pings, or it would be dropped for its silence
				for ; err == nil; time.Sleep(100 * time.Millisecond) {
					_, err = conn.Write(make([]byte, len(header)))
				}
			}()
		},
		"post": func(t *testing.T, _ *rpc.Server, web *httptest.Server) {
			_, err := fmt.Fprintf(connect(t, web.Listener), "POST /zeros HTTP/1.1\r\nHost: tine\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := rpc.NewServer(rpc.Security{})
			server.MaxTransit = huge
			zeros.Handle(server, func(_ context.Context, n *int) (*[]byte, error) { return new(make([]byte, *n)), nil })
			web := httptest.NewServer(http.StripPrefix("/", server))
			t.Cleanup(web.Close)
			t.Cleanup(server.Close)
			client := rpc.NewClient(web.URL+"/", rpc.Security{})

			leaveUnread(t, server, web)
			require.Eventually(t, func() bool { return rpc.InTransit(server) >= huge }, time.Minute, time.Millisecond)
			for {
				_, err := zeros.Call(t.Context(), client, new(100))
				require.NoError(t, err)
				reply, err := zeros.Call(t.Context(), client, new(large))
				if err == nil {
					require.Len(t, *reply, large)
					break
				}
				require.ErrorIs(t, err, branch.ErrUnavailable)
				time.Sleep(50 * time.Millisecond)
			}
			require.Less(t, rpc.InTransit(server), int64(huge))
			require.Eventually(t, func() bool { return rpc.InTransit(server) == 0 }, time.Minute, time.Millisecond)
		})
	}
}

func connect(t *testing.T, to net.Listener) net.Conn {
	conn, err := net.Dial("tcp", to.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}
