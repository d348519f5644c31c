package rpc_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

func TestAStalledPostGivesUpItsRoom(t *testing.T) {
	const length rpc.Method[string, int] = "length"
	server := rpc.NewServer(rpc.Security{})
	server.MaxBytes = 1 << 20
	length.Handle(server, func(_ context.Context, text *string) (*int, error) { return new(len(*text)), nil })
	web := httptest.NewServer(http.StripPrefix("/", server))
	defer web.Close()
	client, large := rpc.NewClient(web.URL+"/", rpc.Security{}), strings.Repeat("x", 1<<16)
	busy := func() bool {
		n, err := length.Call(t.Context(), client, &large)
		if err == nil {
			require.Equal(t, len(large), *n)
			return false
		}
		require.ErrorIs(t, err, branch.ErrBusy)
		return true
	}
	require.False(t, busy())

	stalled, err := net.Dial("tcp", web.Listener.Addr().String())
	require.NoError(t, err)
	defer stalled.Close()
	_, err = fmt.Fprintf(stalled, "POST /length HTTP/1.1\r\nHost: tine\r\nContent-Length: %d\r\n\r\n", server.MaxBytes)
	require.NoError(t, err)
	require.Eventually(t, busy, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return !busy() }, time.Minute, 50*time.Millisecond)

	_, err = length.Call(t.Context(), client, new(strings.Repeat("x", rpc.MaxMessage)))
	require.ErrorIs(t, err, branch.ErrLimit)
}
