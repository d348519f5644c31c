package pack

import (
	"context"
	"iter"

	"github.com/tinedb/tine/internal/blob"
)

const listStep = 256

// List implements blob.Driver. It holds no lock while it yields.
func (d *Disk) List(_ context.Context, from, to blob.ID) iter.Seq2[blob.ID, error] {
	return func(yield func(blob.ID, error) bool) {
		for ids := d.first(from, to); len(ids) > 0; ids = d.first(ids[len(ids)-1].Next(), to) {
			for _, id := range ids {
				if !yield(id, nil) {
					return
				}
			}
		}
	}
}

func (d *Disk) first(from, to blob.ID) (ids []blob.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.index.Ascend(from, func(id blob.ID, _ place) bool {
		if id < to {
			ids = append(ids, id)
		}
		return id < to && len(ids) < listStep
	})
	return ids
}
