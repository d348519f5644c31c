package answers

// A Draft is a transaction that PostgreSQL has not heard of. Its door works out each write (change.go), shows the rows to
// that transaction's reads, and at the commit has PostgreSQL store them (store.go).
//
// It has no row locks. Instead it is the only transaction that writes to its branch:
//
//   - In this door, BeginWrite lets no other start until the draft has ended. It asks the draft's session to hurry, or to run its writes
//     on a backend after all, where they take their locks.
//   - Another door asks the same before it claims the branch.
//   - Whoever does not wait, for want of an answer or because it is a merge, has ended this door's claim before its rows can be seen.
//     So once PostgreSQL has given the draft its locks, the door makes sure that it is still the sole writer. If it is not, the draft fails.

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// A branch has no drafts for so long after one has stood in another session's way, or PostgreSQL has put one off.
	draftAgainAfter = time.Second
	// A write is worth so many fetches, since it costs PostgreSQL that much more than one.
	changeWorth = 4
)

// A Draft belongs to one session, which may use it again once it is dropped. It must not be changed while it is being stored.
type Draft struct {
	// Ask is called, on any goroutine, when the draft stands in somebody's way. It must not wait.
	Ask    func()
	wanted atomic.Bool

	branch *Branch // nil while it is empty
	edits  []edit
	uses   []Use // the last of each sequence
	style  Style
	manner manner

	// Discards and MaxBytes are as for a direct write, and must be set before Store.
	Discards, MaxBytes int64
	Verdict
}

// Wanted reports whether somebody waits for the draft to end.
func (d *Draft) Wanted() bool { return d.wanted.Load() }

// HasRows reports whether there is anything to store.
func (d *Draft) HasRows() bool { return len(d.edits) > 0 }

func (d *Draft) find(table *Table, r row) *edit {
	if d == nil {
		return nil
	}
	for i := range d.edits {
		if e := &d.edits[i]; e.table.ID == table.ID && string(e.row.key(table)) == string(r.key(table)) {
			return e
		}
	}
	return nil
}

// over is that of a layer.
func (d *Draft) over(table *Table, p *probe, found []row, from int) []row {
	if d == nil || len(d.edits) == 0 {
		return found
	}
	shown := slices.DeleteFunc(found[from:], func(r row) bool { return d.find(table, r) != nil })
	found = found[:from+len(shown)]
	for _, e := range d.edits {
		if e.table.ID == table.ID && !e.deleted && p.finds(table, e.row) {
			found = append(found, e.row)
		}
	}
	return found
}

// A Drafted is the outcome of a Change.
type Drafted struct {
	Composition
	Use Use // if it has drawn a key
}

// Draft adds a Change to a draft, and gives sink what it returns. The door must have claimed the branch. Even if it is declined, the draft must be dropped.
func (b *Branch) Draft(d *Draft, c *Change, params Params, style Style, formats Formats, sink Sink) (done Drafted) {
	w := walkers.Get().(*walker)
	defer walkers.Put(w)
	if d.style != style {
		d.style, d.manner = style, mannerOf(style)
	}
	if !c.worthTrying() || !w.startChange(c, params, d.manner) || !b.enlist(d) {
		return done
	}
	var keys *reserve
	if c.Drawn != nil {
		keys = b.reserve(c.Drawn.Sequence)
		if keys == nil {
			return done
		}
		w.drawn = keys.keys[0]
	}
	w.draft = d
	done.Composition = b.carryOut(w, &c.Read, style)
	done.Done = done.Done && (len(c.Results) == 0 || w.emit(sink, formats, style))
	if !done.Done {
		return done
	}
	c.owe(-changeWorth)
	if earlier := w.edit.table; earlier == nil {
		return done
	} else if e := d.find(earlier, w.edit.row); e != nil {
		*e = w.edit
	} else {
		d.edits = append(d.edits, w.edit)
	}
	if keys != nil {
		done.Use = keys.take()
		d.uses = append(slices.DeleteFunc(d.uses, func(u Use) bool { return u.Sequence == done.Use.Sequence }), done.Use)
	}
	return done
}

