package kernel

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestANoticeThatWaitsHoldsUpNoOther(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	kernel, q := os.NewFile(uintptr(pipe[0]), "kernel"), &Queue{file: os.NewFile(uintptr(pipe[1]), "device")}
	defer kernel.Close()
	defer q.close()
	go func() { _ = q.writeSlowly(make([]byte, 4<<20)) }() // which fails once the pipe is closed
	_, err := io.ReadFull(kernel, make([]byte, 1))
	require.NoError(t, err)

	sent := make(chan error, 1)
	go func() { sent <- q.writeSlowly(nil) }()
	select {
	case err := <-sent:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("the second notice waited for the first")
	}
}
