package mount

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/retry"
)

// linger is how long the shared mount process stays with nothing to serve.
const linger = 5 * time.Second

// ServeShared serves the mounts that arrive on the socket that Mount passed to
// this process. It returns once it has had none for a while, or ctx has ended.
func (h *Host) ServeShared(ctx context.Context) error {
	socket := os.NewFile(3, "socket")
	inherited, err := net.FileListener(socket)
	listener, ok := inherited.(*net.UnixListener)
	if err != nil || !ok {
		return errors.New("this command is started by 'tine mount' and 'tine run'")
	}
	_ = socket.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()

	var mounts sync.WaitGroup
	var serving atomic.Int64
	for {
		idle := serving.Load() == 0
		_ = listener.SetDeadline(time.Now().Add(linger))
		conn, err := listener.AcceptUnix()
		switch {
		case err == nil:
			serving.Add(1)
			mounts.Go(func() {
				defer serving.Add(-1)
				h.serveHanded(ctx, conn)
			})
		case ctx.Err() != nil || idle && errors.Is(err, os.ErrDeadlineExceeded):
			_ = listener.Close()
			mounts.Wait()
			return nil
		case !errors.Is(err, os.ErrDeadlineExceeded):
			slog.Error("cannot accept a mount", "error", err)
			retry.Sleep(ctx, time.Second)
		}
	}
}

func (h *Host) serveHanded(ctx context.Context, conn *net.UnixConn) {
	defer conn.Close()
	if checkPeer(conn) != nil {
		return
	}
	r, m, err := h.accept(ctx, conn)
	answer := reply{PID: os.Getpid()}
	if err != nil {
		answer.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(answer) // a caller that has gone unmounts
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, m.abandon)()
	if r.Temporary {
		go func() {
			if _, err := conn.Read(make([]byte, 1)); err != nil && !errors.Is(err, net.ErrClosed) && detach(r.Dir) == nil {
				_ = unix.Rmdir(r.Dir)
			}
		}()
	} else {
		_ = conn.Close()
	}
	m.serve()
}

func (h *Host) accept(ctx context.Context, conn *net.UnixConn) (r Request, m *fileSystem, err error) {
	message := make([]byte, maxMessage)
	n, fd, err := receiveDevice(conn, message)
	if err != nil {
		return r, nil, err
	}
	if err := json.Unmarshal(message[:n], &r); err != nil {
		return r, nil, errors.Join(err, unix.Close(fd))
	}
	m, err = h.open(ctx, r.session(), fd)
	return r, m, err
}
