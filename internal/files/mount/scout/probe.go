package scout

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/fault"
)

// IdleAttribute is one that no file has. To remove it takes the file's lock.
const IdleAttribute = "system.tine.idle"

// lockFile returns once it has had a file locked. The call fails either way.
func lockFile(file int) { _ = unix.Removexattr(fmt.Sprint("/proc/self/fd/", file), IdleAttribute) }

// learnSize is a scout's part. The kernel ignores an answer that a notice or a write has overtaken, so it checks what that has kept.
// It reports false if every answer was ignored, as they are throughout a write that lengthens the file.
func learnSize(file int) bool {
	fault.Point("mount.size")
	const tries = 1000
	for range tries {
		var told, kept unix.Statx_t
		if unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &told) != nil ||
			unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &kept) != nil || kept.Size >= told.Size {
			return true
		}
	}
	return false
}
