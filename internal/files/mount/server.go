package mount

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
)

const (
	// linger is how long the shared mount process stays with nothing to serve.
	linger = 5 * time.Second
	// maxReserve is how many descriptors are kept from mounts: for those that are
	// arriving, for connections to the cluster, and for files that have no name.
	maxReserve = 1024
)

// server is the shared mount process. A mount takes one of its descriptors, and a second while it arrives.
type server struct {
	*Host
	listener *net.UnixListener
	limit    int64         // on descriptors
	capacity int64         // in mounts
	arriving chan struct{} // bounds them
	serving  atomic.Int64
	spare    *os.File // given up to tell a caller that there is no other
	lodgings lodgings
}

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

	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	s := &server{Host: h, listener: listener, limit: int64(files.Cur)}
	reserve := min(s.limit/2, maxReserve)
	s.capacity, s.arriving = s.limit-reserve, make(chan struct{}, max(reserve/4, 1))
	if s.spare, err = os.Open(os.DevNull); err != nil {
		return err
	}
	s.lodgings.all, s.lodgings.local = map[*lodging]bool{}, map[api.Credentials]*lodging{}
	go s.lodgings.watch(ctx)
	s.run(ctx)
	return nil
}

func (s *server) run(ctx context.Context) {
	var mounts sync.WaitGroup
	for {
		s.arriving <- struct{}{}
		idle := s.serving.Load() == 0
		_ = s.listener.SetDeadline(time.Now().Add(linger))
		conn, err := s.listener.AcceptUnix()
		if err == nil {
			full := s.serving.Add(1) > s.capacity
			mounts.Go(func() {
				defer s.serving.Add(-1)
				_ = mishap.Run(func() { s.serveHanded(ctx, conn, full) }) // its deferred calls have ended the mount
			})
			continue
		}
		<-s.arriving
		switch {
		case ctx.Err() != nil || idle && errors.Is(err, os.ErrDeadlineExceeded):
			_ = s.listener.Close()
			mounts.Wait()
			return
		case errors.Is(err, unix.EMFILE):
			s.turnAway(ctx)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			slog.Error("cannot accept a mount", "error", err)
			retry.Sleep(ctx, time.Second)
		}
	}
}

// turnAway refuses the next caller when open files have used up the reserve as well.
func (s *server) turnAway(ctx context.Context) {
	const moment = 50 * time.Millisecond
	_ = s.spare.Close()
	_ = s.listener.SetDeadline(time.Now().Add(moment))
	if conn, err := s.listener.AcceptUnix(); err == nil {
		s.refuse(conn)
		_ = conn.Close()
	} else {
		retry.Sleep(ctx, moment)
	}
	s.spare, _ = os.Open(os.DevNull) // or the next turn tries again
}

func (s *server) refuse(conn *net.UnixConn) {
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = conn.Read(make([]byte, 1)) // an unread request would reset the connection
	respond(conn, reply{}, s.atLimit())
}

func (s *server) atLimit() error {
	return fmt.Errorf("the mount process is at its limit of %d open files; unmount some branches, or raise the hard limit ('ulimit -Hn') before the first mount", s.limit)
}

func respond(conn *net.UnixConn, answer reply, err error) {
	answer.PID = os.Getpid()
	if err != nil {
		answer.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(answer) // a caller that has gone unmounts
}

func (s *server) serveHanded(ctx context.Context, conn *net.UnixConn, full bool) {
	l := &lodging{}
	defer s.lodgings.remove(l)
	m := s.receive(ctx, conn, l, full)
	if m == nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = mishap.Run(m.Abandon) })()
	if err := m.Serve(ctx); err != nil {
		slog.Error("a mount ended badly", "branch", l.Branch, "error", err)
	}
}

// receive answers a caller, and returns its mount if that is now to be served, as l.
func (s *server) receive(ctx context.Context, conn *net.UnixConn, l *lodging, full bool) (m served) {
	defer func() {
		_ = conn.Close()
		<-s.arriving
	}()
	pid, err := checkPeer(conn)
	if err != nil {
		return nil
	}
	r, fd, err := readMessage(conn)
	var answer reply
	l.handed = r.handed
	switch {
	case err != nil:
	case r.Verb == partVerb:
		answer.Stays = s.lodgings.part(&r.handed, pid)
	case r.Verb == joinVerb:
		if joined := s.lodgings.join(ctx, l, pid, fd != noDevice); joined != nil {
			answer.Joined = &joined.handed
		}
	}
	switch {
	case fd == noDevice:
	case err != nil || answer.Joined != nil:
		_ = unix.Close(fd)
	case full:
		err = errors.Join(s.atLimit(), unix.Close(fd))
	default:
		m, err = s.open(ctx, &l.handed, fd)
	}
	if m != nil {
		s.lodgings.add(l, m, pid)
	}
	respond(conn, answer, err)
	return m
}

func readMessage(conn *net.UnixConn) (r message, fd int, _ error) {
	packet := make([]byte, maxMessage)
	_ = conn.SetReadDeadline(time.Now().Add(answerWait))
	n, fd, err := receiveDevice(conn, packet)
	if err != nil {
		return r, noDevice, err
	}
	err = json.Unmarshal(packet[:n], &r)
	return r, fd, err
}
