package mount

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/daemon"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// ServerCommand is the argument that makes the tine program call ServeShared.
const ServerCommand = "mount-server"

const (
	socketType = "unixpacket"
	maxMessage = 64 << 10
	maxPause   = 200 * time.Millisecond
	maxStarts  = 20 // of a mount process that keeps dying
	// maxProcesses is how many may serve one user's mounts of a cluster. The next starts when all before it are out of descriptors.
	maxProcesses = 16
	// answerWait outlasts the minute for which the mount process tries to reach the cluster.
	answerWait = 90 * time.Second
)

// Mounted is a branch that the shared mount process serves.
type Mounted struct {
	Dir string `json:"dir"`
	PID int    `json:"pid"` // of the mount process
}

// handed is a request whose mount has been made.
type handed struct {
	Request
	Device uint64 // the number of its file system
	Key    uint64 // random, so that a process which has taken the mount over knows it when it is handed over again
}

// message is all that a caller says to the mount process.
type message struct {
	handed
	Verb verb
}

type verb int

const (
	mountVerb  verb = iota // serve the device that comes with this
	joinVerb               // let me use the branch's local mount; if it has none, as mountVerb if a device comes with this
	partVerb               // I have finished with this mount
	expectVerb             // I am about to make this directory; remove it if I die
)

const noDevice = -1

type reply struct {
	PID    int
	Error  string
	Joined *handed // the mount to use in place of the caller's own
	Stays  bool    // after partVerb
	Full   bool    // the Error is that this process has no room
}

// Mount mounts a branch, and hands it to the process that serves all of this
// user's mounts of the cluster. If none is running it starts one from program,
// the tine binary, with env. The caller makes the mount itself, so it appears in
// the caller's mount namespace and the process needs no rights.
func Mount(ctx context.Context, program string, env []string, r Request) (*Mounted, error) {
	m := message{handed{Request: r, Key: filewire.NewSecret()}, mountVerb}
	all, err := processesOf(program, env, r)
	if err != nil {
		return nil, err
	}
	answer, _, err := all.handOver(ctx, &m)
	if err != nil {
		return nil, err
	}
	return &Mounted{Dir: m.Dir, PID: answer.PID}, nil
}

// processes is how a caller finds the mount processes, or starts one.
type processes struct {
	program string
	env     []string
	name    string // of their sockets
}

func (all *processes) socket(i int) *net.UnixAddr {
	return &net.UnixAddr{Net: socketType, Name: fmt.Sprint(all.name, "-", i)}
}

// handOver makes a message's mount, completes the message, and sends both to the first process that has room. It returns that one's socket.
func (all *processes) handOver(ctx context.Context, r *message) (*reply, *net.UnixAddr, error) {
	fd, err := r.attach()
	if err != nil {
		return nil, nil, err
	}
	defer unix.Close(fd)
	r.Device = kernel.DeviceAt(unix.AT_FDCWD, r.Dir)
	fault.Point("mount.attached")
	for i := 0; ; i++ {
		answer, err := all.call(ctx, i, *r, fd)
		if err == nil {
			return answer, all.socket(i), nil
		}
		if answer == nil || !answer.Full || i == maxProcesses-1 {
			return nil, nil, errors.Join(err, detach(r.Dir))
		}
	}
}

// call is exchange with a process that it starts if need be.
func (all *processes) call(ctx context.Context, i int, r message, fd int) (*reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	unanswered := time.AfterFunc(answerWait, func() { cancel(errors.New("the mount process did not answer")) })
	defer unanswered.Stop()
	for pause, starts := time.Millisecond, 0; ; pause = min(pause+pause/4, maxPause) {
		answer, err := exchange(ctx, all.socket(i), r, fd)
		if errors.Is(err, unix.ECONNREFUSED) && starts < maxStarts {
			starts++
			unanswered.Stop() // a child first closes its copies of the caller's files, which waits for any other mount that they are on
			if err = daemon.Start(all.socket(i), all.env, all.program, ServerCommand); err == nil || errors.Is(err, unix.EADDRINUSE) {
				err = unix.EAGAIN
			}
			unanswered.Reset(answerWait)
		}
		if err == nil {
			return answer, nil
		}
		if !passing(err) || !retry.Sleep(ctx, pause) {
			return answer, fmt.Errorf("mounting %s: %w", r.Branch, cmp.Or(context.Cause(ctx), err))
		}
	}
}

// Close unmounts the branch.
func (m *Mounted) Close() error { return detach(m.Dir) }

// processesOf names abstract sockets, which leave nothing behind. A process is killed with the
// PID namespace or the control group of whoever started it, so only those who would be killed as well may share it.
// A program that has been replaced keeps its socket, and takes the mounts over: see upgrade.go.
func processesOf(program string, env []string, r Request) (*processes, error) {
	program, err := filepath.Abs(program)
	if err != nil {
		return nil, err
	}
	if file := os.Getenv("SSL_CERT_FILE"); file != "" { // the process starts in another directory
		if file, err = filepath.Abs(file); err != nil {
			return nil, err
		}
		env = append(slices.Clip(env), "SSL_CERT_FILE="+file)
	}
	var authority []byte // which a process reads once
	if r.Doors.TLS {
		authority, _ = os.ReadFile(os.Getenv("SSL_CERT_FILE")) // it need not be set
	}
	sandbox := daemon.Sandbox()
	if daemon.Rationed() {
		sandbox += fmt.Sprint(" for ", os.Getpid())
	}
	sum := sha256.Sum256(fmt.Append(authority, program, journal.Format, r.Doors.Cluster, r.Doors.TLS, sandbox))
	return &processes{program, env, fmt.Sprintf("@tine-mount-%d-%x", os.Geteuid(), sum[:8])}, nil
}

func exchange(ctx context.Context, addr *net.UnixAddr, r message, fd int) (*reply, error) {
	conn, err := net.DialUnix(socketType, nil, addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := checkPeer(conn); err != nil {
		return nil, err
	}
	packet, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	var rights []byte
	if fd != noDevice {
		rights = unix.UnixRights(fd)
	}
	if _, _, err := conn.WriteMsgUnix(packet, rights, nil); err != nil {
		return nil, err
	}
	packet = make([]byte, maxMessage)
	n, err := conn.Read(packet)
	if err != nil {
		return nil, err
	}
	var answer reply
	if err := json.Unmarshal(packet[:n], &answer); err != nil {
		return nil, err
	}
	if answer.Error != "" {
		return &answer, errors.New(answer.Error)
	}
	return &answer, nil
}

func checkPeer(conn *net.UnixConn) (pid int, err error) {
	return daemon.CheckPeer(conn, "use 'tine mount --foreground'")
}

// passing reports whether an exchange failed because the process is starting, swamped, leaving for want of work, or being succeeded.
func passing(err error) bool {
	return errors.Is(err, unix.EAGAIN) || errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE)
}
