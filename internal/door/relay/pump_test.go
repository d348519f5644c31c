package relay

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// ends returns the two ends of a connection that holds few bytes, so that writes to it are cut short.
func ends(t *testing.T) (near, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	near, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	far, err = listener.AcceptTCP()
	require.NoError(t, err)
	require.NoError(t, near.SetWriteBuffer(16<<10))
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestPumpGivesASlowReaderEveryByteAndThenTheEnd(t *testing.T) {
	writer, from := ends(t)
	to, reader := ends(t)
	sent := make([]byte, 1<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		_, _ = writer.Write(sent)
		_ = writer.CloseWrite()
	}()
	for _, way := range [][2]*net.TCPConn{{to, from}, {from, to}} {
		go func() {
			_ = pump(way[0], way[1])
			_ = way[0].CloseWrite()
		}()
	}
	got, err := io.ReadAll(io.MultiReader(iotest.OneByteReader(io.LimitReader(reader, 50_000)), reader))
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))

	_, err = reader.Write([]byte("reply"))
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	got, err = io.ReadAll(writer)
	require.NoError(t, err)
	require.Equal(t, "reply", string(got), "the other way stays open")
}
