package index

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
)

const pinsTimeout = 2 * time.Second

// pins are the blobs that this node's readers are still using, though no version
// may point into them any longer. They are kept in memory only, and the collector
// asks for them. No promise rests on that: a blob never changes, so a reader whose
// pin is missed gets an error.
type pins struct {
	mu     sync.Mutex
	counts map[blob.ID]int
}

// Pin keeps the blobs of extents from being collected, from now until unpin is
// called. It is sure to if a version still points into them after it returns.
func (x *Index) Pin(extents []blob.Extent) (unpin func()) {
	x.pins.add(extents, 1)
	return func() { x.pins.add(extents, -1) }
}

func (p *pins) add(extents []blob.Extent, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.counts == nil {
		p.counts = map[blob.ID]int{}
	}
	for id := range blob.Needs(extents) {
		p.counts[id] += n
		if p.counts[id] == 0 {
			delete(p.counts, id)
		}
	}
}

var listPins = rpc.Method[struct{}, []blob.ID]("index.pins")

func (p *pins) list(context.Context, *struct{}) (*[]blob.ID, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return new(slices.Collect(maps.Keys(p.counts))), nil
}

// pinned asks the nodes that are up. If one does not answer, any blob may be pinned.
func (x *Index) pinned(ctx context.Context) func(blob.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		silent bool
		found  = map[blob.ID]bool{}
	)
	for _, node := range x.host.Roster() {
		ask := x.pins.list
		if node.Name != x.host.Name() {
			if !node.Up {
				continue
			}
			ask = func(ctx context.Context, none *struct{}) (*[]blob.ID, error) {
				return listPins.Call(ctx, x.host.Client(node.Name), none)
			}
		}
		asking.Go(func() {
			ids, err := ask(ctx, &struct{}{})
			mu.Lock()
			defer mu.Unlock()
			silent = silent || err != nil
			if err == nil {
				for _, id := range *ids {
					found[id] = true
				}
			}
		})
	}
	asking.Wait()
	return func(id blob.ID) bool { return silent || found[id] }
}
