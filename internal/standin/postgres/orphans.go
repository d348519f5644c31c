package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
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

// hasOrphans reads the lock file, whose first line is the server's process, and whose seventh has the key and id of its memory.
func (h *home) hasOrphans() bool {
	stored, _ := os.ReadFile(h.path("data", "postmaster.pid"))
	lines := strings.Split(string(stored), "\n")
	if len(lines) < 7 {
		return false
	}
	var pid, id int
	var key uint64
	if _, err := fmt.Sscan(lines[0]+" "+lines[6], &pid, &key, &id); err != nil || !errors.Is(unix.Kill(pid, 0), unix.ESRCH) {
		return false
	}
	var memory unix.SysvShmDesc
	_, err := unix.SysvShmCtl(id, unix.IPC_STAT, &memory)
	return err == nil && uint32(memory.Perm.Key) == uint32(key) && memory.Nattch > 0
}
