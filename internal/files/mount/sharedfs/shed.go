package sharedfs

// Remembered is about how many files the mount keeps in memory. It takes the lock itself.
func (m *FS) Remembered() int {
	m.Lock()
	defer m.Unlock()
	return max(m.nodes.count, m.cache.Listed())
}

// Shed forgets those that are not in use. Listings and names go with the lease.
func (m *FS) Shed() {
	m.cache.GiveBack()
	m.inBackground(func() {
		var ids []uint64
		for n := range m.nodes.all {
			ids = append(ids, n.id)
		}
		m.Unlocked(func() { m.device.Evict(ids) })
	})
}
