// Package sandbox puts all of one branch in a directory, for a program that has no network, no device and no privileges:
//
//	tree/           the files, mounted
//	.s.PGSQL.7402   the SQL door, under the name that PostgreSQL's clients look for
//	s3.sock         the S3 door
//	env             the branch's variables, for a shell that sees the directory at /run/tine
//	branch.json     the same, for Bridge
//
// It holds the branch's credentials and no others.
package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/net/netutil"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/shell"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/files/mount"
)

// Home is where a sandbox is expected to see the directory.
const Home = "/run/tine"

// TreeName is the mount point in the directory.
const TreeName = "tree"

const (
	sqlPort, s3Port     = "7402", "7403"
	sqlSocket, s3Socket = ".s.PGSQL." + sqlPort, "s3.sock"
	envName, branchName = "env", "branch.json"

	// maxConnections bounds each socket's, so that one sandbox cannot use up the descriptors of a process that serves many.
	maxConnections = 1024
)

// Config says what to put where.
type Config struct {
	Branch  client.Branch
	Dir     string      // empty or new
	Owner   *mount.User // the sandbox's user; nil for the caller
	Shared  bool        // a mount that does not own the branch, and acknowledges at close
	Program string      // the tine program, which serves mounts
	Relay   *relay.Relay
}

// Sandbox is such a directory. If its process dies, the mount sends its changes and ends.
type Sandbox struct {
	Config
	Env []string // the branch's variables, as they hold inside

	mounted *mount.Mounted
	made    []string // names in Dir
	hangUp  context.CancelFunc
}

// Open fills the directory, and returns once all of it can be used.
func Open(ctx context.Context, config Config) (_ *Sandbox, err error) {
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(config.Dir); err != nil || len(entries) > 0 {
		return nil, errors.Join(err, fmt.Errorf("%s is not empty; give an empty or new directory", config.Dir))
	}
	serving, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	s := &Sandbox{Config: config, hangUp: hangUp}
	if err := s.mount(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if err := errors.Join(s.openDoors(serving), s.describe()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Sandbox) mount(ctx context.Context) (err error) {
	if err := os.Mkdir(s.path(TreeName), 0o755); err != nil { // of two that began at once, one stops here
		return err
	}
	s.made = append(s.made, TreeName)
	s.mounted, err = mount.Mount(ctx, s.Program, client.WithoutAdmin(os.Environ()), mount.Request{
		Branch: s.Branch.Name, Credentials: s.Branch.Credentials, Doors: s.Branch.Doors,
		Dir: s.path(TreeName), Owner: s.Owner, Local: !s.Shared, Temporary: true,
	})
	return err
}

func (s *Sandbox) path(name string) string { return filepath.Join(s.Dir, name) }

// openDoors serves the sockets until ctx ends.
func (s *Sandbox) openDoors(ctx context.Context) error {
	sql, s3, err := relay.RoutesTo(s.Branch.Doors)
	if err != nil {
		return err
	}
	for name, route := range map[string]relay.Route{sqlSocket: sql, s3Socket: s3} {
		listener, err := listenIn(s.Dir, name)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		if err := errors.Join(s.handOver(name), s.Relay.Attach(ctx, netutil.LimitListener(listener, maxConnections), route)); err != nil {
			return err
		}
	}
	return nil
}

// listenIn binds by way of the directory's descriptor, since a socket's address holds only 107 bytes, and a kubelet's paths are longer.
func listenIn(dir, name string) (net.Listener, error) {
	opened, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: fmt.Sprintf("/proc/self/fd/%d/%s", opened.Fd(), name)})
	if err != nil {
		return nil, fmt.Errorf("making %s in %s: %w", name, dir, err)
	}
	listener.SetUnlinkOnClose(false) // that path will mean something else
	return listener, nil
}

// handOver makes a new file the sandbox's user's alone.
func (s *Sandbox) handOver(name string) error {
	s.made = append(s.made, name)
	if err := os.Chmod(s.path(name), 0o600); err != nil || s.Owner == nil {
		return err
	}
	return os.Lchown(s.path(name), int(s.Owner.UID), int(s.Owner.GID))
}

// describe writes the branch as it is reached from inside.
func (s *Sandbox) describe() error {
	inside := s.Branch
	inside.Doors.SQL, inside.Doors.S3 = []string{"127.0.0.1:" + sqlPort}, []string{"127.0.0.1:" + s3Port}
	inside.Doors.File, inside.Doors.TLS = nil, false
	described := description{Branch: inside}
	for _, process := range []string{"self", "1"} { // in a pod that sees the machine's processes, those differ
		if network, err := networkOf(process); err == nil {
			described.Outside = append(described.Outside, network)
		}
	}
	encoded, err := json.Marshal(described)
	if err != nil {
		return err
	}
	if s.Env, err = bySocket(inside); err != nil {
		return err
	}
	for name, contents := range map[string][]byte{branchName: encoded, envName: []byte(shell.Exports(s.Env))} {
		if err := errors.Join(os.WriteFile(s.path(name), contents, 0o600), s.handOver(name)); err != nil {
			return err
		}
	}
	return nil
}

// bySocket returns the branch's variables, with PostgreSQL's clients pointed at the socket, so that they need no bridge.
func bySocket(b client.Branch) ([]string, error) {
	environ := b.Env()
	for i, entry := range environ {
		switch name, value, _ := strings.Cut(entry, "="); name {
		case "PGHOST":
			environ[i] = name + "=" + Home
		case "DATABASE_URL":
			u, err := url.Parse(value)
			if err != nil {
				return nil, err
			}
			u.Host, u.RawQuery = "", u.RawQuery+"&host="+Home+"&port="+sqlPort
			environ[i] = name + "=" + u.String()
		}
	}
	return environ, nil
}

// Close cuts the doors' connections, acknowledges the tree's changes, and empties the directory. It fails if a write was dropped.
func (s *Sandbox) Close() (err error) {
	s.hangUp()
	if s.mounted != nil {
		err = mount.Unmount(s.mounted.Dir)
	}
	for _, name := range s.made {
		if left := os.Remove(s.path(name)); !errors.Is(left, os.ErrNotExist) {
			err = errors.Join(err, left)
		}
	}
	return err
}
