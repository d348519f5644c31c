package index

import (
	"sync"

	"github.com/tinedb/tine/internal/branch"
)

// inherited remembers what main shows of single keys, since forks read much the same ones. What a cut
// shows never changes. Under shard.Latest is a version that was current when it was read, which serves every cut from its
// own version on for as long as main is still. It keeps two generations, and drops the older when the younger has filled its budget.
type inherited struct {
	mu         sync.Mutex
	budget     int64 // bytes in a generation
	young, old map[keyAt]*sighting
	bytes      int64 // in young
}

type keyAt struct {
	key string
	cut branch.Version
}

type sighting struct {
	Record
	seen branch.Version // of main's shard, when the record was read
}

func (c *inherited) get(at keyAt) *sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	if record := c.young[at]; record != nil {
		return record
	}
	record := c.old[at]
	if record != nil {
		c.keep(at, record)
	}
	return record
}

func (c *inherited) put(at keyAt, record *sighting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keep(at, record)
}

func (c *inherited) keep(at keyAt, record *sighting) {
	if c.young == nil || c.bytes > c.budget {
		c.young, c.old, c.bytes = map[keyAt]*sighting{}, c.young, 0
	}
	c.young[at] = record
	c.bytes += record.bytes()
}

func (c *inherited) resize(budget int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget = budget
}
