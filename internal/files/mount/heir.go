package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/scout"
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
	devices map[*kernel.Queue]uint64
	lastID  uint64
}

// Bequeath hands over a copy of a device, once. Without an heir a mount works all the same.
func (h *heir) Bequeath(q *kernel.Queue, fd int) {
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

// Revoke has the copy closed, or the mount could not fail.
func (h *heir) Revoke(q *kernel.Queue) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if id := h.devices[q]; id != 0 {
		delete(h.devices, q)
		h.send(id, nil)
	}
}

func (h *heir) send(id uint64, rights []byte) {
	_ = h.conn.SetWriteDeadline(time.Now().Add(scout.Late))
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
	conn, cmd, err := child.Helper(HeirCommand)
	if err != nil {
		return err
	}
	defer cmd.ExtraFiles[0].Close()
	if h.process, err = child.Start(cmd, unix.SIGUSR1); err != nil {
		return errors.Join(err, conn.Close())
	}
	h.conn, h.devices = conn, map[*kernel.Queue]uint64{}
	return nil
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
		for range time.Tick(pause) {
			mu.Lock()
			for _, fd := range devices {
				kernel.FailRequests(fd)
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
