package scout

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// The kernel grants a local mount's locks by itself. To whoever has a file open it tells of any that is in the way, from whichever PID namespace.

func databaseLock(kind int16) *unix.Flock_t {
	bytes := sqlite.DatabaseLocks
	return &unix.Flock_t{Type: kind, Start: int64(bytes.First), Len: int64(bytes.Last - bytes.First + 1)}
}

// isLocked reports whether another has a write lock of SQLite's on a database or, with orRead, any. It fails if it cannot tell.
func isLocked(database int, orRead bool) (bool, error) {
	lock := databaseLock(unix.F_RDLCK)
	if orRead {
		lock.Type = unix.F_WRLCK
	}
	err := unix.FcntlFlock(uintptr(database), unix.F_OFD_GETLK, lock)
	return err == nil && lock.Type != unix.F_UNLCK, err
}

// watchDatabase runs the errand Quiet. It closes the database before its last report, so as not to keep the fence up itself.
func watchDatabase(database int, fence sqlite.Fence, report func(value uint64)) {
	var found uint64
	if database >= 0 {
		report(reachedFile)
		if awaitQuiet(database, fence, func() { report(reachedFile) }) {
			found = 1
		}
		_ = unix.Close(database)
	}
	report(found)
}

// awaitQuiet waits until a move has replaced a database, and then until that has no lock which holds its fence.
// In between it calls reached if there is any lock, and again once it has kept those that only read from ever writing. It reports false if it cannot tell.
func awaitQuiet(database int, fence sqlite.Fence, reached func()) bool {
	const moveWait, firstPause, longestPause = 10 * time.Second, 100 * time.Microsecond, 20 * time.Millisecond
	pause := firstPause
	rest := func() {
		time.Sleep(pause)
		pause = min(pause+pause/4, longestPause)
	}
	for until := time.Now().Add(moveWait); !errors.Is(unix.Fstat(database, new(unix.Stat_t)), unix.ESTALE); rest() {
		if time.Now().After(until) {
			return false
		}
	}
	if locked, err := isLocked(database, true); !locked {
		return err == nil
	}
	reached()
	pause = firstPause
	for pinned := false; ; rest() {
		if locked, err := isLocked(database, fence.Holds(false)); !locked {
			return err == nil
		}
		// Whatever a reader could do by name begins with a write lock.
		if !pinned && unix.FcntlFlock(uintptr(database), unix.F_OFD_SETLK, databaseLock(unix.F_RDLCK)) == nil {
			pinned = true
			reached()
		}
	}
}
