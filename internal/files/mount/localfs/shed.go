package localfs

// Remembered is about how many files the mount keeps in memory. It takes the lock itself.
func (m *FS) Remembered() int {
	m.tree.Lock()
	defer m.tree.Unlock()
	return m.tree.Names()
}

// Shed forgets those that are not in use.
func (m *FS) Shed() {
	m.device.InBackground(func() {
		var ids []uint64
		for n := range m.tree.Known {
			ids = append(ids, n.ID)
		}
		m.unlocked(func() { m.device.Evict(ids) })
		m.tree.Unlist()
	})
}
