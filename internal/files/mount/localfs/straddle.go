package localfs

import (
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/scout"
)

// The kernel puts an overwrite into its pages, where readers see it, before it sends a request. A call that stalls in between may do so throughout a reset,
// even in a file that the mount thinks unchanged. It must then fail, or the same bytes would show on both sides.
//
// Such a call has its file locked until it ends. So each file that may have one refuses overwrites from the reset on, until a scout has had its lock.
// Those are the files that have been written through their pages since the last such scout. The kernel tells of the first write before it begins; see GetXAttr.

// stallWait is how long a reset waits for a scout that has reached a file. Later writers queue behind that scout, and are not refused.
const stallWait = time.Second

// awaitOverwrites follows a move's notices.
func (m *FS) awaitOverwrites() {
	m.inShares(m.tree.Straddled(), func(n *local.Node) { m.locked(func() { m.awaitOverwrite(n) }) })
}

func (m *FS) awaitOverwrite(n *local.Node) {
	if n.Links == 0 {
		m.tree.EndStraddle(n)
		return
	}
	var reached atomic.Pointer[time.Time]
	at, path, sent := m.guide.at, n.Path(), time.Now()
	go m.device.Guarded(func() {
		rearmed := scout.Reach(m.device, at, func(at *scout.Place) bool {
			return m.host.Probes.Follow(scout.Rearm, at, path, func() { reached.Store(new(time.Now())) })
		})
		m.locked(func() {
			m.tree.EndStraddle(n) // in case its request has not come
			if !rearmed {
				m.tree.ExpectWrite(n)
			}
		})
	})
	m.await(func() bool {
		if since := reached.Load(); since != nil {
			return !n.Straddled || time.Since(*since) > stallWait
		}
		return !n.Straddled || time.Since(sent) > scout.Late
	})
	switch {
	case !n.Straddled:
	case reached.Load() == nil: // so later writers would not queue behind it
		m.tree.EndStraddle(n)
	default: // the stalled call's bytes must not be read meanwhile
		m.unlocked(func() { m.device.StartForgetting(n.ID, 0, 0, func() {}) })
	}
}
