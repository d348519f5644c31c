package mount

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel names no thread in the requests of a program outside this process's PID namespace. But a write keeps its
// inode locked until it ends, and so does the removal of an extended attribute. So a scout removes one that no file
// has, and when that request arrives, no write is under way.

const idleAttribute = "system.tine.idle"

// flushWhole is flush for a caller that does not have the file locked in the kernel, and so may have come in the middle of an append.
// One that has it locked must not wait for a scout. Its flush ends the wait of any other.
func (m *fileSystem) flushWhole(n *node) error {
	d := n.draft
	unknown := func() bool { return d != nil && n.draft == d && d.held() && d.unfinished.thread == 0 && !n.nameless }
	if unknown() && d.probe == nil {
		d.due = true
		m.sendProbe(n, d)
	}
	for unknown() && d.probe.awaited() && d.quiet() < sleepWait && m.ctx.Err() == nil {
		m.Unlocked(func() { time.Sleep(lookPause) })
	}
	return m.flush(n)
}

// probe is a scout's errand to lock a file.
type probe struct {
	sent           time.Time
	reached, ended atomic.Bool
}

// awaited gives up on a scout that does not reach the file, since whoever is in its way may be waiting for the commit.
func (p *probe) awaited() bool {
	return !p.ended.Load() && (p.reached.Load() || time.Since(p.sent) < sequelWait)
}

func (m *fileSystem) sendProbe(n *node, d *draft) {
	p, at, path := &probe{sent: time.Now()}, m.scan.at, n.path
	d.probe = p
	heard := errandWatch{reached: func() { p.reached.Store(true) }, done: func(bool) { p.ended.Store(true) }}
	m.Unlocked(func() {
		if at == nil || !m.host.probes.sendWatched(lockErrand, at, path, 0, heard) {
			p.ended.Store(true)
		}
	})
}

// lockFile returns once it has had a file locked. The call fails either way.
func lockFile(file int) { _ = unix.Removexattr(fmt.Sprint("/proc/self/fd/", file), idleAttribute) }
