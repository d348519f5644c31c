package socket_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/socket"
)

func pair(t *testing.T) (client, server net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	client, err = socket.Dial(t.Context(), "tcp", l.Addr().String())
	require.NoError(t, err)
	server, err = socket.Listener(l).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestMoreThanTheBuffersHoldArrivesWhole(t *testing.T) {
	client, server := pair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = client.Write(sent)
		_ = client.Close()
	}()
	got, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, sent, got)
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	client, server := pair(t)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, os.IsTimeout(err))

	require.NoError(t, server.Close())
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	for err = nil; err == nil; {
		_, err = client.Write([]byte("to nobody"))
	}
	require.ErrorAs(t, err, new(*net.OpError))
}

func TestGatheredAnswersArriveWhole(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.Atoi(r.URL.Path[1:])
		if r.URL.RawQuery == "sized" {
			w.Header().Set("Content-Length", r.URL.Path[1:])
		}
		_, _ = io.CopyN(w, rand.NewChaCha8([32]byte{}), int64(size))
	}))
	server.Listener = socket.Listener(server.Listener)
	socket.Gather(server.Config)
	server.Start()
	defer server.Close()
	for _, size := range []int{0, 1, 8000, 65_000, 66_000, 1 << 20} {
		for _, query := range []string{"", "sized"} {
			response, err := server.Client().Get(fmt.Sprint(server.URL, "/", size, "?", query))
			require.NoError(t, err)
			got, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			want := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(want)
			require.Equal(t, want, got)
		}
	}
}
