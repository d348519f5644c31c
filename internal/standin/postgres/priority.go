package postgres

import (
	"os"

	"golang.org/x/sys/unix"
)

// withholdPriority takes from a server, before it has forked, whatever priority this process was given over its own parent.
// That is for the keeper: among a hundred busy backends of the same rank it would miss its renewals.
func withholdPriority(server int) {
	// The kernel reports 20 less the nice value. It lets anyone lower the priority of a child.
	own, ownErr := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	usual, usualErr := unix.Getpriority(unix.PRIO_PROCESS, os.Getppid())
	if ownErr == nil && usualErr == nil && own > usual {
		_ = unix.Setpriority(unix.PRIO_PROCESS, server, 20-usual) // a server that keeps it works too
	}
}
