// Package heir keeps copies of a mount process's descriptors in a second process, which carries on if the first dies.
//
// The heir is needed even where mounts cannot be taken over. A notice that waits in the kernel for a page or a directory cannot be
// interrupted. If the mount process is killed meanwhile, it never ends unless somebody answers the request that holds the notice up.
package heir

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/files/journal"
)

// Command is the argument that makes the tine program call Await.
const Command = "mount-heir"

// Key names a descriptor. The Item of a mount's device is zero, and so is the Slot of what is the whole process's.
type Key struct {
	Slot journal.Slot
	Item uint64
}

// A message is a head, and for keep and annotate a note.
type head struct {
	Verb uint8
	Key
}

const (
	keep = iota // the descriptor that comes with this
	annotate
	drop
	confirm // by replying with journal.Format, once all before this has been taken in
	standBy // and inherit nothing, until
	stepUp
)

const (
	maxNote = 64 << 10
	// patience is how long an heir may take no message, before it is replaced.
	patience = 2 * time.Second
	// startWait is how long a new program may take to start, while the mounts go on.
	startWait = 30 * time.Second
	// restartPause is the least time between the starts of two heirs.
	restartPause = 100 * time.Millisecond
	thisProgram  = "/proc/self/exe"
)

type asset struct {
	file syscall.Conn
	note []byte
}

// Estate is what a process leaves to its heir. The first Keep starts that, and another takes its place if it dies.
// Each method returns once the heir is sure to hear of it. Without an heir, mounts work all the same.
type Estate struct {
	mu     sync.Mutex
	assets map[Key]asset
	heir   *process // nil while there is none
}

// Keep gives the heir a copy of a descriptor, which must stay open until it is dropped.
func (e *Estate) Keep(key Key, file syscall.Conn, note []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.assets == nil {
		e.assets = map[Key]asset{}
		e.replace(restartPause)
	}
	e.assets[key] = asset{file, note}
	e.tell(head{keep, key}, e.assets[key])
}

// Annotate replaces the note of a descriptor, if that is kept.
func (e *Estate) Annotate(key Key, note []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if a, kept := e.assets[key]; kept && !bytes.Equal(a.note, note) {
		e.assets[key] = asset{a.file, note}
		e.tell(head{annotate, key}, asset{note: note})
	}
}

// Drop has the copy closed.
func (e *Estate) Drop(key Key) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, kept := e.assets[key]; kept {
		delete(e.assets, key)
		e.tell(head{drop, key}, asset{})
	}
}

// tell kills an heir that has missed a message, since it must not carry on from what it knows.
func (e *Estate) tell(h head, a asset) {
	if e.heir != nil && e.heir.send(h, a) != nil {
		e.heir.kill()
		e.heir = nil
	}
}

// replace starts an heir, and sees to it that another follows its end, after the pause.
func (e *Estate) replace(pause time.Duration) {
	heir, err := e.appoint()
	if err != nil {
		slog.Warn("this process has no heir, so its mounts would not outlive it", "error", err)
	}
	e.heir = heir
	go func() {
		if heir != nil {
			<-heir.Done()
			_ = heir.conn.Close()
			pause = restartPause
		}
		time.Sleep(pause)
		e.mu.Lock()
		defer e.mu.Unlock()
		e.replace(min(2*pause, time.Minute))
	}()
}

// appoint starts this program as an heir.
func (e *Estate) appoint() (*process, error) {
	heir, err := start(thisProgram)
	if err != nil {
		return nil, err
	}
	if err := e.endow(heir); err != nil {
		heir.kill()
		return nil, err
	}
	return heir, nil
}

// endow sends an heir everything. Devices come last, so that an heir which has one has all that goes with it.
func (e *Estate) endow(heir *process) error {
	for _, key := range slices.SortedFunc(maps.Keys(e.assets), func(a, b Key) int { return cmp.Compare(b.Item, a.Item) }) {
		if err := heir.send(head{keep, key}, e.assets[key]); err != nil {
			return err
		}
	}
	return nil
}

// PassTo makes another program the heir, and ends this process as a kill would. It returns only if that program cannot take over.
//
// Two heirs that both took over would serve each mount from two states. So the new one stands by until the old one is dead.
func (e *Estate) PassTo(program string) error {
	next, err := start(program)
	if err != nil {
		return err
	}
	defer next.kill()
	if err := cmp.Or(next.send(head{Verb: standBy}, asset{}), next.confirm(startWait)); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := cmp.Or(e.endow(next), next.confirm(patience)); err != nil {
		return err
	}
	fault.Point("mount.upgrade")
	if e.heir != nil {
		e.heir.kill()
	}
	if err := next.send(head{Verb: stepUp}, asset{}); err != nil {
		return err
	}
	_ = unix.Kill(unix.Getpid(), unix.SIGKILL) // which a process may always do
	select {}
}

// process is an heir, as the mount process sees it.
type process struct {
	*child.Process
	conn *net.UnixConn
}

func start(program string) (*process, error) {
	conn, cmd, err := child.Helper(Command)
	if err != nil {
		return nil, err
	}
	defer cmd.ExtraFiles[0].Close()
	cmd.Path = program
	started, err := child.Start(cmd, orphanSignal)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &process{started, conn}, nil
}

func (p *process) send(h head, a asset) error {
	message, err := binary.Append(nil, binary.NativeEndian, h)
	if err != nil {
		return err
	}
	message = append(message, a.note...)
	_ = p.conn.SetDeadline(time.Now().Add(patience))
	if a.file == nil {
		_, err = p.conn.Write(message)
		return err
	}
	raw, err := a.file.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { _, _, err = p.conn.WriteMsgUnix(message, unix.UnixRights(int(fd)), nil) })
	return cmp.Or(closed, err)
}

func (p *process) confirm(wait time.Duration) error {
	if err := p.send(head{Verb: confirm}, asset{}); err != nil {
		return err
	}
	format := make([]byte, 1)
	_ = p.conn.SetReadDeadline(time.Now().Add(wait))
	if _, err := p.conn.Read(format); err != nil {
		return err
	}
	if format[0] != journal.Format {
		return fmt.Errorf("it reads journals of format %d, not %d", format[0], journal.Format)
	}
	return nil
}

// kill closes the socket only afterwards, since the heir would take that for this process's death.
func (p *process) kill() {
	p.Stop(unix.SIGKILL, patience)
	_ = p.conn.Close()
}
