package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// orphanWait is ample for a checkpoint. After it, the server itself says what is in its way.
const orphanWait = 2 * time.Minute

// outwaitOrphans waits for the processes of a server that was killed, since no other can start while they have its shared memory.
// The checkpointer finishes its checkpoint first, which under load takes seconds.
func (h *home) outwaitOrphans(ctx context.Context) {
	for began := time.Now(); h.hasOrphans() && time.Since(began) < orphanWait && pause(ctx, glance); {
	}
}

func (h *home) hasOrphans() bool {
	pid, attached := h.readLock()
	return attached && errors.Is(unix.Kill(pid, 0), unix.ESRCH)
}

func (h *home) lockFile() string { return h.path("data", "postmaster.pid") }

// readLock returns the last server's process, or zero, and whether any process has its memory.
// The first is on the lock file's first line, and the key and id of the memory are on its seventh.
func (h *home) readLock() (pid int, attached bool) {
	stored, _ := os.ReadFile(h.lockFile())
	lines := strings.Split(string(stored), "\n")
	pid, _ = strconv.Atoi(lines[0])
	if len(lines) < 7 {
		return pid, false
	}
	var id int
	var key uint64
	if _, err := fmt.Sscan(lines[6], &key, &id); err != nil {
		return pid, false
	}
	var memory unix.SysvShmDesc
	_, err := unix.SysvShmCtl(id, unix.IPC_STAT, &memory)
	return pid, err == nil && uint32(memory.Perm.Key) == uint32(key) && memory.Nattch > 0
}

// dropStaleLock removes the lock file of a server that was killed, if its id has since been given to another process.
// PostgreSQL would take that for the server, and refuse to start. A real one works in its data directory.
func (h *home) dropStaleLock() {
	pid, attached := h.readLock()
	theirs, unknown := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	ours, err := os.Stat(h.path("data"))
	if !attached && unknown == nil && err == nil && !os.SameFile(theirs, ours) {
		_ = os.Remove(h.lockFile()) // or the server says that it is in its way
	}
}
