package bench

import (
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// Usage is what some local processes have used so far.
type Usage struct {
	// CPU is user and system time in seconds, by program. That of an ended process is its parent's.
	CPU map[string]float64 `json:"cpu_seconds"`
	// Resident is memory in bytes, by program. Shared pages are divided among their users.
	Resident map[string]uint64 `json:"resident_bytes,omitempty"`

	byRoot map[int]map[string]float64 // CPU again
}

// Total returns the sum of CPU.
func (u Usage) Total() (seconds float64) {
	for _, s := range u.CPU {
		seconds += s
	}
	return seconds
}

// since leaves out a root that has ended, whose earlier use would otherwise be taken off the others'.
func (u Usage) since(before Usage) Usage {
	for root := range u.byRoot {
		for program, seconds := range before.byRoot[root] {
			u.CPU[program] -= seconds
		}
	}
	return u
}

const ticksPerSecond = 100 // USER_HZ

// measure reads /proc for the roots and all their descendants.
func measure(roots []int) Usage {
	usage := Usage{map[string]float64{}, map[string]uint64{}, map[int]map[string]float64{}}
	if len(roots) == 0 {
		return usage
	}
	processes, _ := procfs.AllProcs()
	stats := map[int]procfs.ProcStat{}
	for _, p := range processes {
		if stat, err := p.Stat(); err == nil {
			stats[p.PID] = stat
		}
	}
	for _, p := range processes {
		ancestor := p.PID
		for ancestor != 0 && !slices.Contains(roots, ancestor) {
			ancestor = stats[ancestor].PPID
		}
		if root, found := stats[ancestor]; !found || root.State == "Z" {
			continue
		}
		stat := stats[p.PID]
		program := stat.Comm
		if args, _ := p.CmdLine(); program == "tine" && len(args) > 1 {
			program += " " + args[1]
		}
		if usage.byRoot[ancestor] == nil {
			usage.byRoot[ancestor] = map[string]float64{}
		}
		seconds := stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		usage.CPU[program] += seconds
		usage.byRoot[ancestor][program] += seconds
		if memory, err := p.ProcSMapsRollup(); err == nil {
			usage.Resident[program] += memory.Pss
		}
	}
	return usage
}

func ownCPU() float64 {
	self, _ := procfs.NewProc(os.Getpid())
	stat, _ := self.Stat()
	return stat.CPUTime()
}
