package answers

// A door has a Cache for each server. As a rule it serves mostly one, but after a server's loss it may serve them all.
// So they divide one budget, by the branches that each has lately had open.

const (
	// demandFades is what is left of a Cache's demand after each call of Divide. At ten a second, it halves in half a minute.
	demandFades = 0.998
	// leastPart is what a Cache may have of the budget however few its branches.
	leastPart = 1.0 / 64
)

// Divide gives each Cache its part of so many bytes. One goroutine calls it, often.
func Divide(bytes int64, caches []*Cache) {
	var all float64
	for _, c := range caches {
		c.mu.Lock()
		c.demand = max(float64(len(c.branches)), c.demand*demandFades, 1)
		c.mu.Unlock()
		all += c.demand
	}
	for _, c := range caches {
		part := int64(float64(bytes) * max(c.demand/all, leastPart))
		if max(part-c.bytes, c.bytes-part) > c.bytes/8 || part == bytes && c.bytes != bytes {
			c.resize(part)
		}
	}
}

func (c *Cache) resize(bytes int64) {
	share := bytes / 32
	c.chains.SetMaximum(uint64(share))
	c.inheritances.SetMaximum(uint64(share))
	c.heritages.SetMaximum(uint64(share))
	c.entries.resize(8 * share)
	c.copies.limit.Store(15 * share)
	c.copies.charge(0, 0)
	c.room.Add(6 * (share - c.bytes/32))
	c.bytes = bytes
}
