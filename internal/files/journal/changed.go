package journal

import (
	"fmt"
	"iter"

	"github.com/tinedb/tine/internal/base/fault"
)

// Coded is something that one record describes.
type Coded interface {
	comparable
	Code(*Coder)
}

// Changed is the things of one kind whose records are out of date.
type Changed[T Coded] struct {
	due      []T
	recorded map[T]string // only in an audit
}

// Note has a thing recorded when the lock is next let go.
func (ch *Changed[T]) Note(thing T) {
	const recent = 4 // a change concerns few things, and a second record does no harm
	for _, other := range ch.due[max(len(ch.due)-recent, 0):] {
		if other == thing {
			return
		}
	}
	ch.due = append(ch.due, thing)
}

// Record records the things that have been noted.
func (ch *Changed[T]) Record(l *Log, kind Kind) {
	if len(ch.due) == 0 {
		return
	}
	l.coder.Brief = true
	for _, thing := range ch.due {
		l.Put(kind, thing.Code)
		delete(ch.recorded, thing)
	}
	l.coder.Brief = false
	clear(ch.due)
	ch.due = ch.due[:0]
	if cap(ch.due) > 1024 {
		ch.due = nil
	}
}

// Auditing is set by tests, which then have each change that was not noted found at once, and not only by a kill at that instant.
var Auditing = fault.Planted("audit-journal")

// Audit follows Record, and panics if a thing has changed without a Note.
func (ch *Changed[T]) Audit(all iter.Seq[T]) {
	last := ch.recorded
	ch.recorded = map[T]string{}
	for thing := range all {
		c := Coder{Audits: true}
		thing.Code(&c)
		ch.recorded[thing] = string(c.buf)
		if was, known := last[thing]; known && was != string(c.buf) {
			panic(fmt.Sprintf("not in the journal: %+v was %q and is %q", thing, was, c.buf))
		}
	}
}
