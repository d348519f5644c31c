package heir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/journal"
)

const (
	socket = 3
	// orphanSignal comes when one of the mount process's threads has ended, though another may never.
	// It must not kill an heir that has yet to catch signals.
	orphanSignal = unix.SIGWINCH
)

// Legacy is a descriptor that was kept, which is now the heir's to close.
type Legacy struct {
	FD   int
	Note []byte
}

// Await is the heir's side. It returns the estate once the process that started this one can do nothing more.
func Await() (map[Key]Legacy, error) {
	unix.CloseOnExec(socket)
	orphaned := make(chan os.Signal, 1)
	signal.Notify(orphaned, orphanSignal)
	if self := statusOf("/proc/self/stat"); self != nil {
		go hangUpIfStuck(orphaned, self[parentField])
	}
	estate := &bequest{kept: map[Key]Legacy{}}
	for message, control := make([]byte, 2*maxNote), make([]byte, unix.CmsgSpace(4)); ; {
		n, controlSize, _, _, err := unix.Recvmsg(socket, message, control, unix.MSG_CMSG_CLOEXEC)
		switch {
		case errors.Is(err, unix.EINTR) || errors.Is(err, unix.ECONNRESET): // what was sent can still be read
			continue
		case err != nil:
			return nil, fmt.Errorf("this command is started by the mount process: %w", err)
		case n == 0 && estate.standingBy:
			return nil, nil
		case n == 0:
			return estate.kept, nil
		}
		if err := estate.takeIn(message[:n], control[:controlSize]); err != nil {
			return nil, err
		}
	}
}

// bequest is what an heir has been sent.
type bequest struct {
	kept       map[Key]Legacy
	standingBy bool
}

func (b *bequest) takeIn(message, control []byte) error {
	var h head
	size, err := binary.Decode(message, binary.NativeEndian, &h)
	if err != nil {
		return err
	}
	note := append([]byte(nil), message[size:]...)
	switch h.Verb {
	case keep:
		fd, ok := DescriptorIn(control)
		if !ok {
			return errors.New("a descriptor did not arrive; check the limit on open files")
		}
		b.kept[h.Key] = Legacy{fd, note}
	case annotate:
		b.kept[h.Key] = Legacy{b.kept[h.Key].FD, note}
	case drop:
		_ = unix.Close(b.kept[h.Key].FD)
		delete(b.kept, h.Key)
	case standBy, stepUp:
		b.standingBy = h.Verb == standBy
	case confirm:
		_, err = unix.Write(socket, []byte{journal.Format})
	}
	return err
}

// DescriptorIn returns the one descriptor that came with a message.
func DescriptorIn(control []byte) (fd int, ok bool) {
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], true
		}
	}
	return 0, false
}

// hangUpIfStuck ends Await if the mount process has been killed, and is slow to close its socket: because it has much
// memory to free, or a thread that waits for a request to be answered. Such a thread never returns from the kernel.
func hangUpIfStuck(orphaned <-chan os.Signal, parent string) {
	awaitKill(orphaned, parent)
	_ = unix.Shutdown(socket, unix.SHUT_RD) // what was sent can still be read
}

// awaitKill returns once a process can do nothing more. If it was killed while the heir was starting, the signal has been lost.
func awaitKill(orphaned <-chan os.Signal, pid string) {
	const pause = 100 * time.Millisecond
	if !slices.ContainsFunc(threadsOf(pid), thread.isKilled) && canAct(pid) {
		<-orphaned
	}
	for alive := true; alive; alive = canAct(pid) {
		time.Sleep(pause)
	}
}

// The fields of a thread's status in /proc, after its name.
const stateField, parentField, flagsField, pendingField = 0, 1, 6, 28

func statusOf(path string) []string {
	status, err := os.ReadFile(path)
	if err != nil || len(status) == 0 {
		return nil
	}
	return strings.Fields(string(status[strings.LastIndexByte(string(status), ')')+1:]))
}

// thread is one's status.
type thread []string

func threadsOf(pid string) (threads []thread) {
	paths, _ := filepath.Glob("/proc/" + pid + "/task/*/stat") // the pattern is valid
	for _, path := range paths {
		if status := statusOf(path); status != nil {
			threads = append(threads, status)
		}
	}
	return threads
}

// isKilled is true until the thread takes the signal, which one that is stuck never does.
func (t thread) isKilled() bool {
	pending, _ := strconv.Atoi(t[pendingField])
	return pending&(1<<(unix.SIGKILL-1)) != 0
}

// canAct reports whether a process has a thread that is neither exiting, nor asleep and killed. Anybody may have sent orphanSignal, so that proves nothing.
func canAct(pid string) bool {
	return slices.ContainsFunc(threadsOf(pid), func(t thread) bool {
		const exiting = 4
		flags, _ := strconv.Atoi(t[flagsField])
		return flags&exiting == 0 && (t[stateField] == "R" || !t.isKilled())
	})
}

// Gone reports whether the mount process has closed its descriptors, after Await.
func Gone() bool {
	polled := []unix.PollFd{{Fd: socket}}
	_, _ = unix.Poll(polled, 0) // or the caller asks again
	return polled[0].Revents&unix.POLLHUP != 0
}