// enlist reports whether a draft is, or may now be, the branch's only writer.
func (b *Branch) enlist(d *Draft) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if d.branch == nil && b.draft == nil && b.open == 0 && !b.hopeless && !b.undrafted && time.Now().After(b.draftAfter) {
		d.branch, b.draft = b, d
	}
	return b.draft == d && !d.Wanted()
}

// Withdraw lets the branch's other writers in. Unlike Drop, it may be called while the draft is being stored.
func (d *Draft) Withdraw() {
	if b := d.branch; b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.draft == d {
			b.dismiss()
		}
	}
}

// Drop withdraws the draft, and empties it.
func (d *Draft) Drop() {
	if d.branch != nil {
		d.Withdraw()
		d.wanted.Store(false)
		clear(d.edits)
		d.branch, d.edits, d.uses, d.Verdict = nil, d.edits[:0], d.uses[:0], Verdict{}
	}
}

// dismiss ends the branch's draft. The lock is held.
func (b *Branch) dismiss() {
	if b.drafted != nil {
		close(b.drafted)
	}
	b.draft, b.drafted = nil, nil
}

// ask returns what is closed when the branch's draft has ended. The lock is held.
func (b *Branch) ask() <-chan struct{} {
	if b.drafted == nil {
		b.drafted, b.draftAfter = make(chan struct{}), time.Now().Add(fault.Wait("undrafted", draftAgainAfter))
		b.draft.wanted.Store(true)
		b.draft.Ask()
	}
	return b.drafted
}

// Overrule fails the draft for which BeginWrite has returned ended, if it has not.
func (b *Branch) Overrule(ended <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.drafted == ended {
		b.dismiss()
	}
}

// StopDrafts precedes another door's claim of a branch. It reports whether a draft has yet to end.
func (c *Cache) StopDrafts(id branch.ID) bool {
	c.mu.Lock()
	b := c.branches[id]
	c.mu.Unlock()
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.undrafted = true
	return b.draft != nil && b.ask() != nil
}

func (d *Draft) isEnlisted() bool {
	d.branch.mu.Lock()
	defer d.branch.mu.Unlock()
	return d.branch.draft == d
}

// Confirm follows the draft's writes having been run on a backend. It reports whether nobody else can have written to the branch before them.
// Unlike a read, it has no other way, and so waits for the branch's shard.
func (d *Draft) Confirm(wait func() (context.Context, context.CancelFunc)) (bool, error) {
	c, view := d.branch.cache, d.branch.access.View
	writer, promised := c.writers.PromisedRowWriter(view.Branch)
	if !promised {
		ctx, cancel := wait()
		defer cancel()
		var err error
		if writer, err = c.writers.RowWriter(ctx, view); err != nil {
			return false, err
		}
	}
	return writer == c.writer && d.isEnlisted() || fault.Planted("unconfirmed-drafts"), nil
}

// Learn takes in the rows of a draft that has been stored, between its BeginWrite and EndWrite. The branch's own need then not be fetched again.
func (d *Draft) Learn() {
	b := d.branch
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range d.edits {
		if b.tables[e.table.ID] == nil && !b.heardAll { // as in Wrote
			continue
		}
		t := b.written(e.table)
		for _, s := range t.standings {
			whole := s.ownAt == b.epoch || !t.marks.touch(nil, period{s.ownAt, math.MaxInt32})
			if s.style == d.style && whole && t.heard && b.draft == d {
				s.own, s.ownAt = s.own.with(e.table, e.version), b.epoch
				s.outgrown = s.outgrown || len(s.own.by[0].versions) >= maxOwn
			}
		}
		t.marks = t.marks.with(mark{0, b.epoch, someRow})
		for column := range e.table.Watched {
			for _, r := range [...]row{e.before, e.row} {
				if n, ok := r.number(e.table, column); ok {
					t.marks = t.marks.with(mark{n, b.epoch, place(column)})
				}
			}
		}
		b.weigh(t)
	}
}
