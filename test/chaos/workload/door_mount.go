package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	h "github.com/tinedb/tine/test/chaos/history"
)

// HandCommand is the argument with which this program must call Hand.
const HandCommand = "hand"

// mount is a `tine mount` process, or a share of the mount process, and another process that makes the
// system calls. The recorder cannot make them itself: each process that it started would inherit
// its open files, and flush them half written.
type mount struct {
	dir          string
	patience     time.Duration // with its ending
	server, hand *child.Process
	unmount      *exec.Cmd // if the shared mount process serves it
	orders       *json.Encoder
	replies      *json.Decoder
}

// order is one operation on its way to the hand and back.
type order struct {
	Area   string
	Op     h.Op
	Nested bool
	Rename bool
	Image  string        // see episode
	Hold   time.Duration // for which a file stays open before and after it is written
	Error  string
}

func (r *run) mount(b client.Branch, side int, local bool) (m *mount, err error) {
	m = &mount{patience: 10 * time.Second}
	if local { // killing it would lose what it has not sent
		m.patience = r.LongestPatience
	}
	if m.dir, err = os.MkdirTemp(r.Scratch, "mount-"); err != nil {
		return nil, err
	}
	defer func(m *mount) {
		if err != nil {
			m.close()
		}
	}(m)
	shared := r.SharedMounts && side == 0
	server := exec.Command(r.Tine, "mount", fmt.Sprint("--foreground=", !shared), "--json", fmt.Sprint("--local=", local), b.Name, m.dir)
	server.Env = append(client.WithoutAdmin(os.Environ()), b.Via(side).Env()...)
	server.Stderr = r.MountLog
	ready, stdout, err := os.Pipe() // StdoutPipe's would be closed, unread, as soon as the command ended
	if err != nil {
		return nil, err
	}
	defer ready.Close()
	server.Stdout = stdout
	m.server, err = r.StartMount(server, side)
	if err := errors.Join(err, stdout.Close()); err != nil {
		return nil, err
	}
	var mounted struct{ PID int }
	if err := json.NewDecoder(ready).Decode(&mounted); err != nil {
		return nil, fmt.Errorf("tine mount: %w", errors.Join(err, m.server.Wait()))
	}
	if shared {
		m.unmount = exec.Command(r.Tine, "unmount", m.dir)
		m.unmount.Stderr, m.unmount.SysProcAttr = r.MountLog, &syscall.SysProcAttr{Credential: server.SysProcAttr.Credential}
		r.FoundShared(mounted.PID)
	}
	hand := exec.Command("/proc/self/exe", HandCommand, m.dir)
	hand.SysProcAttr = &syscall.SysProcAttr{Credential: server.SysProcAttr.Credential}
	in, inErr := hand.StdinPipe()
	out, outErr := hand.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	m.orders, m.replies = json.NewEncoder(in), json.NewDecoder(out)
	m.hand, err = child.Start(hand, syscall.SIGKILL)
	return m, err
}

func (m *mount) close() {
	if m.unmount != nil {
		_ = m.unmount.Run() // what it has failed to send is missed by a later read
	}
	if m.server != nil {
		m.server.Stop(syscall.SIGTERM, m.patience)
	}
	if m.hand != nil {
		m.hand.Stop(syscall.SIGKILL, 0)
	}
	_ = syscall.Unmount(m.dir, syscall.MNT_DETACH) // if the server was killed
	_ = os.Remove(m.dir)
}

// viaMount has no deadline, as a system call has none.
func (s *session) viaMount(_ context.Context, op *h.Op) error {
	op.Door = h.Mount
	var reply order
	if err := s.mounted.orders.Encode(order{Area: s.area, Op: *op, Nested: s.nested, Image: s.image, Rename: s.rand.IntN(2) == 0, Hold: s.hold}); err != nil {
		return err
	}
	if err := s.mounted.replies.Decode(&reply); err != nil {
		return err
	}
	*op = reply.Op
	if reply.Error != "" {
		return errors.New(reply.Error)
	}
	return nil
}

// Hand carries out the orders on standard input in the mount at dir.
func Hand(dir string) error {
	for in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); ; {
		var o order
		if err := in.Decode(&o); err != nil {
			return err
		}
		if err := o.carryOut(dir); err != nil {
			o.Error = err.Error()
		}
		if err := out.Encode(o); err != nil {
			return err
		}
	}
}

func (o *order) carryOut(dir string) (err error) {
	op := &o.Op
	if op.Kind == h.Append || op.Kind == h.Tail {
		return useLedger(filepath.Join(dir, ledgerOf(o.Area)), op)
	}
	if o.Image != "" {
		return useImage(filepath.Join(dir, o.Image), o.Area, op)
	}
	c, v := first(op)
	name := filepath.Join(dir, fileOf(o.Area, c, o.Nested))
	if o.Nested && op.Kind == h.Write && v != h.Absent {
		if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
			op.Outcome = h.Failed
			return err
		}
	}
	switch {
	case len(op.Values) > 1:
		var entries []fs.DirEntry
		entries, err = os.ReadDir(filepath.Dir(name))
		for _, entry := range entries {
			listed(op, h.Files, entry.Name())
		}
	case op.Kind == h.Read:
		var data []byte
		if data, err = readOnce(name); err == nil {
			saw(op, o.Area, c, data)
		}
	case v == h.Absent:
		err = syscall.Unlink(name)
		if err == nil && o.Nested {
			prune(name, syscall.Rmdir)
		}
	case o.Rename:
		draft := filepath.Join(dir, o.Area, fmt.Sprint("draft", v))
		if err = overwrite(draft, contents(o.Area, c, v), 0); err != nil {
			op.Outcome = h.Failed
			return err
		}
		return syscall.Rename(draft, name)
	default:
		return overwrite(name, contents(o.Area, c, v), o.Hold)
	}
	if errors.Is(err, fs.ErrNotExist) {
		op.Kind = h.Read
		return nil
	}
	return err
}

// readOnce reads with one call, so that what it returns is of one instant.
func readOnce(name string) ([]byte, error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, 8192)
	n, err := f.Read(data)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

func overwrite(name string, data []byte, hold time.Duration) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	time.Sleep(hold)
	_, err = f.Write(data)
	time.Sleep(hold)
	return errors.Join(err, f.Close())
}
