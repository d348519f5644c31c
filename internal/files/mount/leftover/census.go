package leftover

import (
	"strconv"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

type process struct {
	pid                int
	started, namespace uint64
}

// An entry is a directory of /proc. A later process with the same number gets another inode.
type entry struct {
	pid   int
	inode uint64
}

// starts is what the last call of startedSince has learnt. To read a start costs many times as much as to find the entry.
var starts atomic.Pointer[map[entry]uint64]

// startedSince returns the processes that were started no earlier than a tick, without their namespaces.
func startedSince(tick uint64) (young []process, _ error) {
	all, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	var known map[entry]uint64
	if last := starts.Load(); last != nil {
		known = *last
	}
	now := make(map[entry]uint64, len(all))
	for _, p := range all {
		var dir unix.Stat_t
		err := unix.Stat("/proc/"+strconv.Itoa(p.PID), &dir)
		started, ok := known[entry{p.PID, dir.Ino}]
		if err == nil && !ok {
			var stat procfs.ProcStat
			stat, err = p.Stat()
			started = stat.Starttime
		}
		if isGone(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		now[entry{p.PID, dir.Ino}] = started
		if started >= tick {
			young = append(young, process{pid: p.PID, started: started})
		}
	}
	starts.Store(&now)
	return young, nil
}
