//go:build faults

package fault

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	dir     = os.Getenv("TINE_FAULT_DIR")
	planted = strings.Split(os.Getenv("TINE_PLANTED_BUGS"), ",")
)

// Point marks a step of a protocol. A test arms it by making a symbolic link
// $TINE_FAULT_DIR/name whose target is "kill", or a duration to stall for. The
// first process to get there removes the link and obeys it.
func Point(name string) {
	if dir == "" {
		return
	}
	link := filepath.Join(dir, name)
	action, err := os.Readlink(link)
	if err != nil || os.Remove(link) != nil {
		return
	}
	slog.Warn("fault point", "name", name, "action", action)
	if stall, err := time.ParseDuration(action); err == nil {
		time.Sleep(stall)
		return
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

// Planted reports whether $TINE_PLANTED_BUGS, a comma-separated list, names the bug.
func Planted(name string) bool { return slices.Contains(planted, name) }
