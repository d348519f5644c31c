package views

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// shortcutDepth is the least depth at which a shortcut saves more than one layer.
	shortcutDepth = 5
	firstAttempt  = 256     // in layers read
	maxShortcut   = 1 << 20 // in rows
)

// A shortcut stands for all the layers that one cut inherits from branches.
//
// It is built once the layers that it would have saved are as many as its rows,
// which keeps its cost in proportion to the reads.
type shortcut struct {
	runtime *Runtime
	heir    *branch.View // any that was forked from the cut
	id      int64        // see tine_run.shortcuts

	saved, next atomic.Int64 // layers that it would have saved so far, and when to try again
	ready       atomic.Bool
}

// Shortcuts are those that a view has yet to take. The first is of its parent's cut,
// which all that parent's children share, and leaves three layers to read, however
// deep they are. The second is of its own cut, and leaves two.
type Shortcuts struct {
	view    *branch.View
	layers  int
	pending []*shortcut
}

// Shortcuts has none for a view that is too shallow to need them.
func (r *Runtime) Shortcuts(view *branch.View) Shortcuts {
	s := Shortcuts{view: view, layers: view.Depth()}
	if s.layers >= shortcutDepth {
		s.pending = []*shortcut{r.shortcut(view.Parent, view.Host), r.shortcut(view, view.Host)}
	}
	return s
}

func (r *Runtime) shortcut(heir *branch.View, host branch.HostID) *shortcut {
	s := &shortcut{runtime: r, heir: heir, id: int64(heir.Cut.Rows.Marker)}
	if heir.Cut.Rows.Host() != host {
		s.id = 1<<62 + int64(heir.Branch)
	}
	s.next.Store(firstAttempt)
	s, _ = r.shortcuts.SetIfAbsent(uint64(s.id), s)
	return s
}

// Use counts one of the view's statements, and reports whether the next shortcut
// can be taken. A transaction that began before that was so may not see it.
func (s *Shortcuts) Use() bool { return s.save(1) }

// Search counts the rows that a statement seeks in every layer. To copy one costs about ten such searches.
func (s *Shortcuts) Search(rows int64) { s.save(rows / 10) }

func (s *Shortcuts) save(rows int64) bool {
	if len(s.pending) == 0 {
		return false
	}
	c := s.pending[0]
	if c.ready.Load() {
		return true
	}
	saved := c.saved.Add(rows * int64(s.layers-1-len(s.pending)))
	if next := c.next.Load(); saved >= next && next <= maxShortcut && c.runtime.building.CompareAndSwap(false, true) {
		c.next.Store(2 * saved)
		go func() { _ = mishap.Run(func() { c.build(s.view.Branch, saved) }) }()
	}
	return false
}

// Take returns the view's lineage by way of the next shortcut.
func (s *Shortcuts) Take() Lineage {
	l := LineageOf(s.view)
	layers := layerList{{int64(s.view.Branch), present}, {int64(s.view.Parent.Branch), s.view.Cut.Rows.Snapshot.String()}}
	layers = append(layers[:len(s.pending)], layer{-s.pending[0].id, present})
	l.Branches, l.Snapshots = layers.branches(), layers.snapshots()
	s.layers, s.pending = len(layers), s.pending[1:]
	return l
}

func (s *shortcut) build(reader branch.ID, budget int64) {
	defer s.runtime.building.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	layers := layersOf(s.heir.Ancestors())
	var built bool
	err := pgx.BeginTxFunc(ctx, s.runtime.store.Pool(), pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) error {
		return tx.QueryRow(ctx, `SELECT tine_run.build_shortcut($1, $2, $3::text::int8[], $4::text::pg_snapshot[], $5)`,
			s.id, int64(reader), layers.branches(), layers.snapshots(), budget).Scan(&built)
	})
	if err != nil { // another node may have won, or the reader is discarded
		slog.Debug("no shortcut built", "error", err)
	}
	s.ready.Store(built && err == nil)
}
