package blobs

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

// arrivalsKept is in repair intervals. A peer that has been away for longer compares everything.
const arrivalsKept = 12

// arrivals lists the blobs that have lately become durable here, in that order. The time in an ID says
// nothing of this: a young blob comes half an hour after it, and a writer's clock may be wrong.
type arrivals struct {
	run   uint64
	every time.Duration // between repairs

	mu    sync.Mutex
	first uint64 // the number of list[0]
	list  []arrival
}

type arrival struct {
	id blob.ID
	at time.Time
}

func newArrivals(every time.Duration) *arrivals {
	return &arrivals{run: rand.Uint64() | 1, every: every}
}

func (a *arrivals) add(blobs []drivers.Piece) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	for len(a.list) > 0 && now.Sub(a.list[0].at) > arrivalsKept*a.every {
		a.list, a.first = a.list[1:], a.first+1
	}
	for _, b := range blobs {
		if b.ID < blob.FirstNote { // a note needs no more copies than it has
			a.list = append(a.list, arrival{b.ID, now})
		}
	}
}

// since returns a page of those that are wanted. It stops at the latest, which may still be on their way to the asker.
func (a *arrivals) since(mark drivers.Bookmark, wanted func(blob.ID) bool) *drivers.Arrivals {
	a.mu.Lock()
	first, list := a.first, a.list // whose entries never change
	a.mu.Unlock()
	end := first + uint64(len(list))
	if mark.Run != a.run || mark.Next < first || mark.Next > end {
		return &drivers.Arrivals{Then: drivers.Bookmark{For: mark.For, Run: a.run, Next: end}, Gap: true}
	}
	page := &drivers.Arrivals{Then: mark}
	for _, next := range list[mark.Next-first:] {
		if len(page.IDs) == drivers.PageSize || time.Since(next.at) < a.every {
			break
		}
		page.Then.Next++
		if wanted(next.id) {
			page.IDs = append(page.IDs, next.id)
		}
	}
	return page
}

func (s *server) arrivedSince(mark drivers.Bookmark) *drivers.Arrivals {
	return s.arrived.since(mark, func(id blob.ID) bool { return s.set.Belongs(id, mark.For) && s.disk.Has(id) })
}
