package index

import (
	"container/list"
	"sync"

	"github.com/tinedb/tine/internal/branch"
)

// cache keeps layers within a memory budget. A layer keeps its parent's nodes
// alive, so only layers without cached children are evicted, least recently
// used first: what the cache counts is then what it holds.
type cache struct {
	mu     sync.Mutex
	budget int64
	free   int64 // bytes; negative only while one lineage alone exceeds the budget
	slots  map[layerID]*slot
	leaves list.List // of *slot, the most recent first
}

type slot struct {
	layer    *layer
	parent   *slot
	children int
	leaf     *list.Element // nil while it has children
}

func newCache() *cache { return &cache{slots: map[layerID]*slot{}} }

func (c *cache) resize(budget int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget, c.free = budget, c.free+budget-c.budget
	c.fit()
}

func (c *cache) get(id layerID) *layer {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slots[id]
	if s == nil {
		return nil
	}
	if s.leaf != nil {
		c.leaves.MoveToFront(s.leaf)
	}
	return s.layer
}

// put caches l and its ancestors, unless a later state of it is cached already.
func (c *cache) put(l *layer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slot(l)
	if l.head >= s.layer.head {
		c.free -= l.bytes - s.layer.bytes
		s.layer = l
	}
	c.fit()
}

func (c *cache) fit() {
	for c.free < 0 && c.leaves.Len() > 1 {
		c.evict(c.leaves.Back().Value.(*slot))
	}
}

// forget evicts a layer that will not be read again.
func (c *cache) forget(id layerID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.slots[id]; s != nil && s.children == 0 {
		c.evict(s)
	}
}

// Trim drops the cached views of branches that are no longer live. A view that
// others rest on goes in a later call, once they have.
func (x *Index) Trim(live func(branch.ID) bool) {
	c := x.cache
	c.mu.Lock()
	ids := make([]layerID, 0, c.leaves.Len())
	for leaf := c.leaves.Front(); leaf != nil; leaf = leaf.Next() {
		ids = append(ids, leaf.Value.(*slot).layer.id)
	}
	c.mu.Unlock()
	for _, id := range ids {
		if !live(id.branch) {
			c.forget(id)
		}
	}
}

func (c *cache) slot(l *layer) *slot {
	if s := c.slots[l.id]; s != nil {
		return s
	}
	s := &slot{layer: l}
	if l.parent != nil {
		s.parent = c.slot(l.parent)
		s.parent.children++
		if s.parent.leaf != nil {
			c.leaves.Remove(s.parent.leaf)
			s.parent.leaf = nil
		}
	}
	s.leaf = c.leaves.PushFront(s)
	c.slots[l.id] = s
	c.free -= l.bytes
	return s
}

func (c *cache) evict(s *slot) {
	c.leaves.Remove(s.leaf)
	delete(c.slots, s.layer.id)
	c.free += s.layer.bytes
	if parent := s.parent; parent != nil {
		parent.children--
		if parent.children == 0 {
			parent.leaf = c.leaves.PushBack(parent)
		}
	}
}
