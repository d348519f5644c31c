package answers

// In a large table, most of the rows that main changes are never read here. Kept whole, they would fill the log within a minute,
// its floor would rise, and no older branch could be served at all. So the log first forgets the rows that lie in no fetched page.
//
// Each of their pages is left a note of the last epoch at which such a row changed. From that epoch on the row is the same at
// every cut, as if it had never been logged. So the page may be fetched by, and serves, only the cuts from then on.

import (
	"maps"
	"slices"
)

const noteBytes = 40

// knowsPage reports whether the log has all that has changed in a page since an epoch. It needs mu.
func (c *tableCopy) knowsPage(page address, since epoch) bool {
	return since >= c.floor && since >= c.forgotten[page]
}

// forgetUnread does nothing in a copy that may become whole, whose pages are all fetched at once.
func (c *tableCopy) forgetUnread() {
	c.extending.Lock()
	defer c.extending.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bits == pageBits || c.whole {
		return
	}
	pause := c.pauser()
	for _, h := range c.log {
		if !slices.ContainsFunc(h.pages, c.isFetched) {
			c.forget(h)
		}
		pause()
	}
}

func (c *tableCopy) isFetched(page address) bool {
	s := c.slots[page]
	return s != nil && s.fetched
}

func (c *tableCopy) forget(h *history) {
	last := h.states[len(h.states)-1].since
	for _, page := range h.pages {
		before, noted := c.forgotten[page]
		c.forgotten[page] = max(before, last)
		if !noted {
			c.charge(0, noteBytes)
		}
		if s := c.slots[page]; s != nil {
			s.changes = slices.DeleteFunc(s.changes, h.is)
			c.dropIfEmpty(page, s)
		}
	}
	c.trim(h, len(h.states))
}

// dropNotes follows a rise of the floor.
func (c *tableCopy) dropNotes() {
	had := len(c.forgotten)
	maps.DeleteFunc(c.forgotten, func(_ address, last epoch) bool { return last <= c.floor })
	c.charge(0, noteBytes*(len(c.forgotten)-had))
}
