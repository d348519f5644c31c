package rewrite

import (
	"context"
	"log/slog"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// A statement that can use a side index is right without it. So one that comes fills it, once the
// table is large, and a failure only costs speed. See views.SideIndex.

const (
	// fillLifetime is how long a node takes a side index to cover what a branch has written, before it asks again.
	fillLifetime = time.Second
	// failureLifetime is the same for one that could not be filled.
	failureLifetime = time.Minute
)

// fillPatience is how long a statement waits for a side index, before it runs without. Only tests change it.
var fillPatience = 2 * time.Second

type fillKey struct {
	name   string
	branch branch.ID
}

// newFills returns a cache whose values are their own lifetimes.
func newFills() *otter.Cache[fillKey, time.Duration] {
	lifetime := otter.ExpiryWritingFunc(func(e otter.Entry[fillKey, time.Duration]) time.Duration { return e.Value })
	return otter.Must(&otter.Options[fillKey, time.Duration]{MaximumSize: 1 << 14, ExpiryCalculator: lifetime})
}

// mainsCatalog returns the schema that main had at the branch's cut.
func (t *Translation) mainsCatalog() *schema.Catalog {
	first := t.branch.view
	for first.Parent.Parent != nil {
		first = first.Parent
	}
	return must(t.branch.rewriter.store.Catalog(t.Context, first))
}

// onMain returns a table as main had it at the branch's cut, or nil.
func (t *Translation) onMain(table *schema.Table) *schema.Table {
	for _, original := range t.mainsCatalog().Tables {
		if original.ID == table.ID {
			return original
		}
	}
	return nil
}

func (x translator) SideIndex(of *schema.Table, index schema.Index) (views.SideIndex, bool) {
	if x.t.Catalog.Series.First == "" || fault.Slow("aside") {
		return views.SideIndex{}, false
	}
	return shape.SideIndex(shape.Input{Statement: &x.t.nested(nil).Statement, OnMain: x.t.onMain}, of, index)
}

// fill takes at most one of the node's connections at a time. The statement waits only a little for it.
func (b *Branch) fill(ctx context.Context, indexes map[string]int64) {
	r, id := b.rewriter, b.view.Branch
	for name, table := range indexes {
		key := fillKey{name, id}
		if _, done := r.fills.GetIfPresent(key); done {
			continue
		}
		least := r.options.LargeTable
		if r.isLarge(ctx, table) {
			least = 0
		}
		if !r.filling.TryLock() {
			continue
		}
		ended, lineage, allowed := make(chan struct{}), b.lineage, b.payer().Allowed
		go func() {
			defer close(ended)
			defer r.filling.Unlock()
			lifetime := fillLifetime
			if err := r.runtime.Fill(ctx, id, name, lineage, least, allowed); err != nil {
				slog.Info("a branch's index is left unbuilt", "table", table, "error", err)
				lifetime = failureLifetime
			}
			r.fills.Set(key, lifetime)
		}()
		select {
		case <-ended:
		case <-time.After(fillPatience):
		}
	}
}
