package index

import (
	"sync"

	"github.com/tinedb/tine/internal/branch"
)

// inherited remembers what main shows of single keys at its cuts. That never
// changes, and all the descendants of one fork read much the same keys. It keeps
// two generations, and drops the older when the younger has filled its budget.
type inherited struct {
	mu         sync.Mutex
	budget     int64 // bytes in a generation
	young, old map[keyAt]*Record
	bytes      int64 // in young
}

type keyAt struct {
	key string
	cut branch.Version
}

func (c *inherited) get(at keyAt) *Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	if record := c.young[at]; record != nil {
		return record
	}
	return c.old[at]
}

func (c *inherited) put(at keyAt, record *Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || c.bytes > c.budget {
		c.young, c.old, c.bytes = map[keyAt]*Record{}, c.young, 0
	}
	c.young[at] = record
	c.bytes += record.bytes()
}

func (c *inherited) resize(budget int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget = budget
}
