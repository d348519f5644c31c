package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/door/sql/usher"
)

const postgresPort = "5432"

// description is the branch as clients inside see it.
type description struct {
	client.Branch
	Outside []string `json:"outside_networks"` // see networkOf
}

// networkOf names a process's network namespace.
func networkOf(process string) (string, error) { return os.Readlink("/proc/" + process + "/ns/net") }

// Bridge runs inside a sandbox, for clients that want TCP. It passes connections from the sandbox's own loopback to the sockets in Dir.
type Bridge struct {
	Dir       string
	AnyLogin  bool     // stand in for an application's own PostgreSQL: take its port too, and any user and password
	Databases []string // with AnyLogin, other names for the branch's first database

	inside description
}

// Load returns the branch as the bridge's clients see it. It comes before any other method.
func (b *Bridge) Load() (client.Branch, error) {
	encoded, err := os.ReadFile(filepath.Join(b.Dir, branchName))
	if err != nil {
		return client.Branch{}, fmt.Errorf("%w; --dir names what 'tine sandbox' made, and --owner there names this user", err)
	}
	if err := json.Unmarshal(encoded, &b.inside); err != nil {
		return client.Branch{}, fmt.Errorf("%s in %s: %w", branchName, b.Dir, err)
	}
	return b.inside.Branch, nil
}

// Open serves until ctx ends.
func (b *Bridge) Open(ctx context.Context) error {
	sql, s3 := b.passTo(sqlSocket), b.passTo(s3Socket)
	ports := map[string]func(net.Conn){sqlPort: sql, s3Port: s3}
	if b.AnyLogin {
		if own, err := networkOf("self"); err != nil || len(b.inside.Outside) == 0 || slices.Contains(b.inside.Outside, own) {
			return errors.Join(err, errors.New("--any-login needs a network namespace of the sandbox's own, or anyone on the machine could use the branch"))
		}
		ports[sqlPort], ports[postgresPort] = b.admit, b.admit
	}
	// Of two bridges that start at once, one stops here.
	sign, err := net.Listen("unix", b.sign())
	if err != nil {
		return fmt.Errorf("%w; a sandbox has one bridge", err)
	}
	for port, handle := range ports {
		if err := listenOnLoopback(ctx, port, handle); err != nil {
			return errors.Join(fmt.Errorf("%w; a sandbox needs a network namespace of its own, and one bridge", err), sign.Close())
		}
	}
	serve(ctx, sign, func(conn net.Conn) { _, _ = conn.Write([]byte{0}) })
	return nil
}

// sign is an abstract socket, which only this network has. It answers once the ports do.
func (b *Bridge) sign() string { return "@tine-bridge-" + b.inside.Credentials.User }

// IsOpen reports whether some process is the branch's bridge in this network. It waits for one that is starting.
func (b *Bridge) IsOpen() bool {
	conn, err := net.Dial("unix", b.sign())
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

// listenOnLoopback takes IPv6's address too, where there is one, since some clients try only that for "localhost".
func listenOnLoopback(ctx context.Context, port string, handle func(net.Conn)) error {
	for _, host := range []string{"127.0.0.1", "::1"} {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err == nil {
			serve(ctx, listener, handle)
		} else if host != "::1" || errors.Is(err, syscall.EADDRINUSE) {
			return err
		}
	}
	return nil
}

func serve(ctx context.Context, listener net.Listener, handle func(net.Conn)) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil { // descriptors may have run out
				retry.Sleep(ctx, 100*time.Millisecond)
				continue
			}
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
}

func (b *Bridge) dial(socket string) (*net.UnixConn, error) {
	return net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(b.Dir, socket)})
}

func (b *Bridge) admit(conn net.Conn) {
	u := usher.Usher{URL: b.inside.DatabaseURL(), Aliases: b.Databases, Dial: func() (*net.UnixConn, error) { return b.dial(sqlSocket) }}
	if door := u.Admit(conn); door != nil {
		join(conn, door)
	}
}

func (b *Bridge) passTo(socket string) func(net.Conn) {
	return func(conn net.Conn) {
		door, err := b.dial(socket)
		if err != nil {
			fmt.Fprintln(os.Stderr, "tine:", err)
			return
		}
		join(conn, door)
	}
}

// join passes bytes both ways, until the door's side ends.
func join(conn net.Conn, door *net.UnixConn) {
	defer door.Close()
	go func() {
		_, _ = io.Copy(door, conn)
		_ = door.CloseWrite()
	}()
	_, _ = io.Copy(conn, door)
}
