package rewrite

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// A statement that can use a side index is right without it. CREATE INDEX fills it, if main's table is large. Later statements add what
// the branch has written since, and fill it if that has not been done. A failure only costs speed, and the client is told. See views.SideIndex.

const (
	// fillLifetime is how long a node takes a side index to cover what a branch has written, before it asks again.
	fillLifetime = time.Second
	// failureLifetime is the same for one that could not be filled.
	failureLifetime = time.Minute
	// turnPatience is how long CREATE INDEX waits for one of mostFills.
	turnPatience = 5 * time.Second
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
				if _, built := r.built.GetIfPresent(name); !built && r.isLarge(ctx, table) {
					b.warnUnbuilt(readsAll, noTurn)
				}
				break
			}
			if err := ddl.Await(ctx, f.ended); err != nil {
				return err
			}
			if mine {
				b.warnUnbuilt(readsAll, f.unbuilt)
			}
		}
	}
	return nil
}

const (
	readsAll  = "an index that this branch has added is not built, so this statement reads all of its table"
	noTurn    = "This node is building other branches' indexes. A later statement that can use this one will build it."
	noStandIn = "A branch cannot build one of a partition, of a table with no key, or that runs a function or reads a type of yours. Add it on main."
)

// warnUnbuilt says nothing if there is no reason.
func (b *Branch) warnUnbuilt(message, reason string) {
	if reason != "" && b.Warn != nil {
		b.Warn(sqlstate.Hinted(sqlstate.Errorf("01000", "%s", message), reason))
	}
}

// buildAdded fills the side indexes of the large tables to which a change adds one. The change has yet to be made, and may fail.
func (t *Translation) buildAdded(change *ddl.Change) {
	if change.Catalog == nil || t.alters || t.branch.translations.misses > 0 || fault.Slow("aside") {
		return
	}
	earlier := schema.Counterparts(t.Catalog.Tables)
	for _, table := range change.Catalog.Tables {
		was := earlier(table)
		if was == nil || was == table || table.Private {
			continue
		}
		for i, part := range table.Parts() {
			for _, index := range part.Indexes {
				if isNew(index, was) && t.branch.rewriter.isLarge(t.Context, table.ID) {
					reason := noStandIn
					if i == 0 && len(table.Key) > 0 {
						reason = t.buildIndex(change.Catalog, table, index)
					}
					t.branch.warnUnbuilt(fmt.Sprintf(`index "%s" is not built, so queries that need it read all of its table`, index.Name), reason)
				}
			}
		}
	}
}

// isNew reports whether a table had no index with this one's name, and none with its keys.
func isNew(index schema.Index, was *schema.Table) bool {
	return !slices.ContainsFunc(was.Parts(), func(part schema.Partition) bool {
		return slices.ContainsFunc(part.Indexes, func(other schema.Index) bool {
			return other.Name == index.Name || other.Method == index.Method && reflect.DeepEqual(other.Keys, index.Keys) && other.Predicate == index.Predicate
		})
	})
}

// buildIndex returns why it could not, or nothing.
func (t *Translation) buildIndex(catalog *schema.Catalog, table *schema.Table, index schema.Index) (reason string) {
	var b *Branch
	var key fillKey
	err := attempt(func() {
		u := t.under(catalog.Generation, nil)
		own := schema.Counterpart(u.Catalog.Tables, table)
		side, ok := translator{u}.SideIndex(own, index)
		if ok {
			b, key = u.branch, fillKey{u.builder.SideIndex(own, side), u.branch.view.Branch}
			u.build()
		} else if shape.NeedsSideIndex(shape.Input{Statement: &u.Statement, OnMain: u.onMain}, own, index) {
			reason = noStandIn
		}
	})
	if err != nil {
		slog.Info("a branch's index is left unbuilt", "table", table.ID, "error", err)
		return "Its table could not be made. A later statement that can use it will try again."
	} else if b == nil {
		return reason
	}
	r := b.rewriter
	defer r.fills.Invalidate(key) // the transaction may have written rows that this cannot see
	for deadline := time.Now().Add(turnPatience); ; {
		f, mine := b.startFill(t.Context, key, table.ID)
		if f != nil {
			check(ddl.Await(t.Context, f.ended))
			if mine || f.unbuilt == "" {
				return f.unbuilt
			}
		} else if time.Now().After(deadline) || !retry.Sleep(t.Context, 20*time.Millisecond) {
			return noTurn
		}
	}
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
		if err == nil && obstacle == "" {
			r.built.Set(key.name, struct{}{})
		}
		r.fillMu.Lock()
		defer r.fillMu.Unlock()
		delete(r.filling, key.name)
		close(f.ended)
	}()
	return f, true
}
