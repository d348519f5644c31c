package localfs

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// Git commit reads the index before it takes index.lock, and then writes back what it read. If a rebase or a reset has replaced the index
// meanwhile, that undoes it, in the next commit too. The kernel does not tell this mount who reads. So it refuses the lock to each call that
// has waited for the move, and to each git that was running before it. To git that is a lock that another held, and it is run again.

const (
	gitIndexLock = "index.lock"
	gitHeadLock  = "HEAD.lock"           // which git reset takes only after it has let go of the index
	tick         = 10 * time.Millisecond // in which /proc counts, on every Linux
)

// ticksSinceBoot is the clock by which /proc tells when a process started.
func ticksSinceBoot() uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // which every kernel with FUSE has
	return uint64(time.Duration(now.Nano()) / tick)
}

// noteIndexes records the git directories whose index a move has changed, and returns them.
func (m *FS) noteIndexes(outdated map[*local.Node]*local.Outdated) (dirs []uint64) {
	for n, o := range outdated {
		dir := n
		if o.Pages && n.Links > 0 && strings.HasSuffix(n.Path(), "/index") {
			dir = n.Parent()
		} else if n.Links == 0 || !slices.Contains(o.Names, "index") {
			continue
		}
		if strings.Contains(dir.Path()+"/", ".git/") {
			dirs, m.replacedIndexes[dir.ID] = append(dirs, dir.ID), ticksSinceBoot()
		}
	}
	return dirs
}

// confirmIndexes follows the move's notices, until which git could still read an old index. It
// returns in a later tick, so that a git which is run once the move has ended is not refused.
func (m *FS) confirmIndexes(dirs []uint64) {
	for _, dir := range dirs {
		m.replacedIndexes[dir] = ticksSinceBoot()
	}
	if dirs != nil {
		m.unlocked(func() { time.Sleep(tick) })
	}
}

// isOvertaken reports whether a thread may have read an index that is gone. Before is what replacedIndexes had when its call came.
func (m *FS) isOvertaken(dir uint64, thread uint32, before uint64) bool {
	replaced := m.replacedIndexes[dir]
	if replaced == 0 || replaced != before {
		return replaced != before
	}
	started := kernel.GitStart(thread)
	return started != 0 && started <= replaced
}
