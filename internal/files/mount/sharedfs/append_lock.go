package sharedfs

import (
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/files/mount/scout"
)

// The kernel names no thread in the requests of a program outside this process's PID namespace. But a write keeps its
// inode locked until it ends, and so does the removal of an extended attribute. So a scout removes one that no file
// has, and when that request arrives, no write is under way.

// flushWhole is flush for a caller that does not have the file locked in the kernel, and so may have come in the middle of an append.
// One that has it locked must not wait for a scout. Its flush ends the wait of any other.
func (m *FS) flushWhole(n *node) error {
	d := n.draft
	unknown := func() bool { return d != nil && n.draft == d && d.held() && d.unfinished.thread == 0 && !n.nameless }
	if unknown() && d.probe == nil {
		d.due = true
		m.sendProbe(n, d)
	}
	for unknown() && (d.probe.awaited() || d.filledBy != 0 && !d.probe.reached.Load()) && d.quiet() < sleepWait && m.ctx.Err() == nil {
		m.Unlocked(func() { time.Sleep(lookPause) })
	}
	for d != nil && n.draft == d && d.exposed && !n.nameless && m.ctx.Err() == nil {
		m.sendProbe(n, d)
		p := d.probe
		for n.draft == d && d.exposed && p.awaited() && m.ctx.Err() == nil {
			m.Unlocked(func() { time.Sleep(lookPause) })
		}
		if !p.locked {
			break
		}
	}
	return m.flush(n)
}

// probe is a scout's errand to lock a file.
type probe struct {
	sent           time.Time
	reached, ended atomic.Bool
	locked         bool // its request has arrived
}

// awaited gives up on a scout that does not reach the file, since whoever is in its way may be waiting for the commit.
func (p *probe) awaited() bool {
	return !p.ended.Load() && (p.reached.Load() || time.Since(p.sent) < sequelWait)
}

func (m *FS) sendProbe(n *node, d *draft) {
	p, at, path := &probe{sent: time.Now()}, m.scan.at, n.path
	d.probe = p
	run := func(at *scout.Place) (found bool) {
		done := make(chan bool, 1)
		heard := scout.Watch{Reached: func() { p.reached.Store(true) }, Done: func(found bool) { done <- found }}
		return !m.host.Probes.SendWatched(scout.Lock, at, path, 0, heard) || <-done
	}
	go func() {
		defer p.ended.Store(true)
		scout.Reach(m.device, at, run)
	}()
}
