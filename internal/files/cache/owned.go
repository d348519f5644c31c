package filecache

import (
	"context"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// OpenOwned returns a Cache for a client that will own the branch, and so needs no lease, until stop is called.
// Only its contents and the methods below may be used, and none needs a lock.
func (h *Host) OpenOwned(ctx context.Context, session filewire.Session) (c *Cache, stop func(), err error) {
	c, err = h.Open(ctx, session, nil)
	if err != nil {
		return nil, nil, err
	}
	c.lineage = h.lineageOf(ctx, c)
	return c, c.cancel, nil
}

// Untouched returns a directory as the branch inherits it, if the caller says that it has been spared
// every change and a relative has listed it. Otherwise it returns nil.
func (c *Cache) Untouched(dir string, spared bool) *Listing {
	if !spared {
		return nil
	}
	l, _ := c.host.listings.GetIfPresent(c.nameOf(dir))
	return l
}

// ListUntouched is Untouched, but asks a door if it has to. It gives up on a directory of more than so many pages, and returns nil.
func (c *Cache) ListUntouched(ctx context.Context, dir string, owner filewire.Owner, spared bool, pages int) (*Listing, error) {
	if spared {
		land, wait := c.host.listing.join(ctx, c.nameOf(dir), c.hasListing(dir))
		if land != nil {
			defer land()
		} else {
			wait()
		}
	}
	if l := c.Untouched(dir, spared); l != nil {
		return l, nil
	}
	return c.fetchListing(ctx, filewire.ListRequest{Dir: dir, Owner: owner}, pages, func(call func()) { call() })
}
