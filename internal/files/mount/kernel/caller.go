package kernel

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CallOf returns the number of the system call in which a thread is asleep, or -1. It reports whether /proc lets this process know.
func CallOf(thread uint32) (number int, known bool) {
	call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
	digits, _, _ := bytes.Cut(call, []byte(" "))
	if number, err := strconv.Atoi(string(digits)); err == nil {
		return number, true
	}
	return -1, err == nil
}

// HasThread reports whether /proc shows a thread as a process's.
func HasThread(process, thread uint32) bool {
	_, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", process, thread))
	return err == nil
}

// InFault reports whether /proc shows a thread to be waiting for a page of a mapping. One that has just sent a request is given time to fall asleep.
func InFault(thread uint32) bool {
	for until := time.Now().Add(time.Second); ; time.Sleep(50 * time.Microsecond) {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread)) // it is empty if this process may not know
		if !bytes.HasPrefix(call, []byte("running")) || time.Now().After(until) {
			return bytes.HasPrefix(call, []byte("-1 "))
		}
	}
}

// GitStart returns when a thread of git's started, in clock ticks since boot. It returns zero for any other, or if /proc does not let this process know.
func GitStart(thread uint32) uint64 {
	if process, err := procfs.NewProc(int(thread)); err == nil {
		if stat, err := process.Stat(); err == nil && stat.Comm == "git" {
			return stat.Starttime
		}
	}
	return 0
}

// sizeless are calls that may wait for a dirty page, and ask for no file's size. A fault counts as -1.
var sizeless = []int{
	-1, unix.SYS_MSYNC, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC, unix.SYS_SYNCFS, unix.SYS_SYNC_FILE_RANGE, unix.SYS_FADVISE64,
	unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MMAP, unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
	unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_FALLOCATE, unix.SYS_CLONE, unix.SYS_CLONE3,
}

// DropsPages reports whether a thread is still acting on a file's new size, and whether /proc lets this process know. The caller has
// one of the file's dirty pages unanswered. Such a thread soon sleeps on that, cannot be interrupted, and is not woken.
func DropsPages(thread uint32) (dropping, known bool) {
	const looks, pause, soon = 10, time.Millisecond, 100 * time.Millisecond
	if thread == 0 {
		return false, false
	}
	first, _ := timeRun(thread)
	for asleep, last := 0, first; asleep < looks; time.Sleep(pause) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
		ran, counted := timeRun(thread)
		running := bytes.Contains(status, []byte("\nState:\tR"))
		switch {
		case len(status) == 0 || running && !counted:
			return false, unix.Kill(int(thread), 0) == unix.ESRCH
		case ran-first > soon || !running && !bytes.Contains(status, []byte("\nState:\tD")):
			return false, true
		case running || ran != last:
			asleep = 0
		}
		asleep, last = asleep+1, ran
	}
	call := make(chan func() (bool, bool), 1)
	go func() {
		number, known := CallOf(thread)
		call <- func() (bool, bool) { return !slices.Contains(sizeless, number), known }
	}()
	select {
	case verdict := <-call:
		return verdict()
	case <-time.After(5 * time.Second): // /proc waits for an exec, which may be waiting for the page
		return false, false
	}
}

// timeRun returns how long a thread has had a processor.
func timeRun(thread uint32) (ran time.Duration, counted bool) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", thread))
	_, err := fmt.Sscan(string(stat), &ran)
	return ran, err == nil && ran > 0
}
