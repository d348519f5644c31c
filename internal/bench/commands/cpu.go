package commands

import (
	"time"

	"github.com/prometheus/procfs"
)

// CPU returns the time that a process and its living children have used.
func CPU(pid int) (used time.Duration) {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && (stat.PID == pid || stat.PPID == pid) {
			used += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return used
}
