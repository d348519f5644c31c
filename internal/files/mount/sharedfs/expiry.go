package sharedfs

import (
	"slices"
	"sync/atomic"
	"time"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A name that has outlived its lease can be reached only past its directory's guard. So once it may be false, callers
// wait there until it has expired. But the notice needs the directory's lock, which such a caller may hold, and its
// request does not say so. If the notices stop, it is therefore let past if all the names are still true.

const (
	// A recall waits expiryLimit for names to expire. If that is held up by a commit, which may itself be waiting for the recall, it waits commitLimit.
	expiryLimit = 3 * time.Second
	commitLimit = 200 * time.Millisecond
	// stuckLimit is how long a caller waits at the guard of a false name while no notice gets through.
	stuckLimit = 500 * time.Millisecond
	// pruneAtOnce keeps a notice so short that nobody takes it for stuck.
	pruneAtOnce = 256
)

// staleNames is those of one directory and one lease, until they have expired.
type staleNames struct {
	dir     uint64
	ids     map[string]uint64
	trusted time.Time // they are true until then
	renewed time.Time // when any brief renewal that was on its way has run out
	begun   bool

	sent atomic.Int64 // notices
	moot atomic.Bool  // an epoch has begun
}

func (b *staleNames) overdue() bool { return !time.Now().Before(b.trusted) }

// expire begins to expire names that are true for so much longer.
func (m *FS) expire(in map[uint64]map[string]uint64, grace time.Duration) {
	var batches []*staleNames
	now := time.Now()
	for dir, ids := range in {
		b := &staleNames{dir: dir, ids: ids, trusted: now.Add(grace)}
		if grace == 0 { // or the recall waits for that
			b.renewed = now.Add(briefLife + jiffies)
		}
		batches, m.kernel.stale[dir] = append(batches, b), append(m.kernel.stale[dir], b)
	}
	m.kernel.progress = now
	go m.inBackground(func() {
		if wait := time.Until(m.kernel.lull); wait > 0 && grace == 0 {
			m.Unlocked(func() { time.Sleep(wait) })
		}
		for _, b := range batches {
			if !b.begun {
				b.begun = true
				m.expireBatch(b)
			}
		}
	})
}

func (m *FS) expireBatch(b *staleNames) {
	if m.nodes.get(b.dir) != nil && !b.moot.Load() {
		keep := map[string]bool{}
		var idle []uint64
		for name, id := range b.ids {
			if n := m.nodes.get(id); n != nil && m.keeps(n) {
				keep[name] = true
				if !n.inUse() {
					idle = append(idle, id)
				}
			}
		}
		m.Unlocked(func() {
			for name := range b.ids {
				if !b.moot.Load() {
					_ = m.device.ForgetName(b.dir, name, keep[name]) // it fails if the kernel has no such entry
					b.sent.Add(1)
				}
			}
			for ids := range slices.Chunk(idle, pruneAtOnce) {
				_ = m.device.Prune(ids)
				b.sent.Add(1)
			}
			time.Sleep(time.Until(b.renewed))
		})
	}
	m.kernel.progress = time.Now()
	m.kernel.stale[b.dir] = slices.DeleteFunc(m.kernel.stale[b.dir], func(other *staleNames) bool { return other == b })
	if len(m.kernel.stale[b.dir]) == 0 {
		delete(m.kernel.stale, b.dir)
		m.recordNumbers(expiredRecord, b.dir, 0)
		m.recordNames(b.dir, m.kernel.names.sorted()[b.dir])
	}
}

// expiring reports whether a recall has names to wait for. It stops trusting them if that takes too long.
func (m *FS) expiring() bool {
	heldUp := m.committing && time.Since(m.kernel.progress) > commitLimit
	for _, batches := range m.kernel.stale {
		for _, b := range batches {
			if heldUp {
				b.trusted = time.Time{}
			} else if !b.overdue() {
				return true
			}
		}
	}
	return false
}

// passGuard returns once a caller may look inside a directory. It waits a moment even for names that are true, or each notice would wait for a lookup.
func (m *FS) passGuard(dir *node) {
	m.cache.Leased() // which notices a lease that has run out
	var sent int64
	began, progress, compared := time.Now(), time.Now(), false
	for len(m.kernel.stale[dir.id]) > 0 && m.ctx.Err() == nil {
		if now := m.hasten(dir); now != sent {
			sent, progress = now, time.Now()
		}
		switch stuck := time.Since(progress); {
		case !slices.ContainsFunc(m.kernel.stale[dir.id], (*staleNames).overdue):
			if time.Since(began) > briefLife {
				return
			}
		case !compared && stuck > 2*(briefLife+jiffies):
			if m.stillTrue(dir) {
				return
			}
			progress, compared = time.Now(), true
		case stuck > stuckLimit:
			m.forgetAllNames()
		}
		m.Unlocked(func() { time.Sleep(time.Millisecond) })
	}
}

// hasten has a directory's names expired out of turn, and returns how many have been.
func (m *FS) hasten(dir *node) (sent int64) {
	for _, b := range m.kernel.stale[dir.id] {
		if !b.begun {
			b.begun = true
			go m.inBackground(func() { m.expireBatch(b) })
		}
		sent += b.sent.Load()
	}
	return sent
}

// stillTrue compares a directory's stale names with the branch, and has the kernel forget their files' attributes.
func (m *FS) stillTrue(dir *node) bool {
	if m.refresh(dir) != nil || dir.nameless {
		return false
	}
	m.cache.BeginAsking()
	defer m.cache.Wire.RUnlock()
	l, err := m.cache.List(m.ctx, dir.path, true)
	if err != nil {
		return false
	}
	for _, b := range m.kernel.stale[dir.id] {
		for name, id := range b.ids {
			n, file := m.nodes.get(id), l.Get(name)
			switch {
			case id == 0 && file != nil:
				return false
			case n == nil || n.removed:
			case m.unborn[n] && file == nil && n.path == filewire.Join(dir.path, name), n.is(file):
				_ = m.device.ForgetAttributes(id)
			default:
				return false
			}
		}
	}
	return true
}
