package sharedfs

import (
	"maps"
	"slices"
)

// Remembered is about how many files the mount keeps in memory. It takes the lock itself.
func (m *FS) Remembered() int {
	m.Lock()
	defer m.Unlock()
	return max(len(m.nodes), m.cache.Listed())
}

// Shed forgets those that are not in use. Listings and names go with the lease.
func (m *FS) Shed() {
	m.cache.GiveBack()
	m.inBackground(func() {
		ids := slices.Collect(maps.Keys(m.nodes))
		m.Unlocked(func() { m.device.Evict(ids) })
	})
}
