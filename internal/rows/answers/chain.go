package answers

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/views"
)

const (
	// A chain that outgrows either of these forgets its older half.
	maxChainMarks = 1 << 16
	maxChainCuts  = 1 << 12
)

// A chain links the cuts of main at which this node has read one table, in the order in which it met
// them. Each has the next epoch, and the marks of the rows in which it differs from the one before. So two
// cuts show the same rows, but for the marks of the epochs between them, whichever was taken first.
type chain struct {
	id    uint64
	known atomic.Pointer[links]

	mu      sync.Mutex // held to extend it
	epochs  map[string]epoch
	last    epoch
	lastCut string
	witness string // a branch that was forked from lastCut. While it lives, so does the history that tells how later cuts differ.
}

// links never change.
type links struct {
	floor epoch // nothing is known of how earlier cuts differ
	marks marks
	bytes uint32 // of the whole chain
}

// A moment is a cut's place in a chain.
type moment struct {
	chain uint64
	epoch epoch
}

// agrees reports whether main had the same rows within the spans at two moments.
func (ch *chain) agrees(spans []span, a, b moment) bool {
	if a == b {
		return true
	}
	known, between := ch.known.Load(), period{min(a.epoch, b.epoch), max(a.epoch, b.epoch)}
	return a.chain == ch.id && b.chain == ch.id && between.after >= known.floor && !known.marks.touch(spans, between)
}

type tableKey struct {
	generation string
	id         int64
}

func (t *Table) key() tableKey { return tableKey{t.Generation, t.ID} }

// link finds the place of a view's cut of main in a table's chain, which it extends if need be.
func (c *Cache) link(ctx context.Context, view *branch.View, table *Table) (*chain, moment, error) {
	ch := &chain{id: c.serial.Add(1), epochs: map[string]epoch{}}
	ch.known.Store(&links{bytes: 256})
	ch, _ = c.chains.SetIfAbsent(table.key(), ch)
	if table.Private { // main has no part in it
		return ch, moment{chain: ch.id}, nil
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	l := views.LineageOf(view)
	if at, ok := ch.epochs[l.Cut]; ok {
		return ch, moment{ch.id, at}, nil
	}
	next := ch.last + 1
	step := unknown(next)
	if ch.witness != "" {
		c.loads <- struct{}{}
		loaded, _, err := c.load(ctx, "between", table, next, ch.witness, l.Branch, ch.lastCut, l.Cut)
		<-c.loads
		if err == nil {
			step = loaded
		} else if !errors.Is(err, errUnsound) {
			return nil, moment{}, err
		}
	}
	ch.extend(step)
	ch.epochs[l.Cut], ch.lastCut, ch.witness = next, l.Cut, l.Branch
	c.chains.Set(table.key(), ch) // to be weighed again
	return ch, moment{ch.id, next}, nil
}

func (ch *chain) extend(step marks) {
	known := *ch.known.Load()
	if len(known.marks)+len(step) > maxChainMarks || len(ch.epochs) >= maxChainCuts {
		known.floor += (ch.last - known.floor + 1) / 2
		maps.DeleteFunc(ch.epochs, func(_ string, at epoch) bool { return at < known.floor })
	}
	known.marks = known.marks.joined(step, known.floor)
	ch.last++
	known.bytes = uint32(256 + markBytes*cap(known.marks) + 128*len(ch.epochs))
	ch.known.Store(&known)
}
