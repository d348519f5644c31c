package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/child"
)

// A notice that waits in the kernel for a page or a directory cannot be interrupted. If the mount process is killed meanwhile, nobody
// answers the request that holds it. Then the process never ends, and so never closes its devices, and all its mounts hang.
// So another process has a copy of each device that gets such notices, and fails its requests until the mount process has ended.

// HeirCommand is the argument that makes the tine program call Inherit.
const HeirCommand = "mount-heir"

// heir is that process. A message to it is a device's number, with the device if it is to keep one.
type heir struct {
	mu      sync.Mutex
	conn    *net.UnixConn
	process *child.Process
	broken  bool
	devices map[*queue]uint64
	lastID  uint64
}

// bequeath hands over a copy of a device, once. Without an heir a mount works all the same.
func (h *heir) bequeath(q *queue, fd int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.broken || h.devices[q] != 0 {
		return
	}
	if h.conn == nil {
		if err := h.start(); err != nil {
			h.giveUp(err)
			return
		}
	}
	h.lastID++
	h.devices[q] = h.lastID
	h.send(h.lastID, unix.UnixRights(fd))
}

// revoke has the copy closed, or the mount could not fail.
func (h *heir) revoke(q *queue) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if id := h.devices[q]; id != 0 {
		delete(h.devices, q)
		h.send(id, nil)
	}
}

func (h *heir) send(id uint64, rights []byte) {
	_ = h.conn.SetWriteDeadline(time.Now().Add(lateScout))
	if _, _, err := h.conn.WriteMsgUnix(binary.NativeEndian.AppendUint64(nil, id), rights, nil); err != nil {
		h.giveUp(errors.Join(err, h.conn.Close()))
		go h.process.Stop(unix.SIGKILL, 0)
	}
}

func (h *heir) giveUp(cause error) {
	slog.Warn("if this process is killed, its mounts may hang", "error", cause)
	h.broken, h.devices = true, nil
}

func (h *heir) start() error {
	conn, cmd, err := helper(HeirCommand)
	if err != nil {
		return err
	}
	defer cmd.ExtraFiles[0].Close()
	if h.process, err = child.Start(cmd, unix.SIGUSR1); err != nil {
		return errors.Join(err, conn.Close())
	}
	h.conn, h.devices = conn, map[*queue]uint64{}
	return nil
}

// helper readies this program to be run again, with the other end of a socket as its only extra file. The caller closes that.
func helper(command string) (*net.UnixConn, *exec.Cmd, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "socket"), os.NewFile(uintptr(pair[1]), "socket")
	defer ours.Close()
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{os.Args[0], command}, Dir: "/",
		ExtraFiles: []*os.File{theirs}, SysProcAttr: &unix.SysProcAttr{Setpgid: true},
	}
	return conn.(*net.UnixConn), cmd, nil
}

// Inherit keeps the devices of the mount process that started this one, until that has ended.
func Inherit() error {
	const conn, pause = 3, 20 * time.Millisecond
	orphaned := make(chan os.Signal, 1)
	signal.Notify(orphaned, unix.SIGUSR1)
	var mu sync.Mutex
	devices := map[uint64]int{}
	go func() {
		<-orphaned
		request := make([]byte, maxTransfer+headroom)
		for range time.Tick(pause) {
			mu.Lock()
			for _, fd := range devices {
				failRequests(fd, request)
			}
			mu.Unlock()
		}
	}()
	for message, control := make([]byte, 8), make([]byte, unix.CmsgSpace(4)); ; {
		n, controlSize, _, _, err := unix.Recvmsg(conn, message, control, 0)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return fmt.Errorf("this command is started by the mount process: %w", err)
		case n == 0:
			return nil
		}
		id := binary.NativeEndian.Uint64(message)
		mu.Lock()
		if fd, ok := deviceIn(control[:controlSize]); ok {
			devices[id] = fd
		} else if fd, ok := devices[id]; ok {
			_ = unix.Close(fd)
			delete(devices, id)
		}
		mu.Unlock()
	}
}

// failRequests fails those that are waiting and, from Linux 6.9 on, those that the mount process had begun. The device does not block.
func failRequests(fd int, request []byte) {
	const most = 1 << 12 // so that other devices get their turn
	_, _ = unix.Write(fd, notice(nil, fuse.NOTIFY_RESEND, 0))
	for range most {
		if _, err := unix.Read(fd, request); err != nil {
			return
		}
		reply := make([]byte, outHeaderSize)
		frame(at[fuse.InHeader](request), fuse.Status(unix.ENOTCONN), 0, reply)
		_, _ = unix.Write(fd, reply) // some take none
	}
}
