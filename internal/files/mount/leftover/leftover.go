// Package leftover looks over the whole machine for what may still lead into a file system whose mount has ended.
//
// The kernel tells a file system when a mount of its top has gone. It says nothing of a bind of something deeper. One that is in a mount namespace
// can be found there. One that is in none, as a hostile container could keep, cannot be found at all. But no process can leave its PID namespace,
// so it goes at the latest with the containers that were started while the file system was mounted.
package leftover

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The inode numbers of the machine's first namespaces, from linux/nsfs.h.
const firstUserNamespace, firstPIDNamespace = 0xEFFFFFFD, 0xEFFFFFFC

// Visible reports whether this process can see every mount and process of the machine.
var Visible = sync.OnceValue(func() bool {
	return os.Geteuid() == 0 && namespaceOf("self", "user") == firstUserNamespace && namespaceOf("self", "pid") == firstPIDNamespace && canListNamespaces()
})

// namespaceOf returns zero if it cannot tell.
func namespaceOf(process, kind string) uint64 {
	var stat unix.Stat_t
	if unix.Stat("/proc/"+process+"/ns/"+kind, &stat) != nil {
		return 0
	}
	return stat.Ino
}

// Container is a PID namespace, by its first process. That ends only after all the others.
type Container struct {
	pid     int
	started uint64
}

// Search looks at the processes that were started no earlier than a tick of kernel.Ticks, and returns the containers that they began.
// It fails if one that need not end with those watches a file system. Older ones are left out, since a busy machine's descriptors take half a second to read.
func Search(device, tick uint64) (found []Container, err error) {
	young, err := startedSince(tick)
	if err != nil {
		return nil, err
	}
	awaited := map[uint64]bool{} // PID namespaces
	for i := range young {
		p := &young[i]
		p.namespace = namespaceOf(strconv.Itoa(p.pid), "pid")
		if p.namespace == firstPIDNamespace {
			continue
		}
		if first, err := isFirst(p.pid); err != nil && !isGone(err) {
			return nil, err
		} else if first {
			found, awaited[p.namespace] = append(found, Container{p.pid, p.started}), p.namespace != 0
		}
	}
	for _, p := range young {
		if awaited[p.namespace] {
			continue
		}
		if err := checkUnwatched(p.pid, device); err != nil && !isGone(err) {
			return nil, err
		}
	}
	return found, nil
}

// isFirst reports whether a process has begun a container.
func isFirst(pid int) (bool, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false, err
	}
	status, err := process.NewStatus()
	ids := status.NSpids
	return len(ids) > 1 && ids[len(ids)-1] == 1, err
}

// Running returns those of some containers that may not have ended.
func Running(containers []Container) []Container {
	return slices.DeleteFunc(containers, func(c Container) bool {
		stat, err := statOf(c.pid)
		dead := stat.State == "Z" && stat.NumThreads == 1 // a process also shows so once only its first thread has ended
		return isGone(err) || err == nil && (stat.Starttime != c.started || dead)
	})
}

func statOf(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }
