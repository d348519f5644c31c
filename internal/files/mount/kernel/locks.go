package kernel

import (
	"fmt"
	"log/slog"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Lock is a record lock that the kernel has granted by itself.
type Lock struct {
	Process            uint32
	Inode, First, Last uint64
	Writes             bool
}

// LocksOn returns those in a file system that have an end, perhaps twice, if this process can see their owners.
// The kernel lists them in pieces, and skips one if an earlier one ends in between. So the list is read twice, and cut in other places.
func LocksOn(device uint64) (locks []Lock) {
	for line := range strings.Lines(listLocks(locksPiece) + listLocks(locksPiece/2)) {
		var l Lock
		var number, major, minor uint32
		var kind string
		_, err := fmt.Sscanf(line, "%d: POSIX ADVISORY %s %d %x:%x:%d %d %d", &number, &kind, &l.Process, &major, &minor, &l.Inode, &l.First, &l.Last)
		if err == nil && unix.Mkdev(major, minor) == device {
			l.Writes = kind == "WRITE"
			locks = append(locks, l)
		}
	}
	return locks
}

// locksPiece is less than a page, which is the most that the kernel lists at one instant.
const locksPiece = 3800

func listLocks(firstPiece int) string {
	file, err := os.Open("/proc/locks")
	if err != nil {
		slog.Error("cannot tell which files are locked", "error", err)
		return ""
	}
	defer file.Close()
	var listed strings.Builder
	piece := make([]byte, locksPiece)
	for size := firstPiece; err == nil; size = locksPiece {
		size, err = file.Read(piece[:size])
		listed.Write(piece[:size])
	}
	return listed.String()
}
