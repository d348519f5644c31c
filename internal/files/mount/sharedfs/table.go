package sharedfs

// table has the nodes by id. Each is in the slot that its id's low bits give, and an id whose slot is taken is not given out.
// So to find one touches one word of memory, and ids still rise.
type table struct {
	slots  []*node // as many as a power of two
	count  int
	lastID uint64
}

func newTable() table { return table{slots: make([]*node, 64)} }

func (t *table) slot(id uint64) **node { return &t.slots[id&uint64(len(t.slots)-1)] }

// get returns nil for one that has been forgotten.
func (t *table) get(id uint64) *node {
	if n := *t.slot(id); n != nil && n.id == id {
		return n
	}
	return nil
}

// add gives a node its id.
func (t *table) add(n *node) {
	if t.count >= len(t.slots)/4*3 {
		t.grow()
	}
	for n.id = t.lastID + 1; *t.slot(n.id) != nil; {
		n.id++
	}
	t.put(n)
}

// put is add for a node that has an id, which no other in the table has.
func (t *table) put(n *node) {
	for *t.slot(n.id) != nil {
		t.grow()
	}
	*t.slot(n.id), t.count, t.lastID = n, t.count+1, max(t.lastID, n.id)
}

func (t *table) remove(n *node) {
	if slot := t.slot(n.id); *slot == n {
		*slot = nil
		t.count--
	}
}

// grow never brings two nodes to one slot.
func (t *table) grow() {
	old := t.slots
	t.slots = make([]*node, 2*len(old))
	for _, n := range old {
		if n != nil {
			*t.slot(n.id) = n
		}
	}
}

// all yields the nodes, of which none may be added meanwhile.
func (t *table) all(yield func(*node) bool) {
	for _, n := range t.slots {
		if n != nil && !yield(n) {
			return
		}
	}
}
