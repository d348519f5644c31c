package sharedfs

import (
	"slices"

	"github.com/tinedb/tine/internal/files/journal"
)

// A draft that cannot be committed is dropped. That is the concern of the handles which had an edit in it, and others go on writing.
// Each of those is owed the error until an fsync has given it. Meanwhile it can only append, or the file would get the later half of an edit.

// failure is a file's lost drafts, for as long as some handle is owed their error.
type failure struct {
	err    error
	debts  []debt
	next   uint64   // handles from this one on were opened since
	synced []uint64 // those that an fsync has told
}

type debt struct {
	writer
	refused bool // a write has failed
	closed  bool // so has a close by the thread that wrote. A child closes its copies too, and ignores the outcome.
}

func (f *failure) code(c *journal.Coder) {
	c.Errors(&f.err)
	journal.Ints(c, &f.next)
	journal.List(c, &f.synced, func(handle *uint64) { journal.Ints(c, handle) })
	journal.List(c, &f.debts, func(d *debt) {
		d.code(c)
		c.Flags(&d.refused, &d.closed)
	})
}

func (f *failure) debtTo(handle uint64) *debt {
	for i := 0; f != nil && i < len(f.debts); i++ {
		if f.debts[i].handle == handle {
			return &f.debts[i]
		}
	}
	return nil
}

// noteFailure is for a draft that has been lost. Nothing says whose a store was, so that is owed to any handle which can be mapped.
func (m *FS) noteFailure(n *node, d *draft, err error) {
	f := &failure{err: err, next: m.newHandle(readHandle)}
	owe := func(owed debt) {
		if f.debtTo(owed.handle) == nil {
			f.debts = append(f.debts, owed)
		}
	}
	for _, w := range d.writers {
		owe(debt{writer: w})
	}
	if d.stored && n.mapping != nil {
		for _, handle := range n.mapping.handles {
			owe(debt{writer: writer{handle: handle}})
		}
	}
	if f.debts == nil {
		return
	}
	if n.failure != nil {
		for _, earlier := range n.failure.debts {
			owe(earlier)
		}
	}
	n.own().failure = f
}

// forgive ends what a handle is owed.
func (n *node) forgive(handle uint64) {
	if f := n.failure; f != nil {
		f.debts = slices.DeleteFunc(f.debts, func(d debt) bool { return d.handle == handle })
		if len(f.debts) == 0 {
			n.own().failure = nil
		}
	}
}

// failEdit returns the error that a handle's edit is owed, if any.
func (m *FS) failEdit(n *node, handle uint64, appending bool) error {
	d := n.failure.debtTo(handle)
	if d == nil || appending && d.refused {
		return nil
	}
	d.refused = true
	m.note(n)
	return n.failure.err
}

// failClose is failEdit for a close.
func (m *FS) failClose(n *node, caller writer) error {
	d := n.failure.debtTo(caller.handle)
	if d == nil || d.closed {
		return nil
	}
	d.closed = d.writer == caller && caller.thread != 0
	m.note(n)
	return n.failure.err
}

// failSync is failEdit for an fsync, which vouches for others' writes too. While their writer has not heard, it fails as on Linux:
// once for each handle that was open at the time, and for a later one if it is the first to ask.
func (m *FS) failSync(n *node, handle uint64) error {
	f := n.failure
	if f == nil {
		return nil
	}
	unheard := slices.ContainsFunc(f.debts, func(d debt) bool { return !d.closed })
	concerned := len(f.synced) == 0 || handle < f.next && !slices.Contains(f.synced, handle)
	if f.debtTo(handle) == nil && (!unheard || !concerned) {
		return nil
	}
	f.synced = append(f.synced, handle)
	n.forgive(handle)
	m.note(n)
	return f.err
}

// dropLostPages precedes a report of the failure. Pages and their twins still have what was lost, so to store that again would write nothing.
func (m *FS) dropLostPages(n *node) {
	for dropped := (*failure)(nil); n.mapping != nil && len(n.mapping.twins) > 0 && n.failure != nil && n.failure != dropped; {
		dropped = n.failure
		m.dropPages(n)
	}
}
