package heir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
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
	estate := map[Key]Legacy{}
	for message, control := make([]byte, 2*maxNote), make([]byte, unix.CmsgSpace(4)); ; {
		n, controlSize, _, _, err := unix.Recvmsg(socket, message, control, unix.MSG_CMSG_CLOEXEC)
		switch {
		case errors.Is(err, unix.EINTR) || errors.Is(err, unix.ECONNRESET): // what was sent can still be read
			continue
		case err != nil:
			return nil, fmt.Errorf("this command is started by the mount process: %w", err)
		case n == 0:
			return estate, nil
		}
		if err := takeIn(estate, message[:n], control[:controlSize]); err != nil {
			return nil, err
		}
	}
}

func takeIn(estate map[Key]Legacy, message, control []byte) error {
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
		estate[h.Key] = Legacy{fd, note}
	case annotate:
		estate[h.Key] = Legacy{estate[h.Key].FD, note}
	case drop:
		_ = unix.Close(estate[h.Key].FD)
		delete(estate, h.Key)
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
	const pause = 100 * time.Millisecond
	<-orphaned
	for running := true; running; running = anyRuns(parent) {
		time.Sleep(pause)
	}
	_ = unix.Shutdown(socket, unix.SHUT_RD) // what was sent can still be read
}

// The fields of a thread's status in /proc, after its name.
const stateField, parentField, flagsField = 0, 1, 6

func statusOf(path string) []string {
	status, err := os.ReadFile(path)
	if err != nil || len(status) == 0 {
		return nil
	}
	return strings.Fields(string(status[strings.LastIndexByte(string(status), ')')+1:]))
}

// anyRuns reports whether a killed process has a thread that is neither asleep nor exiting.
func anyRuns(pid string) bool {
	const exiting = 4
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*/stat") // the pattern is valid
	for _, path := range threads {
		if status := statusOf(path); status != nil && status[stateField] == "R" {
			if flags, _ := strconv.Atoi(status[flagsField]); flags&exiting == 0 {
				return true
			}
		}
	}
	return false
}

// Gone reports whether the mount process has closed its descriptors, after Await.
func Gone() bool {
	polled := []unix.PollFd{{Fd: socket}}
	_, _ = unix.Poll(polled, 0) // or the caller asks again
	return polled[0].Revents&unix.POLLHUP != 0
}
