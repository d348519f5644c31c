//go:build faults

package fault

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	// The build tag "faults", and with it these variables, lets a test stop a process at a chosen step or plant a bug: the checker caught
	// skip-hold in 13 s with stalls, and missed it for 60 s without. They are off because they break the promises. Turn them on only in tests. See
	// journal/bugs-found.md.
	dir     = os.Getenv("TINE_FAULT_DIR")
	planted = strings.Split(os.Getenv("TINE_PLANTED_BUGS"), ",")
	slow    = strings.Split(os.Getenv("TINE_SLOW_PATHS"), ",")
)

// Point marks a step of a protocol. A test arms it by making a symbolic link
// $TINE_FAULT_DIR/name. The first process to get there removes the link and obeys
// its target: "kill", "pause" until SIGCONT, "abandon" the goroutine's work, "panic",
// "hold" while the file name.held exists, or a duration to stall for.
// "Bar" stays, and holds all who come until the test removes it. They remove name.held.
func Point(name string) {
	if dir == "" {
		return
	}
	link := filepath.Join(dir, name)
	action, err := os.Readlink(link)
	for ; action == "bar"; action, err = os.Readlink(link) {
		_ = os.Remove(link + ".held") // another may have come first
		time.Sleep(2 * time.Millisecond)
	}
	if err != nil || os.Remove(link) != nil {
		return
	}
	slog.Warn("fault point", "name", name, "action", action)
	switch stall, err := time.ParseDuration(action); {
	case err == nil:
		time.Sleep(stall)
	case action == "hold":
		for syscall.Access(link+".held", syscall.F_OK) == nil {
			time.Sleep(2 * time.Millisecond)
		}
	case action == "abandon":
		runtime.Goexit()
	case action == "panic":
		panic("fault point " + name)
	case action == "pause":
		runtime.LockOSThread() // the signal must stop this thread before any other
		defer runtime.UnlockOSThread()
		_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
	default:
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}

// Wait returns the length of a wait too long for tests: the duration in $TINE_WAIT_name, if there is one.
func Wait(name string, usual time.Duration) time.Duration {
	if given, err := time.ParseDuration(os.Getenv("TINE_WAIT_" + name)); err == nil {
		return given
	}
	return usual
}

// Planted reports whether $TINE_PLANTED_BUGS, a comma-separated list, names the bug.
func Planted(name string) bool { return slices.Contains(planted, name) }

// Slow reports whether $TINE_SLOW_PATHS, a comma-separated list, turns off a fast path: by its name, or by "all".
func Slow(name string) bool { return slices.Contains(slow, name) || slow[0] == "all" }

// Threshold returns the size from which a shortcut is taken: the lowest, if $TINE_LOW_THRESHOLDS is set.
func Threshold[N int | int64](usual, lowest N) N {
	if os.Getenv("TINE_LOW_THRESHOLDS") != "" {
		return lowest
	}
	return usual
}

// Environ returns the variables by which a test arms faults, for the processes that this one starts.
func Environ() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return !slices.Contains([]string{"TINE_FAULT_DIR", "TINE_PLANTED_BUGS", "TINE_SLOW_PATHS", "TINE_LOW_THRESHOLDS"}, name) && !strings.HasPrefix(name, "TINE_WAIT_")
	})
}
