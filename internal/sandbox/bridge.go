package sandbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/retry"
)

// Bridge runs inside a sandbox, for clients that want TCP. Until ctx ends it passes connections from the sandbox's own
// loopback to the sockets in dir. It returns the branch as those clients see it.
func Bridge(ctx context.Context, dir string) (b client.Branch, err error) {
	encoded, err := os.ReadFile(filepath.Join(dir, branchName))
	if err != nil {
		return b, fmt.Errorf("%w; --dir names what 'tine sandbox' made, and --owner there names this user", err)
	}
	if err := json.Unmarshal(encoded, &b); err != nil {
		return b, fmt.Errorf("%s in %s: %w", branchName, dir, err)
	}
	for port, socket := range map[string]string{sqlPort: sqlSocket, s3Port: s3Socket} {
		listener, err := net.Listen("tcp", "127.0.0.1:"+port)
		if err != nil {
			return b, fmt.Errorf("%w; a sandbox needs a network namespace of its own, and one bridge", err)
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		go func() {
			for ctx.Err() == nil {
				conn, err := listener.Accept()
				if err != nil { // descriptors may have run out
					retry.Sleep(ctx, 100*time.Millisecond)
					continue
				}
				go pass(conn, filepath.Join(dir, socket))
			}
		}()
	}
	return b, nil
}

// pass joins a client to a socket, until the socket's side ends.
func pass(conn net.Conn, socket string) {
	defer conn.Close()
	door, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		fmt.Fprintln(os.Stderr, "tine:", err)
		return
	}
	defer door.Close()
	go func() {
		_, _ = io.Copy(door, conn)
		_ = door.CloseWrite()
	}()
	_, _ = io.Copy(conn, door)
}
