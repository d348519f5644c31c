package rewrite

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// A statement that can use a side index is right without it. So one that comes fills it, once the table is large,
// and waits for that as it would have for CREATE INDEX. A failure only costs speed, and the client is told. See views.SideIndex.

const (
	// fillLifetime is how long a node takes a side index to cover what a branch has written, before it asks again.
	fillLifetime = time.Second
	// failureLifetime is the same for one that could not be filled.
	failureLifetime = time.Minute
)

// mostFills bounds the node's connections that fill side indexes. A statement that finds none free runs without, rather than wait for other branches' indexes.
const mostFills = 2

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

// fill returns once the indexes have been seen to. It fails only if the client will wait no longer, and the work then goes on.
func (b *Branch) fill(ctx context.Context, indexes map[string]int64) error {
	r := b.rewriter
	for name, table := range indexes {
		key := fillKey{name, b.view.Branch}
		for mine, turns := false, 0; !mine && turns < 2; turns++ { // a sibling's may leave this branch's own versions to do
			if _, done := r.fills.GetIfPresent(key); done {
				break
			}
			var f *filling
			f, mine = b.startFill(ctx, key, table)
			if f == nil {
				break
			}
			if err := ddl.Await(ctx, f.ended); err != nil {
				return err
			}
			if mine && f.unbuilt != "" && b.Warn != nil {
				b.Warn(sqlstate.Hinted(sqlstate.Errorf("01000", "an index that this branch has added is not built, so this statement reads all of its table"), f.unbuilt))
			}
		}
	}
	return nil
}

// A filling is one that a node has under way.
type filling struct {
	ended   chan struct{}
	unbuilt string // says why, once it has
}

var obstacles = map[views.Obstacle]string{
	views.NoRoom:    "The indexes that branches have added fill their room on this server. Discard branches that have some, or add the index on main.",
	views.OverLimit: "It would take the branch past its limit on bytes.",
}

// startFill returns the filling of an index that is under way, or else one that it has begun, or nil.
func (b *Branch) startFill(ctx context.Context, key fillKey, table int64) (_ *filling, begun bool) {
	r, least := b.rewriter, b.rewriter.options.LargeTable
	if r.isLarge(ctx, table) {
		least = 0
	}
	r.fillMu.Lock()
	defer r.fillMu.Unlock()
	if f := r.filling[key.name]; f != nil || len(r.filling) >= mostFills {
		return f, false
	}
	f, lineage, allowed := &filling{ended: make(chan struct{})}, b.lineage, b.payer().Allowed
	r.filling[key.name] = f
	go func() {
		obstacle, err := r.runtime.Fill(ctx, key.branch, key.name, lineage, least, allowed)
		f.unbuilt = obstacles[obstacle]
		if errors.Is(err, context.DeadlineExceeded) {
			f.unbuilt = "It took too long to build."
		} else if code := sqlstate.Of(err); strings.HasPrefix(code, "22") || strings.HasPrefix(code, "5") && code != sqlstate.LockNotAvailable {
			f.unbuilt = "A row that main or another version has does not fit it, or the server lacks the means." // whose values the client must not see
		}
		lifetime := fillLifetime
		if err != nil || obstacle != "" {
			slog.Info("a branch's index is left unbuilt", "table", table, "obstacle", obstacle, "error", err)
		}
		if err != nil && sqlstate.Of(err) != sqlstate.LockNotAvailable {
			lifetime = failureLifetime
		}
		r.fills.Set(key, lifetime)
		r.fillMu.Lock()
		defer r.fillMu.Unlock()
		delete(r.filling, key.name)
		close(f.ended)
	}()
	return f, true
}
