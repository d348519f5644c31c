package leftover

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

var errWatched = errors.New("a process still watches part of it")

// checkUnwatched fails if a process has an inotify or fanotify watch on a file system.
// A watch holds an inode and no mount, so the kernel does not show it otherwise, and it would report the names of the next user's files.
func checkUnwatched(pid int, device uint64) error {
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return err
	}
	defer dir.Close()
	descriptors, err := dir.Readdirnames(-1)
	for _, fd := range descriptors {
		var info []byte
		notifies, err := isNotifier(int(dir.Fd()), fd)
		if notifies {
			info, err = os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%s", pid, fd))
		}
		if err != nil && !isGone(err) {
			return err
		} else if notifies && bytes.Contains(info, fmt.Appendf(nil, " sdev:%x ", unix.Major(device)<<20|unix.Minor(device))) { // as the kernel numbers devices
			return errWatched
		}
	}
	return err
}

// isNotifier reports whether a descriptor in a process's directory of them is inotify's or fanotify's.
func isNotifier(dir int, fd string) (bool, error) {
	var link [32]byte
	n, err := unix.Readlinkat(dir, fd, link[:])
	if errors.Is(err, unix.EACCES) { // which the kernel also says, once, of a process that has just ended
		n, err = unix.Readlinkat(dir, fd, link[:])
	}
	if errors.Is(err, unix.ENAMETOOLONG) { // so it is a file's
		return false, nil
	} else if err != nil {
		return false, err
	}
	kind := string(link[:n])
	return kind == "anon_inode:inotify" || kind == "anon_inode:[fanotify]", nil
}
